package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// The node that holds the fetch has no other request meanwhile, while the order moves on by hundreds of batches.
func TestFetchThatAnIdleNodeHoldsReplacesWhatWasRejectedJustBefore(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, busy, idle := s.roles()
		do := func(request string) string { return s.Do(fmt.Sprint(request, " node=", busy)) }
		do("owner put plan 0")
		do("agent get plan")
		for range 10 { // which makes the shard hot
			do("loser get plan")
			do("owner put plan 1")
			do("loser put plan 2")
			if time.Sleep(200 * time.Millisecond); s.Nodes[idle].Gateway().Turns.MayHold("loser", "plan") {
				break
			}
		}
		s.lose(rpc.Turn, idle, anyNode) // so that the hold lasts as long as it can
		s.on(busy, "agent put plan x => "+fmt.Sprint("stale_read plan:v1>", do("auditor head plan")))
		for !s.Nodes[idle].Gateway().Turns.MayHold("agent", "plan") { // the keeper tells of it at its next review
			time.Sleep(time.Millisecond)
		}
		began, fetched := time.Now(), s.Go(fmt.Sprint("agent get plan node=", idle))
		for i := 0; time.Since(began) < 2*time.Second; i++ {
			do(fmt.Sprintf("reader%d get other", i))
		}
		if got := fetched(); time.Since(began) < 2500*time.Millisecond {
			s.t.Fatalf("the fetch was not held, and got %q", got)
		}
		if got := do("agent put notes x"); !strings.HasPrefix(got, "accepted") {
			s.t.Errorf("the commit after the fetch got %q", got)
		}
	})
}
