package turns

import (
	"os"
	"time"
)

// trial chooses among the rival designs: "read" holds only reads, "rejection" only
// rejections, and "retry-after" nothing. Otherwise both are held.
var trial = os.Getenv("TURNS_TRIAL")

// retryAfter is when the waiter's turn would come, if all who are older came first.
func (q *Queues) retryAfter(now time.Time, w *waiter) (wait time.Duration) {
	for _, s := range w.writes {
		ahead := 0
		for _, other := range q.waiters {
			if other.place < w.place && len(other.writes) > 0 && other.writes[0] == s {
				ahead++
			}
		}
		wait = max(wait, time.Duration(ahead)*s.pace())
	}
	w.seen, w.answered = now.Add(wait), time.Time{}
	if wait < time.Second/2 {
		w.answered = now
	}
	return wait
}
