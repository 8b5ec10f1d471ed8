package placement_test

import (
	"maps"
	"slices"
	"testing"

	"readgate/internal/core/cluster"
)

func TestNoMoreThan96NodesKeepPartitions(t *testing.T) {
	for _, zones := range [][]string{{""}, {"a", "b", "c"}} {
		w := newWorld(t, 120, 3, cluster.MaxPartitions, zones...)
		check := func(when string, mostMoves int) {
			t.Helper()
			w.moves = 0
			w.settle()
			loads := w.loads()
			if len(loads) != 96 || slices.Max(slices.Collect(maps.Values(loads))) != 8 || w.moves > mostMoves {
				t.Errorf("zones %v, %s: %d moves, and loads %v", zones, when, w.moves, loads)
			}
			for id := range loads {
				if w.m.Node(id).MemberID != 0 || len(w.m.GroupsOf(id)) > 0 {
					t.Errorf("zones %v, %s: node %d has other work", zones, when, id)
				}
			}
		}
		w.choose(cluster.Groups, cluster.AutoGroups)
		check("with groups", 0)
		if holder := w.m.Groups[0].Replicas[0]; w.m.Spares(3, 0, nil, noneSlow) || !w.m.Spares(holder, 0, nil, noneSlow) {
			t.Error("of 120 nodes, agents should be kept off the holders, and not off the keepers")
		}
		for len(w.hosts) < 300 {
			w.add(zones[len(w.hosts)%len(zones)])
		}
		check("grown", 0)
		if !w.m.Spares(3, 0, nil, noneSlow) || w.m.Spares(200, 0, nil, noneSlow) {
			t.Error("of 300 nodes, agents should be kept off the keepers too")
		}
		w.hosts[10].down = true
		check("after a loss", 8)
	}
}

func noneSlow(cluster.NodeID) bool { return false }
