package placement_test

import (
	"maps"
	"slices"
	"testing"

	"readgate/internal/core/cluster"
)

// choose changes a setting, as an operator would.
func (w *world) choose(name, value string) {
	w.t.Helper()
	var err error
	if w.m.Settings, err = w.m.Settings.With(cluster.Choices{name: value}); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *world) checkGroups(next *cluster.Map) {
	w.t.Helper()
	for _, old := range w.m.Groups {
		g := next.Group(old.ID)
		if g == nil || old.Closed && !g.Closed {
			w.t.Fatalf("group %+v became %+v", old, g)
		} else if !slices.Equal(g.Replicas, old.Replicas) {
			h := w.hosts[old.Incoming]
			if h == nil || !slices.Equal(g.Replicas, old.Next()) || !slices.Contains(h.report.WholeGroups, g.ID) || h.report.Node.Incarnation != w.m.Node(old.Incoming).Incarnation {
				w.t.Fatalf("group went from %+v to %+v without a whole copy", old, g)
			}
		}
	}
	for _, g := range next.Groups {
		if len(g.Replicas) != next.Settings.Replicas || len(g.Next()) != len(g.Replicas) || w.m.Group(g.ID) == nil && g.ID <= w.m.LastGroup {
			w.t.Fatalf("group %+v, after group %d", g, w.m.LastGroup)
		}
	}
}

func worldWithGroups(t *testing.T, nodes int, groups string) *world {
	t.Helper()
	w := newWorld(t, nodes, 3, 32, "a", "b", "c")
	w.choose(cluster.Groups, groups)
	w.settle()
	return w
}

func TestGroupsLieAcrossTheZones(t *testing.T) {
	for _, c := range []struct {
		nodes   int
		setting string
		groups  int
	}{{3, "2", 2}, {5, "1", 1}, {12, "3", 3}, {39, "auto", 0}, {40, "auto", 1}, {70, "auto", 2}} {
		w := worldWithGroups(t, c.nodes, c.setting)
		if len(w.m.Groups) != c.groups {
			t.Fatalf("%d nodes with --groups %s have %d groups", c.nodes, c.setting, len(w.m.Groups))
		}
		for _, g := range w.m.Groups {
			if w.crowding(g.Replicas) != 1 {
				t.Errorf("%d nodes: group %v has two holders in a zone", c.nodes, g.Replicas)
			}
			for _, id := range g.Replicas {
				if w.m.Large() && (w.m.Node(id).MemberID != 0 || len(w.m.GroupsOf(id)) > 1) {
					t.Errorf("%d nodes: holder %d has other work", c.nodes, id)
				}
			}
		}
	}
}

func TestAHolderIsReplacedOnlyByAWholeOne(t *testing.T) {
	for name, lose := range map[string]func(*world, cluster.NodeID){
		"lost":    func(w *world, id cluster.NodeID) { w.hosts[id].down = true },
		"removed": func(w *world, id cluster.NodeID) { w.m.Node(id).Leaving = true },
	} {
		w := worldWithGroups(t, 9, "1")
		lost := w.m.Groups[0].Replicas[0]
		lose(w, lost)
		for _, h := range w.hosts {
			h.stalled = true
		}
		for range 30 {
			w.tick()
		}
		if g := w.m.Groups[0]; g.Outgoing != lost || !slices.Contains(g.Replicas, lost) {
			t.Fatalf("%s: while no copy ends, the group is %+v", name, g)
		}
		for _, h := range w.hosts {
			h.stalled = false
		}
		w.settle()
		if g := w.m.Groups[0]; g.Holds(lost) || g.Incoming != cluster.NoNode || w.crowding(g.Replicas) != 1 {
			t.Errorf("%s: at the end the group is %+v", name, g)
		}
	}
}

func TestGroupsLeaveTheMembersAsAClusterGrows(t *testing.T) {
	w := worldWithGroups(t, 3, "2")
	for i := range 9 {
		w.add([]string{"a", "b", "c"}[i%3])
	}
	w.settle()
	for _, n := range w.m.Nodes {
		if groups := w.m.GroupsOf(n.ID); len(groups) > 1 || n.MemberID != 0 && len(groups) > 0 {
			t.Errorf("node %d holds groups %v", n.ID, groups)
		}
	}
}

func TestAClosedGroupIsKeptWholeAndNeverOpened(t *testing.T) {
	w := worldWithGroups(t, 9, "2")
	w.choose(cluster.Groups, "1")
	lost := w.m.Groups[1].Replicas[0]
	w.hosts[lost].down = true
	w.settle()
	w.choose(cluster.Groups, "2")
	w.settle()
	if g := w.m.Groups; len(g) != 3 || g[0].Closed || !g[1].Closed || g[1].Holds(lost) || g[2].Closed {
		t.Errorf("the groups are %+v", g)
	}
}

func TestGatewaysShareFewRelaysAndLeaveAShortGroup(t *testing.T) {
	w := worldWithGroups(t, 48, "4")
	firstChoices := func(silent ...cluster.NodeID) (relays map[cluster.NodeID]int, groups map[cluster.GroupID]int) {
		relays, groups = map[cluster.NodeID]int{}, map[cluster.GroupID]int{}
		for _, n := range w.m.Nodes {
			all := w.m.Relays(n.ID, silent)
			if len(all) != 12 || w.m.Node(all[0].Node).Zone != n.Zone || len(silent) > 0 && all[11].Node != silent[0] {
				t.Fatalf("node %d would try %v", n.ID, all)
			}
			relays[all[0].Node]++
			groups[all[0].Group]++
		}
		return relays, groups
	}
	relays, groups := firstChoices()
	if len(relays) > 6 || !maps.Equal(groups, map[cluster.GroupID]int{1: 12, 2: 12, 3: 12, 4: 12}) {
		t.Errorf("the gateways use relays %v of groups %v", relays, groups)
	}
	if _, groups = firstChoices(w.m.Groups[1].Replicas[2]); !maps.Equal(groups, map[cluster.GroupID]int{1: 16, 3: 16, 4: 16}) {
		t.Errorf("with group 2 a holder short, the gateways use groups %v", groups)
	}
}
