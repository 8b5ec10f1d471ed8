package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// withNamingFlags plays on three nodes, which get --session-from from a map at each of their starts.
func withNamingFlags(t *testing.T, test func(s *stage, from map[int]string)) {
	from := map[int]string{}
	play(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) {
		if source := from[int(cfg.ID)]; source != "" {
			cfg.Rules = cluster.Choices{cluster.SessionFrom: source}
		}
	}}, func(s *stage) { test(s, from) })
}

func (s *stage) expectNaming(from cluster.SessionSource, nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		if _, err := s.Nodes[i].Gateway().Settings(s.t.Context()); err != nil {
			s.t.Fatal(err)
		}
		if naming, known := s.Nodes[i].Naming(); !known || naming.From != from {
			s.t.Errorf("node %d has the naming %+v, and knows it: %t", i, naming, known)
		}
	}
}

func TestANodesFlagDoesNotRenameTheSessionsOfARunningCluster(t *testing.T) {
	withNamingFlags(t, func(s *stage, from map[int]string) {
		s.Stop(2)
		from[2] = "address"
		s.Restart(2)
		s.expectRefusal(2, "by --session-from=address, but the cluster has --session-from=request")
		s.expectNaming(cluster.FromRequest, 0, 1)

		s.choose(0, cluster.SessionHeader, "X-Task")
		s.Restart(2)
		s.expectRefusal(2, "readgate cluster set --session-from=address")
		s.expectNaming(cluster.FromRequest, 0, 1)
	})
}

func TestAnUpgradeLetsNoNodeNameSessionsOtherwiseThanBefore(t *testing.T) {
	for _, flagged := range [][]int{{2}, {0, 1}} {
		t.Run(fmt.Sprint("the flag on nodes ", flagged), func(t *testing.T) {
			withNamingFlags(t, func(s *stage, from map[int]string) {
				s.Crash(s.all()...)
				s.must(s.load("testdata/format4.zip"))
				for _, i := range flagged {
					from[i] = "address"
				}
				for i := range s.Nodes {
					s.Restart(i)
				}
				s.eventually("a node refuses to go on", func() bool {
					return slices.ContainsFunc(s.Nodes, func(n *node.Node) bool { return len(n.Failed()) > 0 })
				})
				time.Sleep(5 * time.Second)
				for i, n := range s.Nodes {
					if naming, known := n.Naming(); known && (naming.From == cluster.FromAddress) != slices.Contains(flagged, i) {
						s.t.Errorf("node %d serves by the naming %+v", i, naming)
					}
					if len(n.Failed()) > 0 {
						s.expectRefusal(i, "from another node's flags")
					}
				}
			})
		})
	}
}

func TestAnUpgradedClusterKeepsTheNamingThatAllItsNodesHad(t *testing.T) {
	withNamingFlags(t, func(s *stage, from map[int]string) {
		from[0], from[1], from[2] = "address", "address", "address"
		s.upgrade()
		s.expectNaming(cluster.FromAddress, 0, 1, 2)

		s.Stop(2)
		delete(from, 2)
		s.Restart(2)
		s.expectRefusal(2, "by --session-from=request, but the cluster has --session-from=address")
		s.choose(0, cluster.SessionFrom, "address")
		s.restart(2)
		s.expectNaming(cluster.FromAddress, 0, 1, 2)
	})
}
