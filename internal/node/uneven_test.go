package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/consensus"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

func TestLostBundlesCanBeGivenUpThoughPartitionsStoppedAtDifferentEntries(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.setGroups(1)
		s.relayOf(0)
		for i := 1; i <= 50; i++ { // each node saves its partitions one after another meanwhile
			s.on(0, fmt.Sprintf("ann put note%d x => accepted v%d", i, i), "sleep 300ms")
		}
		for i := range s.Nodes {
			s.Kill(i)
			s.must(s.Disks[i].RemoveAll("/data/" + node.BundlesDir))
		}
		for i := range s.Nodes {
			s.Restart(i)
		}
		time.Sleep(40 * time.Second)
		s.eventually("a node named the command", func() bool {
			return slices.ContainsFunc(s.Nodes, func(n *node.Node) bool { return strings.Contains(n.Reasons().String(), "give-up-bundles") })
		})
		err := s.Nodes[0].GiveUpBundles(s.t.Context())
		knownbug.Open(s.t, "uneven-stops-refuse-give-up", !errors.Is(err, consensus.ErrUneven), "giving up gave %v", err)
	})
}
