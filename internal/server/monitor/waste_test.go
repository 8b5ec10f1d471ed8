package monitor

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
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
			now := m.Waste(1).Shards[0].NoTurn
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
		observe("its second loss, well within its patience", lose("cat", 2, 0, time.Minute), 0)
		time.Sleep(time.Minute)
		observe("a third, after a hold that may have run out", lose("cat", 3, 0, time.Minute), 1)
	})
}

func TestBlindRetriesPointToTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := quietMonitor(t)
		for range 10 {
			m.Observe(stale("bob", 1, false))
			time.Sleep(time.Second)
		}
		advice := m.Waste(1).Shards[0].Advice
		equal(t, "the advice", fmt.Sprint(len(advice), advice[0].Remedy, " ", advice[0].Session), "1refetch bob")
	})
}

func TestAFleetThatWastesMostOrANodeThatStandsStillIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, nodetest.Options{})
		m := New(w.Nodes[0], slog.New(slog.DiscardHandler))
		condition := func() Condition { return Survey(t.Context(), w.Nodes[0], 0, Filter{}).Condition }
		for i := range 25 {
			m.Observe(stale(fmt.Sprint("planners/", i), 1, false))
			m.Observe(accept(fmt.Sprint("coders/", i)))
		}
		equal(t, "the condition", condition(), Condition{Impaired, "planners wasted 25 of 25 attempts in the last 4 to 5 minutes"})
		for range 25 {
			m.Observe(accept("planners/a"))
		}
		m.endSecond(time.Now(), 2*time.Second)
		equal(t, "the condition once half get through", condition(), Condition{Fine, "Healthy"})
		m.endSecond(time.Now().Add(3*time.Second), 1500*time.Millisecond)
		equal(t, "the condition after a second pause", condition(), Condition{Impaired, "Node 0 stood still for at least 3 of the last 30 s"})
	})
}
