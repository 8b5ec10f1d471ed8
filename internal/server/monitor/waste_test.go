package monitor

import (
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/server/edge"
)

func TestWhichLosersCouldNotWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := quietMonitor(t)
		lose := func(session string, version readgate.Position, held, patience time.Duration) *edge.Event {
			e := stale(session, version.Made(), false)
			e.Writes, e.Duration, e.Patience = []readgate.Write{{Shard: "plan"}}, held, patience
			time.Sleep(held)
			return e
		}
		counted := 0
		observe := func(what string, e *edge.Event, want int) {
			m.Observe(e)
			now := m.Waste().Shards[0].NoTurn
			equal(t, "the count for "+what, now-counted, want)
			counted = now
		}
		observe("a first loss", lose("ann", 1, 0, 0), 0)
		observe("a second", lose("ann", 2, 0, 0), 1)
		observe("a blind retry", lose("ann", 2, 0, 0), 0)
		observe("an accept", accept("ann"), 0)
		observe("the next task's first loss", lose("ann", 5, 0, 0), 0)
		observe("a hold that ran out", lose("bob", 1, 3700*time.Millisecond, 0), 1)
		observe("as long a hold, of a patient client", lose("cat", 1, 3700*time.Millisecond, time.Minute), 0)
	})
}
