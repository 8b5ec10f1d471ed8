package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"readgate/internal/core/cluster"
)

// asking returns the mean number of nodes that a node without a member ID turns to first for the
// partitions that it lacks, and how much more than the mean the busiest of them is asked.
func (w *world) asking() (sources, skew float64) {
	askers, questions, asked := 0.0, 0.0, map[cluster.NodeID]float64{}
	for _, n := range w.m.Nodes {
		if n.MemberID != 0 {
			continue
		}
		own := map[cluster.NodeID]bool{}
		for _, p := range w.m.Partitions {
			if !p.Holds(n.ID) {
				source := w.m.NearestFirst(&n, p.Replicas)[0]
				own[source] = true
				asked[source]++
				questions++
			}
		}
		askers, sources = askers+1, sources+float64(len(own))
	}
	return sources / askers, slices.Max(slices.Collect(maps.Values(asked))) / (questions / askers)
}

// A node holds 3/n of the partitions, so no fewer than a third of the nodes hold them all.
func TestANodeFindsEverythingOnAboutAThirdOfTheOthers(t *testing.T) {
	zonings := map[string]func(node int) string{
		"no zones":       func(int) string { return "" },
		"zones in turn":  func(node int) string { return fmt.Sprint(node % 3) },
		"zones unevenly": func(node int) string { return fmt.Sprint((node + node/3) % 3) },
	}
	for name, zone := range zonings {
		for nodes, oneByOne := range map[int]bool{24: true, 25: false, 60: false} {
			w := newWorld(t, 3, 3, cluster.MaxPartitions, zone(0), zone(1), zone(2))
			for i := 3; i < nodes; i++ {
				w.add(zone(i))
				for moving := oneByOne; moving; {
					moving = w.tick()
				}
			}
			w.settle()
			sources, skew := w.asking()
			t.Logf("%d nodes, %s, one by one %v: %.1f sources, skew %.2f", nodes, name, oneByOne, sources, skew)
			if sources > 0.45*float64(nodes-3) || skew > 1.25 {
				t.Errorf("%d nodes, %s: %.1f sources, and one is asked %.2f times the mean", nodes, name, sources, skew)
			}
		}
	}
}
