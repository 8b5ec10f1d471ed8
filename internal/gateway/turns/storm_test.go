package turns_test

import (
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

func TestSlowThinkersWasteNoMoreAttemptsThanQuickOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		const think, target = 20 * time.Second, 8
		w.writers("writer", 30, think, time.Nanosecond, thePlan)
		w.agents.Wait()
		if w.accepts != 30 {
			w.Fatalf("%d of 30 writers got through", w.accepts)
		}
		knownbug.Open(w, "KB22", w.attempts <= target*w.accepts, "%d attempts for %d accepts", w.attempts, w.accepts)
	})
}
