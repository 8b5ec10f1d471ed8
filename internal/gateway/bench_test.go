package gateway_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

// BenchmarkCycle has a new session read four shards and overwrite one, on one node in memory.
// It also reports the median time that the commit spends in the gateway, before and after its round.
func BenchmarkCycle(b *testing.B) {
	g, ctx := nodetest.Start(b, nodetest.Options{Nodes: 1}).Nodes[0].Gateway(), b.Context()
	shards := []string{"plan", "budget", "notes", "staff"}
	writes := []readgate.Write{{Shard: shards[0], Content: bytes.Repeat([]byte("x"), 500)}}
	var round gateway.Round
	var times []time.Duration
	b.ReportAllocs()
	for b.Loop() {
		session := fmt.Sprint("task-", len(times))
		for _, shard := range shards {
			_, receipt, err := g.Read(ctx, gateway.ReadRequest{Session: session, Shard: shard})
			if err != nil {
				b.Fatal(err)
			}
			g.Announce(receipt)
			g.Settle(receipt, true)
		}
		began := time.Now()
		c := g.BeginCommit(ctx, &round, gateway.CommitRequest{Session: session, Key: "key", Writes: writes})
		before := time.Since(began)
		round.Submit(ctx, true)
		began = time.Now()
		if outcome, err := g.FinishCommit(ctx, c); err != nil || outcome.Verdict != readgate.Accepted {
			b.Fatal(outcome, err)
		}
		c.Release()
		times = append(times, before+time.Since(began))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2]), "commit-ns/op")
}
