package turns

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

// The designs under trial.
var (
	attemptBudget = knob("BUDGET", 7)
	openHeats     = knob("OPEN", 1) > 0
	dueJoin       = knob("DUE", 1) > 0
	lateJoin      = knob("LATE", 0) > 0
	slowHeats     = knob("SLOWHEATS", 0) > 0
	overdueRounds = knob("ROUNDS", 1.75)
	slowWait      = knob("SLOWWAIT", 0) > 0
	flat          = knob("FLAT", 0)
	saving        = knob("SAVING", 0)
	floor         = knob("FLOOR", 1)
	nearShare     = knob("NEAR", 2)
	formula       = knob("FORMULA", 0) > 0
	present       = knob("PRESENT", 0) > 0
	slope         = knob("SLOPE", 1)
	freeHolds     = knob("FREE", -1)
	awaitAll      = knob("AWAITALL", 0) > 0
	slack         = knob("SLACK", 0)
)

// Whoever lets reads be held for longer than patient cares most about attempts.
const patient = 5 * time.Second

func (w *waiter) overdue() bool {
	s := w.writes[0]
	return float64(s.accepts-w.joinedAt) > overdueRounds*float64(s.queue)+slack
}

// races reports whether the waiter's turns are heats, given how long reads can be held.
func (w *waiter) races(patience time.Duration) bool {
	if len(w.writes) != 1 || len(w.reads) > 0 || patience > patient {
		return false
	}
	s := w.writes[0]
	return s.crowded && !w.overdue() && (slowWait || w.think <= 2*s.pace()) && (slowHeats || s.pace() <= patience)
}

func (s *shard) spend(attempts float64) {
	if formula {
		s.credit -= max(0, attempts)
		return
	}
	s.credit = max(min(s.credit-attempts, attemptBudget-flat+saving), -floor*float64(s.queue))
}

func (s *shard) inHeat() bool { return len(s.writers) > 0 && s.writers[0].shared }
