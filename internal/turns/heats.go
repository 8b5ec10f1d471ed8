package turns

import "time"

// A heat is a turn that the oldest few waiters share, and the quickest wins. A shard
// then moves at nearly the speed of a free race, for an attempt in each lane.
const (
	// attemptBudget is the most attempts for each accept that heats may bring about.
	attemptBudget = 7
	maxLanes      = 6
	// After maxHeats a waiter goes alone.
	maxHeats = 10
	// Whoever lets reads be held for longer than patient cares most about attempts.
	patient = 5 * time.Second
)

// lanes returns how many may share a turn with the waiter, itself included, given
// how long reads can be held. With 1 it goes alone.
func (w *waiter) lanes(patience time.Duration) int {
	if len(w.writes) != 1 || len(w.reads) > 0 || w.heats >= maxHeats || patience > patient {
		return 1
	}
	s := w.writes[0]
	// A slow waiter would never win, and turns that outlast a hold find few to share them.
	if !s.crowded || w.think > 2*s.pace() || s.pace() > patience {
		return 1
	}
	// Each turn sees these attempts anyway: a newcomer's first, and those of waiters
	// whose two holds have run out.
	forced := 1 + int(time.Duration(s.claims)*s.pace()/(s.pace()+2*patience))
	return max(1, min(attemptBudget-forced, maxLanes))
}
