package replica

import (
	"bytes"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/storage/tombstone"
)

// A workspace is room in which to apply events. It comes from a pool, which
// gives each processor the one that is already in its cache.
type workspace struct {
	events  []deferred
	decoded session.Event
	// spare is a new session that nothing refers to.
	spare *cachedSession
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// bucketsPerLock is how many buckets are applied before others get a turn at the replica's mutex.
const bucketsPerLock = 64

// catchUp applies the events of a session, and of any others in its bucket.
func (r *replica) catchUp(id readgate.ID) {
	var taken [1]bucket
	prefetch.Object(r.cachedSession(id)) // which comes while the chain is followed
	entries := r.takeBuckets(bucketOf(id), taken[:])
	r.applyBuckets(entries, taken[:], &id)
}

// catchUpAll applies all events in the backlog.
func (r *replica) catchUpAll() {
	for first := 0; first < backlogBuckets; first += bucketsPerLock {
		r.catchUpFrom(first)
	}
}

// catchUpGently is catchUpAll for a caller that does not hold the mutex, and lets others have it in between.
func (r *replica) catchUpGently() {
	// A failure of the disk has been reported.
	_ = r.with(func() { warm(r.takeBuckets(0, nil)) })
	for first := 0; first < backlogBuckets; first += bucketsPerLock {
		_ = r.with(func() { r.catchUpFrom(first) })
	}
}

// warm brings memory into the processor's cache. Doing so in order is many times quicker than following chains through it.
// It only prefetches, since events go on arriving in the last block.
func warm(blocks entries) {
	const roomBytes = 1 << 10 // as much as one call takes
	for _, block := range blocks {
		for part := range slices.Chunk(block, roomBytes) {
			prefetch.Room(part)
		}
	}
}

func (r *replica) catchUpFrom(first int) {
	var taken [bucketsPerLock]bucket
	entries := r.takeBuckets(first, taken[:])
	r.applyBuckets(entries, taken[:], nil)
}

// applyBuckets applies events that have been taken from the backlog, one session's at a time.
// Unless asked is nil, the caller is about to use that session.
func (r *replica) applyBuckets(entries entries, buckets []bucket, asked *readgate.ID) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	byOwner := func(a, b deferred) int { return bytes.Compare(a.Owner[:], b.Owner[:]) }
	for _, k := range buckets {
		if k.newest == 0 {
			continue
		}
		w.events = chainOf(w.events[:0], entries, k.newest)
		slices.Reverse(w.events)
		if ownEvents(w.events) < len(w.events) {
			slices.SortStableFunc(w.events, byOwner)
		}
		for rest := w.events; len(rest) > 0; {
			n := ownEvents(rest)
			r.applyToSession(w, rest[:n], asked != nil && *asked == rest[0].Owner)
			rest = rest[n:]
		}
	}
}

// ownEvents counts the events at the start that belong to the same session as the first.
func ownEvents(events []deferred) (n int) {
	for n < len(events) && events[n].Owner == events[0].Owner {
		n++
	}
	return n
}

// applyToSession applies some events of one session.
func (r *replica) applyToSession(w *workspace, events []deferred, asked bool) {
	id := events[0].Owner
	if w.spare == nil {
		w.spare = new(cachedSession)
	}
	s := r.findSession(id, events[0].restored, w.spare)
	s.Expect()
	for i := range events {
		if d := &events[i]; d.Kind == event.KindDecision && r.decodeEvent(&w.decoded, &d.Event) {
			if fork := w.decoded.Decision.Handoff; i == 0 && fork != nil && session.IsWorthPacking(fork.Plain.Len()) {
				r.beginInParts(id, s, len(d.Body))
			}
			d.effect, d.view = w.decoded.Decision.Effect, w.decoded.Decision.View
			d.refetched, d.spoken = w.decoded.Decision.Refetched, w.decoded.Decision.Version
			r.remember(s, d, &w.decoded.Decision)
		} else if raisesStakes(d.Kind) {
			r.stored.add(decisionOf(id))
		}
	}
	if !s.appendToParts(events, r.store.coresAreScarce()) {
		r.loadParts(id, s)
	}
	if s.loaded() {
		r.applyEvents(s, skipRetired(&s.State, events), &w.decoded)
	}

	// With a name for each task, most sessions have ended before anyone looks at them here.
	isIdle := !asked && r.logTime()-s.Active().Time > timing.IdleSessionAge
	if s == w.spare && isIdle && s.storedBytes == 0 && s.parts == nil {
		r.saveSession(id, s)
		s.Clear()
		*s = cachedSession{State: s.State, keys: latestKeys{hashes: s.keys.hashes[:0]}}
		return
	}
	if s == w.spare {
		w.spare = nil
	}
	if !s.dirty {
		s.dirty = true
		*r.sessions.put(id) = s
	}
	if isIdle && s.parts != nil && s.parts.rewrite { // or it would stay loaded until the checkpoint
		//sim:probe session written whole at once
		r.saveSession(id, s)
		s.unload()
	} else if !asked {
		r.keepOrUnload(id, s)
	}
}

func (r *replica) applyEvents(s *cachedSession, events []deferred, decoded *session.Event) {
	for i := range events {
		d := &events[i]
		if !r.decodeEvent(decoded, &d.Event) {
			return
		}
		if d.Kind == event.KindDecision && d.effect == event.Reset {
			r.revive(d.Owner, s, d.Position)
		}
		h := d.header()
		s.Apply(&h, decoded)
	}
}

func (r *replica) decodeEvent(into *session.Event, e *event.Event) bool {
	return r.checkDecoded(into.Decode(e))
}

// remember stores the outcome of a decision's key. Each decision comes here once, even if its session skips it.
func (r *replica) remember(s *cachedSession, e *deferred, d *event.Decision) {
	r.stored.add(decisionOf(e.Owner))
	r.scratch.outcome = heldOutcome{cluster.Stamp{Position: e.Position, Time: e.time}, d.Outcome}
	r.pages.outcomes.Put(d.Key, uint64(e.time), r.encode(&r.scratch.outcome))
	if d.Keyed() {
		//sim:plant key-dropped-with-page skip
		s.keys.add(d.Key, e.Position)
		//sim:plant key-without-tombstone skip
		r.tombstones.Add(d.Key, tombstone.UsedKey) // so that the outcome's page can be dropped as it is
	}
}

// outcome finds the outcome of a key, if that is still held.
func (r *replica) outcome(key readgate.ID, into *heldOutcome) bool {
	if value := r.pages.outcomes.Get(key); value != nil {
		return r.decode(value, into)
	}
	return r.stored.mayHave(key) && r.get(r.idKey(outcomes, key), into)
}

// skipRetired takes a state past the events that no longer matter, and returns the others.
//
// In scope commit an accepted commit retires the reads that it was validated against. If those are
// all of the session's reads, they matter afterwards only to a view from before the commit. Such
// views need be given only for timing.KeepEnded, so older events need not be applied at all.
//
// Replicas skip different events, and must still agree. So this stops at any event that leaves
// another trace: a reset or a commit from before one, a cancelled call, a broken answer, an offer,
// a page of changes, a write in scope session, or enough reads to get the session pruned.
func skipRetired(s *session.State, events []deferred) []deferred {
	now, lastRead, reads, from := events[len(events)-1].time, s.Active().Position, 0, 0
scan:
	for i := range events {
		switch d := &events[i]; {
		case now-d.time <= timing.KeepEnded, reads >= s.Room(d.maxReads), d.Kind == event.KindCancel, d.Kind == event.KindBroken, d.Kind == event.KindOffer, d.Kind == event.KindGlimpse:
			break scan
		case d.Kind == event.KindRead, d.Kind == event.KindLate:
			lastRead, reads = d.Position, reads+1
		case d.Kind != event.KindDecision, d.effect == event.Rejected:
		case d.effect != event.AcceptedOnly, d.view < s.LastReset():
			break scan
		case lastRead <= d.view:
			from, reads = i, 0
		}
	}
	if from > 0 {
		//sim:probe retired reads skipped
		s.Skip(events[from].Position)
		for i := range from {
			s.KeepOfSkipped(events[i].refetched, events[i].spoken)
		}
	}
	return events[from:]
}
