package node_test

import (
	"fmt"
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

// An operator who asks for one replica keeps one, however many nodes join. What a disk takes with it is never shown as absent.
func TestShardsWhoseOnlyCopyIsLostAreUnavailable(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Replicas: 1}, func(s *stage) {
		const shards = 60
		for i := range shards {
			s.Run(fmt.Sprintf("ann%d put x%[1]d text => accepted v%d", i, i+1))
		}
		loser, lost := (s.Leader()+1)%3, 0
		s.empty(loser)
		s.Restart(loser)
		time.Sleep(5 * time.Second)
		for i := range shards {
			if got := s.Do(fmt.Sprintf("reader%d get x%[1]d within=500ms node=%d", i, loser)); got == "unavailable" {
				lost++
			} else if got != fmt.Sprintf("v%d text", i+1) {
				s.t.Errorf("shard %d is shown as %s", i, got)
			}
		}
		if lost == 0 || lost == shards {
			s.t.Errorf("%d of %d shards are unavailable", lost, shards)
		}
	})
}
