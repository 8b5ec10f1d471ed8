package node_test

import (
	"fmt"
	"testing"
	"time"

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
