package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestNodesServeButAreNotReadyWhileTheyRebuildAnother(t *testing.T) {
	play(t, nodetest.Options{Nodes: 4}, func(s *stage) {
		_, gone, _ := s.roles()
		mend := s.lose(rpc.Copy, anyNode, anyNode)
		s.Crash(gone)
		time.Sleep(25 * time.Second)
		for _, i := range slices.Delete(s.all(), gone, gone+1) {
			n := s.Nodes[i]
			if unserving, unready := n.Check(node.Unserving), n.Check(node.Unready); len(unserving) > 0 || !unready.Has(node.CatchingUp) {
				s.t.Errorf("node %d is unserving for %q, and unready for %q", i, unserving, unready)
			}
			s.on(i, "auditor get plan => v0 absent")
		}
		mend()
		s.AwaitReady()
	})
}

func TestAClusterThatAwaitsItsRestoreIsNotReady(t *testing.T) {
	play(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Restored, s.Awaits = true, 1 }}, func(s *stage) {
		if reasons := s.Nodes[0].Check(node.Unserving); len(reasons) != 1 || !reasons.Has(node.AwaitsRestore) {
			s.t.Error("it says:", reasons)
		}
	})
}

func TestANodeThatHasLostTheOnlyCopySaysSo(t *testing.T) {
	play(t, nodetest.Options{Nodes: 2, Replicas: 1}, func(s *stage) {
		loser := 1 - s.Leader()
		s.Crash(loser)
		s.Disks[loser] = vfs.NewCrashableMem()
		s.Restart(loser)
		time.Sleep(5 * time.Second)
		if reasons := s.Nodes[loser].Check(node.Unready); !reasons.Has(node.PartitionLost) {
			s.t.Error("it says:", reasons)
		}
	})
}
