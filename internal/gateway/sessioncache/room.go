package sessioncache

import (
	"sync/atomic"
	"time"

	"readgate/internal/core/session"
)

// Agents use their sessions in turn. If each session that lacked room dropped another, all would be dropped while their agents think.
// So no past is taken unless there is room for it, and a replica judges the commits of those that are left out. Room comes only from
// sessions that have ended or moved away. Nothing says so of a session but a pause that is twice as long as most others.

const (
	// spareShare gives the part of the long sessions' budget that is kept for the growth of those that are in.
	spareShare = 8
	// A long session is dropped once it has been idle for idleFor. The sweep looks at each in sweepEvery, in sweepSteps.
	idleFor, sweepEvery, sweepSteps = 5 * time.Minute, 8 * time.Second, 1024
	// maxSweptAtOnce bounds the buckets of a step that comes late.
	maxSweptAtOnce = 1024
	// A pause lasts minThink or more. One in outlastOneIn is longer than a sweeper's longThink, which begins at usualThink.
	minThink, usualThink, outlastOneIn = time.Second, 30 * time.Second, 8
)

// A sweeper has a table's sense of time. All of that is the log's.
type sweeper struct {
	now atomic.Int64
	// After twice longThink, a long session gives up its room if that is scarce.
	longThink atomic.Int64
	hand      atomic.Uint64
}

// crowded reports whether the long sessions leave no room for another.
func (t *table) crowded() bool {
	b := &t.budgets[long]
	return b.bytes.Load() > b.maxBytes-b.maxBytes/spareShare
}

// hasRoom reports whether an entry may take so many bytes more as a long one. One that is in keeps its place.
func (t *table) hasRoom(e *entry, bytes int) bool {
	b := &t.budgets[long]
	return e.length == long || !t.crowded() && b.bytes.Load()+int64(bytes) <= b.maxBytes
}

// noteUse moves longThink up by a large step if a pause has outlasted it, and otherwise down by a small one.
func (s *sweeper) noteUse(e *entry) {
	now := time.Duration(s.now.Load())
	if pause := now - e.usedAt; pause >= minThink && (e.length == long || e.neededBytes > 0) {
		think := time.Duration(s.longThink.Load())
		step := think / 16
		if pause <= think {
			step /= 1 - outlastOneIn
		}
		s.longThink.Store(int64(min(max(think+step, minThink), idleFor)))
	}
	e.usedAt = now
}

// sweep looks for idle long sessions in a few buckets, if that is due at a log time.
func (t *table) sweep(now time.Duration) {
	s, all := &t.sweeper, int64(len(t.buckets))
	last := s.now.Load()
	buckets := (int64(now) - last) / (int64(sweepEvery) / all)
	if buckets <= all/sweepSteps || !s.now.CompareAndSwap(last, int64(now)) {
		return
	}
	for range min(buckets, all, maxSweptAtOnce) {
		b := &t.buckets[s.hand.Add(1)%uint64(len(t.buckets))]
		b.Lock()
		for way, e := range b.entries {
			switch {
			case e == nil || e.countedLength != long:
			case now-e.usedAt > idleFor:
				t.drop(b, way)
			case now-e.usedAt > 2*time.Duration(s.longThink.Load()) && t.crowded():
				t.leaveOut(e)
			}
		}
		b.Unlock()
	}
}

// leaveOut takes a long session's state away. Its entry stays as a short one, to tell how long it has paused and what room it needs.
func (t *table) leaveOut(e *entry) {
	//sim:probe long session left out
	e.neededBytes = e.bytes()
	e.giveBack()
	e.pending.drop()
	e.setFork(nil)
	//sim:plant left-out-looks-empty insert defer func(had bool) { e.hasPast = had }(e.hasPast)
	e.state, e.stateBytes, e.length, e.hasPast = session.Compact{}, 0, short, false
	e.baseline, e.baselineBytes, e.due, e.unchecked = nil, 0, false, false
	e.wantPastIfBehind()
	t.count(e)
}
