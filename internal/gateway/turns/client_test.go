package turns

import (
	"testing"
	"time"

	"readgate"
)

// coldAttempt is what turns add to a read and an accepted commit of a shard that is
// not hot, while another is. Its client has no network, so it cannot send anything.
func coldAttempt(tb testing.TB) func() {
	c := new(Client)
	c.hot.Store(&hotList{map[string]bool{"plan": true}, false, time.Now()})
	ctx, id := tb.Context(), readgate.SessionID("agent")
	writes, outcome := []readgate.Write{{Shard: "notes"}}, readgate.Outcome{Verdict: readgate.Accepted}
	return func() {
		c.AwaitRead(ctx, "agent", "notes", 0)
		c.AwaitCommit(ctx, "agent", writes, nil, 0, true)
		c.Decided(ctx, id, "agent", writes, &outcome, nil)
	}
}

func TestAColdShardCostsNoMessageAndNoGarbage(t *testing.T) {
	if allocations := testing.AllocsPerRun(100, coldAttempt(t)); allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkColdAttempt(b *testing.B) {
	for attempt := coldAttempt(b); b.Loop(); {
		attempt()
	}
}
