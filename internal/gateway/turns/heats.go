package turns

import "time"

// A heat is a turn that several waiters share, and the quickest wins. It reserves
// nothing, and only gives them all a fresh version at the same moment.
//
// Its lanes go to the oldest waiters, at the price of an attempt each. It also takes
// every read whose hold is about to run out. Those attempts would be made anyway,
// and begun in the middle of a turn they would be sure to lose.
const (
	maxLanes = 7
	// Heats have maxLanes while a round of the queue fits in freeHolds of a read.
	freeHolds = 2
	// Whoever lets reads be held for longer than patient cares most about attempts.
	patient = 5 * time.Second
)

// races reports whether the waiter's turn is a heat, given how long reads can be held.
func (w *waiter) races(timeout time.Duration) bool {
	return len(w.writes) == 1 && !w.outpaced() && timeout <= patient && w.writes[0].crowded && !w.slow() && !w.overdue()
}

// slow reports whether the writer of one shard takes too long ever to win a heat.
func (w *waiter) slow() bool { return w.think > 2*w.writes[0].pace() }

// overdue reports whether the writer of one shard has seen nearly two rounds of
// others win. It then leaves nothing more to chance.
func (w *waiter) overdue() bool {
	s := w.writes[0]
	return s.accepts-w.joinedAt > s.queue*7/4
}

// width returns the number of lanes. The longer a round takes, the more attempts
// come from holds that run out, and the fewer can be spared.
func (s *shard) width(timeout time.Duration) int {
	holds := int(time.Duration(s.queue) * s.pace() / max(timeout, reviewEvery))
	return max(1, maxLanes-max(0, holds-freeHolds))
}

// joins reports whether a heat that is being filled takes a read with so long left to wait.
func (s *shard) joins(left time.Duration) bool {
	return s.filling && (s.lanes > 0 || left < s.pace())
}

// reserved reports whether a writer has the shard to itself.
func (s *shard) reserved() bool { return len(s.writers) > 0 && !s.writers[0].shared }
