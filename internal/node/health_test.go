package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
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

// The log cannot be cut behind a partition that has lost its majority, and in the end it fills.
func TestTheRestAreServedWhileAPartitionLacksAMajority(t *testing.T) {
	smallLog := func(cfg *node.Config) { cfg.LogBytes = 400 << 10 }
	play(t, nodetest.Options{Nodes: 6, Configure: smallLog}, func(s *stage) {
		leader, a, b := s.roles()
		others := slices.DeleteFunc(s.all(), func(i int) bool { return i == leader || i == a || i == b })
		// fill commits more than twice the budget, at a pace that checkpoints keep up with.
		fill := func(round string) (got string) {
			for i := range 6 {
				time.Sleep(10 * time.Second)
				if got = s.Do(fmt.Sprint(bulkyCommit(fmt.Sprint(round, i)), " node=", leader)); !strings.HasPrefix(got, "accepted") {
					return got
				}
			}
			return ""
		}
		if got := fill("sound"); got != "" {
			s.t.Fatal("with all nodes up a commit got", got)
		}
		s.Crash(others[0], others[1])
		got := fill("short")
		if got != "" {
			s.unserving(leader, node.LogFull)
		}
		knownbug.Open(s.t, "one-short-partition-stops-all", got == "", "a commit got %s", got)

		s.Disks[others[0]] = vfs.NewCrashableMem()
		s.Restart(others[0])
		s.eventually("the log is cut", func() bool { return !s.Nodes[leader].Reasons().Has(node.LogFull) })
		s.mustAccept(fmt.Sprint("owner put plan 1 node=", leader))
	})
}
