package node_test

import (
	"context"
	"testing"
	"time"

	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// The network holds what a node sends to the leader for longer than the operator waits.
func TestARemovalThatWasGivenUpIsNotMadeLater(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		leader := s.Leader()
		far := (leader + 1) % 3
		s.Net.SetPath(nodetest.Address(far), nodetest.Address(leader), memnet.Conditions{Delay: 2 * time.Second})
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		if err := s.Nodes[far].Remove(ctx, 3); err == nil {
			s.t.Fatal("the removal did not wait for the leader")
		}
		time.Sleep(3 * time.Second)
		if n := s.Nodes[leader].Map().Node(3); n == nil || n.Leaving {
			s.t.Error("the node was removed")
		}
	})
}
