package node_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestADrainedNodeIsNoSuccessorForOneThatIsRemoved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		ctx, via := s.t.Context(), s.Nodes[0]
		s.must(via.SetDrained(ctx, 3, true))
		time.Sleep(time.Minute)
		s.fails(via.Remove(ctx, 2), "readgate cluster drain 3 --undo")

		s.must(via.SetDrained(ctx, 2, true))
		s.must(via.Remove(ctx, 3)) // it holds nothing, and needs none
		s.eventually("node 3 to be gone", func() bool {
			return !slices.ContainsFunc(via.Status().Nodes, func(n node.Summary) bool { return n.ID == 3 })
		})
	})
}
