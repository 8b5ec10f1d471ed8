package node_test

import (
	"fmt"
	"testing"
	"time"

	"readgate/internal/core/record"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// Each commit's record has its session's read set, so a position can take many kilobytes of the log.
func TestAGrowingReadSetDoesNotFillTheLog(t *testing.T) {
	shortLog := func(cfg *node.Config) { cfg.LogBytes, cfg.MemoryBytes = 512<<10, 512<<20 }
	play(t, nodetest.Options{Nodes: 1, Configure: shortLog}, func(s *stage) {
		for i := range 300 {
			s.mustAccept(fmt.Sprintf("agent put %d-a-name-that-has-no-prefix-in-common x", i))
			time.Sleep(15 * time.Millisecond)
		}
	})
}

// Each poll puts a barrier into the log, though no position passes.
func TestPollingTheRecordDoesNotGrowTheLog(t *testing.T) {
	for _, groups := range []int{0, 1} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: savingOften}, func(s *stage) {
				s.setGroups(groups)
				s.mustAccept("agent put plan x")
				peak := func(polls int) (bytes int64) {
					for i := range polls {
						s.recorded(i%3, record.Query{})
						bytes = max(bytes, s.usage(i%3).LogBytes)
						time.Sleep(50 * time.Millisecond)
					}
					return bytes
				}
				early, late := peak(200), peak(1200)
				if early == 0 || late > 2*early {
					s.t.Errorf("the log took up to %d bytes in the first 10 s, and %d in the next minute", early, late)
				}
			})
		})
	}
}
