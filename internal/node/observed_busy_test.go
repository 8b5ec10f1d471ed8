package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// A shard takes one observed commit for each round. The slow network makes rounds long, so that few writers show it.
func TestObservedWritersOfOneShardAreAllAnsweredInTime(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const writers = 300
		s.choose(0, cluster.Observe, "true")
		s.Net.SetConditions(slow(10 * hop))
		refusedOn := func(shards int) (refused int) {
			var answers []func() string
			for i := range writers {
				answers = append(answers, s.Go(fmt.Sprintf("writer%d put %d-of-%d x node=%d", i, i%shards, shards, i%3)))
				time.Sleep(2 * hop)
			}
			for _, answer := range answers {
				if got := answer(); got == "unavailable" {
					refused++
				} else if !strings.HasPrefix(got, "accepted") {
					s.t.Errorf("a writer got %s", got)
				}
			}
			return refused
		}
		if refused := refusedOn(writers); refused > 0 {
			s.t.Fatalf("with a shard each, %d writers were refused", refused)
		}
		refused := refusedOn(1)
		knownbug.Open(s.t, "observed-hot-shard-gets-503", refused == 0, "%d of %d writers were refused", refused, writers)
	})
}
