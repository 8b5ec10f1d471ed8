package turns

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

const (
	// A commit that is sent again with no new read is answered at once freeRepeats times, and then ever more slowly.
	freeRepeats = 2
	minBackoff  = 20 * time.Millisecond
	maxBackoff  = time.Second
)

// streaks remembers the sessions whose last commit at this gateway was rejected.
// Sessions that share a slot push each other out, which only delays their help.
type streaks [1 << 16]atomic.Pointer[streak]

// A streak is one session's rejections since its last accept. It is never changed.
type streak struct {
	session readgate.ID
	losses  int
	// repeats counts the latest rejections that had the cause of the one before.
	// Their session did not read again, so nothing can help it.
	repeats int
	cause   cause
	// reported is set if the keeper may have the session in a queue.
	reported bool
	// place is the one that the keeper on a node has given the session, or 0.
	place  uint64
	keeper cluster.NodeID
}

// A cause is the first reason that a rejection gives.
type cause struct {
	readgate.Subject
	verdict readgate.Verdict
	read    readgate.Shown
}

func (t *streaks) slot(session readgate.ID) *atomic.Pointer[streak] {
	return &t[binary.LittleEndian.Uint16(session[:])]
}

// reported reports whether the keeper has heard from this gateway of a session's streak.
func (t *streaks) reported(session readgate.ID) bool {
	s := t.slot(session).Load()
	return s != nil && s.session == session && s.reported
}

// end forgets a session's streak, and reports whether the keeper had heard of it.
func (t *streaks) end(session readgate.ID) (reported bool) {
	s := t.slot(session).Load()
	return s != nil && s.session == session && t.slot(session).CompareAndSwap(s, nil) && s.reported
}

// extend adds a rejection to a session's streak.
func (t *streaks) extend(session readgate.ID, outcome *readgate.Outcome, reported bool) *streak {
	s := streak{session: session}
	if old := t.slot(session).Load(); old != nil && old.session == session {
		s = *old
	}
	why := cause{verdict: outcome.Verdict}
	if len(outcome.Stale) > 0 {
		why.Subject, why.read = outcome.Stale[0].Subject, outcome.Stale[0].Version
	} else if len(outcome.Shards) > 0 {
		why.Name = outcome.Shards[0]
	}
	// A session that did read again can meet the same turn twice.
	if why == s.cause && why.verdict != readgate.NotYourTurn {
		s.repeats++
	} else {
		s.losses, s.repeats, s.cause = s.losses+1, 0, why
	}
	s.reported = s.reported || reported || s.losses >= readerStreak
	t.slot(session).Store(&s)
	return &s
}

// notePlace adds a session's place to its streak, unless that has changed.
func (t *streaks) notePlace(old *streak, keeper cluster.NodeID, place uint64) {
	s := *old
	s.keeper, s.place = keeper, place
	t.slot(s.session).CompareAndSwap(old, &s)
}

func (s *streak) backoff() time.Duration {
	if s.repeats <= freeRepeats {
		return 0
	}
	return min(minBackoff<<min(s.repeats-freeRepeats-1, 16), maxBackoff)
}
