package turns

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
)

// A heat is a turn that several waiters share, and the quickest wins. It reserves
// nothing, and only gives them all a fresh version at the same moment.
//
// The places in a heat, its lanes, go to the oldest waiters. Each costs an attempt, since only one
// can win. A heat also takes every read whose hold is about to run out. Those attempts would be
// made anyway, and if they began in the middle of a turn they would be sure to lose.
//
// Only holding saves attempts. A reservation saves none, and makes the shard wait for its holder
// though others are ready. So a writer goes alone only if it would otherwise starve.
const (
	maxLanes = 7
	// A heat has maxLanes as long as the whole queue can be served within freeHolds times the time for which a read is held.
	freeHolds = 2
	// Whoever gives every request longer than longTimeout gets turns in strict order.
	longTimeout = 5 * time.Second

	// An attempt that takes costlyThink is taken to be a model's call.
	costlyThink = time.Second
	// A shard stays frugal for frugalTurns after its queue has gone, so that the next loser's read can be held.
	frugalTurns = 20

	// A turn alone that others could not wait out, or that held up a light write,
	// is followed by recoveryFactor times as long with heats only.
	recoveryFactor = 2
	// Writers become overdue in bunches. So a shard that has had only heats saves up recovery time, for
	// savedTurns turns alone at most. It cannot spend that on a turn that ran out, or that held up a light write.
	savedTurns = 8
)

// races reports whether the waiter's turn is a heat, given how long reads are usually held.
func (w *waiter) races(now time.Time, timeout time.Duration) bool {
	s := w.busiest()
	switch {
	case s == nil || w.outpaced() || !s.queued():
		return false
	case w.recovering(now):
		return true
	case s.frugal:
		return !w.overdue()
	}
	return len(w.writes) == 1 && timeout <= longTimeout && !w.slow() && !w.overdue()
}

// busiest returns the shard with the longest queue among those that the waiter writes, or nil.
func (w *waiter) busiest() *shard {
	if len(w.writes) == 0 {
		return nil
	}
	return slices.MaxFunc(w.writes, func(a, b *shard) int { return a.queue - b.queue })
}

// slow reports whether the writer of one shard takes too long ever to win a heat.
func (w *waiter) slow() bool { return w.think > 2*w.writes[0].pace() }

// overdue reports whether nearly twice as many others as are in the queue have won since the waiter
// joined. It then needs a turn alone.
func (w *waiter) overdue() bool {
	s := w.busiest()
	return w.passed() > max(s.queue*7/4, minPassed)
}

// recovering reports whether one of the waiter's shards has no turns alone for now.
func (w *waiter) recovering(now time.Time) bool {
	return slices.ContainsFunc(w.writes, func(s *shard) bool { return now.Before(s.recoversTil) || w.needsFirmTurn() && now.Before(s.yieldsTil) })
}

// noteLate takes note of a read that had to be served during another's turn.
func (s *shard) noteLate(now time.Time) {
	s.outlasted = s.outlasted || s.reserved() && s.writers[0].outlastsHolds(now)
}

// charge sets how long the shard has heats only, after a turn that ends now.
func (s *shard) charge(now time.Time, took time.Duration, satOn bool) {
	switch {
	case s.disturbed || satOn:
		s.recoversTil = now.Add(recoveryFactor * took)
	case s.outlasted:
		saved := min(now.Add(-took).Sub(s.recoversTil), savedTurns*recoveryFactor*s.pace())
		s.recoversTil = now.Add(recoveryFactor*took - saved)
	}
	s.disturbed, s.outlasted = false, false
}

// outlastsHolds reports whether the waiter's turn has lasted longer than a commit can wait for it.
func (w *waiter) outlastsHolds(now time.Time) bool { return now.Sub(w.began) > timing.MaxCommitHold }

// width returns the number of lanes. The longer the queue takes to serve, the more attempts come
// from holds that run out, and the fewer can be spent on lanes.
func (s *shard) width(timeout time.Duration) int {
	if s.frugal {
		return 1
	}
	holds := int(time.Duration(s.queue) * s.pace() / max(timeout, reviewEvery))
	return max(1, maxLanes-max(0, holds-freeHolds))
}

// joins reports whether a heat that is being filled takes the waiter's read.
func (w *waiter) joins(now time.Time, h *hold) bool {
	s := w.busiest()
	return s != nil && s.filling && (s.lanes > 0 || h.deadline().Sub(now) < s.pace()) && w.races(now, h.Timeout) &&
		!slices.ContainsFunc(w.writes, func(s *shard) bool { return s.reserved() || s.guards > 0 })
}

// queued reports whether all of the shard's losers take turns.
func (s *shard) queued() bool { return s.crowded || s.frugal }

// costly reports whether the shard's queue, however short, is worth holding.
func (s *shard) costly() bool { return s.patient || s.queue > 1 && s.pace() >= costlyThink }

// reserved reports whether a writer has the shard to itself.
func (s *shard) reserved() bool { return len(s.writers) > 0 && !s.writers[0].shared }
