package placement_test

import (
	"slices"
	"testing"
	"time"

	"readgate/internal/core/cluster"
)

func (w *world) pass(span time.Duration) {
	for range span / tickInterval {
		w.tick()
	}
}

func (w *world) stopCleanly(id cluster.NodeID) {
	w.hosts[id].report.Node.Stopping = true
	w.tick()
	w.hosts[id].down = true
}

func TestARollingRestartMovesNoPartition(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c"}} {
		for _, nodes := range []int{4, 6, 9, 12, 24} {
			w := newWorld(t, nodes, 3, cluster.MaxPartitions, zones...)
			for id := range cluster.NodeID(nodes) {
				w.stopCleanly(id)
				w.pass(40 * time.Second)
				w.restart(id)
				w.settle()
			}
			if w.moves > 0 {
				t.Errorf("%d nodes in zones %v: %d replicas moved", nodes, zones, w.moves)
			}
		}
	}
}

func TestTheWaitForAStoppedNodeEnds(t *testing.T) {
	for name, c := range map[string]struct {
		then  func(*world)
		keeps bool
	}{
		"within the grace":               {func(w *world) { w.pass(cluster.DefaultStopGrace - time.Minute) }, true},
		"after it":                       {func(w *world) { w.pass(cluster.DefaultStopGrace) }, false},
		"another of its zone stops":      {func(w *world) { w.stopCleanly(3) }, true},
		"another of its zone is lost":    {func(w *world) { w.hosts[3].down = true }, true},
		"a second replica stops":         {func(w *world) { w.stopCleanly(w.partnerOf(6)) }, false},
		"a second replica is lost":       {func(w *world) { w.hosts[w.partnerOf(6)].down = true }, false},
		"a second replica is full":       {func(w *world) { w.hosts[w.partnerOf(6)].report.Full = true }, false},
		"it is removed":                  {func(w *world) { w.m.Node(6).Leaving = true }, false},
		"it is drained":                  {func(w *world) { w.m.Node(6).Drains++ }, false},
		"it comes back and then crashes": {func(w *world) { w.restart(6); w.tick(); w.hosts[6].down = true }, false},
	} {
		w := newWorld(t, 9, 3, 32, "a", "b", "c")
		had := w.loads()[6]
		w.stopCleanly(6)
		c.then(w)
		if w.pass(50 * time.Second); w.loads()[6] >= had != c.keeps {
			t.Errorf("%s: it has %d partitions of %d", name, w.loads()[6], had)
		}
	}
}

// partnerOf returns a node that shares a partition with another.
func (w *world) partnerOf(id cluster.NodeID) cluster.NodeID {
	p := w.m.Partitions[slices.IndexFunc(w.m.Partitions, func(p cluster.Partition) bool { return p.Holds(id) })]
	return p.Replicas[slices.IndexFunc(p.Replicas, func(other cluster.NodeID) bool { return other != id })]
}

func TestTheLeadersZoneGetsAMember(t *testing.T) {
	w := newWorld(t, 8, 3, 8, "a", "b", "c", "d")
	w.choose(cluster.LeaderZone, "d")
	if w.settle(); !slices.Contains(w.members(), 3) || len(w.members()) != 3 || w.crowding(w.members()) > 1 {
		t.Errorf("the members are %v", w.members())
	}
}

func TestALostZoneIsRebuiltMoreSlowlyThanALostNode(t *testing.T) {
	for _, c := range []struct {
		lost   []cluster.NodeID
		atOnce int
	}{{[]cluster.NodeID{3}, 4}, {[]cluster.NodeID{0, 3}, 1}} {
		w := newWorld(t, 6, 3, 32, "a", "b", "c")
		for _, id := range c.lost {
			w.hosts[id].down = true
		}
		atOnce := 0
		for range 60 {
			w.moves = 0
			w.tick()
			atOnce = max(atOnce, w.moves)
		}
		if atOnce != c.atOnce || len(w.loads()) != 6-len(c.lost) {
			t.Errorf("without nodes %v, %d partitions moved at once, and the loads are %v", c.lost, atOnce, w.loads())
		}
	}
}
