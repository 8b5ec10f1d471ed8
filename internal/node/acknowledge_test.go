package node_test

import (
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

func TestAFollowerAcknowledgesARoundOnce(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, _ := s.roles()
		// Each follower is sent the entry, acknowledges it, and is told that it has committed.
		// A heartbeat may fall into a round, or a tick between the last two of those.
		fewest := 1 << 10
		for range 20 {
			fewest = min(fewest, s.measure(func() {
				_, err := s.Nodes[a].Gateway().Sequencer.Barrier(s.t.Context())
				s.must(err)
				time.Sleep(3 * hop)
			})[rpc.Raft].frames)
		}
		if fewest != 6 {
			s.t.Errorf("a round takes %d of Raft's messages, want 6", fewest)
		}
	})
}
