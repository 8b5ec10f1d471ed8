package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// starved runs a test on three nodes that are one group. The last gets no bundle until mend.
func starved(t *testing.T, test func(s *stage, a, b, last int, mend func())) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.setGroups(1)
		a := s.relayOf(0)
		b, last := (a+1)%3, (a+2)%3
		s.on(a, "ann put budget 900 key=kept => accepted v1", "bob get budget => v1 900", "sleep 1s")
		mends := []func(){s.lose(rpc.Bundle, anyNode, last), s.lose(rpc.Bundles, last, anyNode), s.lose(rpc.Feed, last, anyNode), s.lose(rpc.Push, anyNode, last)}
		test(s, a, b, last, func() {
			for _, mend := range mends {
				mend()
			}
		})
	})
}

func (s *stage) awaitsHolders(i int, text string, holders ...cluster.NodeID) {
	s.t.Helper()
	s.eventually(fmt.Sprintf("node %d said %q", i, text), func() bool {
		status := s.Nodes[i].Status()
		return status.Reasons.Has(node.BundleAway) && strings.Contains(status.Reasons.String(), text) && slices.Equal(status.AwaitedHolders, holders)
	})
}

func TestTheStatusNamesTheHolderThatMustReturn(t *testing.T) {
	starved(t, func(s *stage, a, b, last int, mend func()) {
		s.on(a, "ann put budget 800 key=k => accepted v2", "sleep 1s")
		s.Kill(a)
		s.must(s.Disks[a].RemoveAll("/data/" + node.BundlesDir))
		s.Kill(b)
		s.Restart(a)
		mend()
		s.awaitsHolders(last, fmt.Sprintf("Node %d must return", b), cluster.NodeID(b))
		if err := s.Nodes[last].GiveUpBundles(s.t.Context()); !errors.Is(err, consensus.ErrNoneLost) || s.Nodes[a].Ready() {
			t.Fatalf("while a holder may return, giving up gave %v, and the other says %v", err, s.Nodes[a].Reasons())
		}
		s.restart(b)
		s.on(last, "bob put plan fly => stale_read budget:v1>v2")
	})
}

func TestAReplicaBehindALostBundleCopiesOneThatIsPastIt(t *testing.T) {
	starved(t, func(s *stage, a, b, last int, mend func()) {
		s.on(a, "ann put budget 800 key=k => accepted v2", "sleep 30s")
		for _, i := range []int{a, b} {
			s.Kill(i)
			s.must(s.Disks[i].RemoveAll("/data/" + node.BundlesDir))
		}
		mend()
		s.Restart(a)
		s.Restart(b)
		s.eventually("the last node was ready", s.Nodes[last].Ready)
		s.AwaitReady()
		s.on(last, "bob put plan fly => stale_read budget:v1>v2", "ann put budget 800 key=k => accepted v2 replayed")
	})
}

func TestAnOperatorCanGiveUpTheLogFromABundleThatALostSiteHad(t *testing.T) {
	starved(t, func(s *stage, a, b, last int, mend func()) {
		s.on(a, "cat get budget => v1 900", "ann put budget 800 + put extra x key=lost => accepted v2", "sleep 1s")
		lost := s.shownVersion(a, "budget")
		s.loseSite(a, b)
		mend()
		s.vouchAsAsked(a, true)
		s.awaitsHolders(last, "give-up-bundles")
		s.giveUpBundles(last)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			for i, n := range s.Nodes {
				if len(n.Failed()) > 0 {
					s.stopsWith(i, consensus.ErrServedLost)
					s.Restart(i)
				}
			}
		}
		s.AwaitReady()
		for i := range s.Nodes {
			if s.shownVersion(i, "budget") < lost {
				t.Errorf("node %d shows a version below %d", i, lost)
			}
			s.on(i, "cat put plan fly => session_pruned", "ann put budget 900 key=kept => accepted v1 replayed",
				"ann put budget 800 + put extra x key=lost => session_pruned", "dan get budget => v3 900", "dan get extra => v3 absent")
		}
		s.on(a, "ann reset => done", "ann get budget => v3 900", "ann put budget 300 => accepted v4")
	})
}

func TestNothingIsGivenUpThatEveryNodeHasPartlySaved(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const bundles, aside = "/data/" + node.BundlesDir, "/aside"
		s.setGroups(1)
		s.relayOf(0)
		for i := 1; i <= 50; i++ { // each node saves its partitions one after another meanwhile
			s.on(0, fmt.Sprintf("ann put note%d x => accepted v%d", i, i), "sleep 300ms")
		}
		for i := range s.Nodes {
			s.Kill(i)
			s.must(s.Disks[i].Rename(bundles, aside))
		}
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(40 * time.Second) // in which all copy the node that has saved most
		s.eventually("that node named the command", func() bool {
			return slices.ContainsFunc(s.Nodes, func(n *node.Node) bool { return strings.Contains(n.Reasons().String(), "give-up-bundles") })
		})
		if err := s.Nodes[0].GiveUpBundles(s.t.Context()); !errors.Is(err, consensus.ErrUneven) {
			s.t.Fatalf("giving up gave %v", err)
		}
		s.Kill(0)
		s.must(errors.Join(s.Disks[0].RemoveAll(bundles), s.Disks[0].Rename(aside, bundles)))
		s.restart(0)
		s.on(1, "bob get note50 => v50 x")
	})
}
