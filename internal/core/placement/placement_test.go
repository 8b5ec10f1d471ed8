package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/wire"
)

func TestGenesisIsBalancedAndStays(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		for nodes := replicas; nodes <= 64; nodes++ {
			w := newWorld(t, nodes, replicas, cluster.MaxPartitions)
			if !w.m.Formed || len(w.memberIDs()) != replicas || w.spread() > 1 {
				t.Errorf("%d nodes, %d replicas: formed %v, seats %x, loads %v", nodes, replicas, w.m.Formed, w.memberIDs(), w.loads())
			}
			if w.tick() {
				t.Errorf("%d nodes, %d replicas: the first map was changed", nodes, replicas)
			}
		}
	}
}

func TestMembersHoldLessInLargeClusters(t *testing.T) {
	for nodes, want := range map[int]int{3: 256, 8: 96, 9: 51, 11: 40, 12: 0, 60: 0} {
		w := newWorld(t, nodes, 3, cluster.MaxPartitions)
		if got := w.loads()[w.members()[0]]; got < want-1 || got > want+1 || want == 0 && got != 0 {
			t.Errorf("of %d nodes a member holds %d partitions, want %d", nodes, got, want)
		}
	}
}

func TestALostNodeGivesTheMembersOfALargeClusterNoPartitions(t *testing.T) {
	w := newWorld(t, 12, 3, cluster.MaxPartitions)
	w.hosts[11].down = true
	for range placement.DefaultGoneAfter / tickInterval {
		w.tick()
	}
	if w.settle(); w.loads()[11] != 0 || w.loads()[w.members()[0]] != 0 {
		t.Errorf("members %v, loads %v", w.members(), w.loads())
	}
}

func TestPreferredMachinesBecomeTheMembers(t *testing.T) {
	w := newWorld(t, 14, 3, cluster.MaxPartitions, "a", "b", "c")
	preferred := []cluster.NodeID{5, 8, 13}
	for _, id := range preferred {
		w.hosts[id].report.Node.PreferMember = true
	}
	if w.settle(); !slices.Equal(w.members(), preferred) || w.loads()[5] != 0 || w.loads()[0] == 0 {
		t.Fatalf("members %v, loads %v", w.members(), w.loads())
	}
	w.hosts[8].down = true
	for range placement.DefaultGoneAfter / tickInterval {
		w.tick()
	}
	if w.settle(); len(w.members()) != 3 || slices.Contains(w.members(), 8) {
		t.Fatalf("with node 8 gone the members are %v", w.members())
	}
	w.restart(8)
	if w.settle(); !slices.Equal(w.members(), preferred) {
		t.Errorf("with node 8 back the members are %v", w.members())
	}
	var stored cluster.Map
	if err := wire.Unmarshal(wire.Marshal(w.m), &stored); err != nil || !slices.Equal(stored.Nodes, w.m.Nodes) {
		t.Errorf("the map was stored as %+v: %v", stored.Nodes, err)
	}
}

func TestAgentsAreKeptOffMembersWhileOtherNodesCanTakeThem(t *testing.T) {
	small, large := newWorld(t, 11, 3, 4).m, newWorld(t, 12, 3, 4).m
	if small.Spares(0, 1, nil, noneSlow) || !large.Spares(0, 1, nil, noneSlow) || large.Spares(3, 1, nil, noneSlow) {
		t.Error("the members of a large cluster, and no other nodes, should be spared")
	}
	slow := func(nodes ...cluster.NodeID) func(cluster.NodeID) bool {
		return func(id cluster.NodeID) bool { return slices.Contains(nodes, id) }
	}
	if !large.Spares(3, 1, nil, slow(3, 4, 5)) || large.Spares(3, 1, []cluster.NodeID{6}, slow(3, 4, 5)) {
		t.Error("a slow node should be spared just while half of the nodes are left")
	}
	if !large.Spares(0, 1, []cluster.NodeID{3, 4, 5, 6}, noneSlow) || large.Spares(0, 1, []cluster.NodeID{3, 4, 5, 6, 7}, noneSlow) {
		t.Error("members should take agents once five of the nine other nodes are silent, and no sooner")
	}
}

func TestNodesHaveFewPartners(t *testing.T) {
	for _, nodes := range []int{12, 24, 60} {
		founded := newWorld(t, nodes, 3, cluster.MaxPartitions, "a", "b", "c")
		grown := newWorld(t, 3, 3, cluster.MaxPartitions, "a", "b", "c")
		for i := 3; i < nodes; i++ {
			grown.add([]string{"a", "b", "c"}[i%3])
		}
		grown.settle()
		t.Logf("%d nodes: %.1f partners if founded so; %.1f after %d moves if grown from 3",
			nodes, founded.meanPartners(), grown.meanPartners(), grown.moves)
		if founded.meanPartners() > 5 || grown.meanPartners() > 12 {
			t.Errorf("too many partners among %d nodes", nodes)
		}
	}
}

func TestAJoinMovesLittleButTheNewNodesShare(t *testing.T) {
	for _, nodes := range []int{3, 4, 6, 24, 59} {
		w := newWorld(t, nodes, 3, cluster.MaxPartitions)
		id := w.add("").report.Node.ID
		w.settle()
		t.Logf("%d nodes and one more: %d moves for a share of %d", nodes, w.moves, w.loads()[id])
		if share := w.loads()[id]; w.spread() > 1 || w.moves > share+share/10+1 {
			t.Errorf("%d nodes and one more: %d moves, loads %v", nodes, w.moves, w.loads())
		}
	}
}

func TestARestartedMemberGetsOneNewMemberID(t *testing.T) {
	w := newWorld(t, 3, 3, 4)
	w.settle()
	w.restart(1)
	h := w.hosts[1]
	next := placement.Next(w.m, w.health(), w.voters, placement.Policy{})
	if n := next.Node(1); n.MemberID != h.report.Offer || n.Incarnation != h.report.Node.Incarnation {
		t.Fatalf("the map has %+v after the report %+v", n, h.report)
	}
	if placement.Next(next, w.health(), w.voters, placement.Policy{}) != nil {
		t.Error("the same report changed the map twice")
	}
	h.report.Node.MemberID = w.m.Node(1).MemberID
	if n := placement.Next(w.m, w.health(), w.voters, placement.Policy{}).Node(1); n.MemberID != h.report.Node.MemberID {
		t.Errorf("a node that resumed its member ID was given %x", n.MemberID)
	}
}

func TestOnlyAFreshReportCompletesAMove(t *testing.T) {
	for name, spoil := range map[string]func(*cluster.Health){
		"":                            func(*cluster.Health) {},
		"an older epoch":              func(h *cluster.Health) { h.Report.Epoch-- },
		"another incarnation":         func(h *cluster.Health) { h.Report.Node.Incarnation++ },
		"a partial copy":              func(h *cluster.Health) { h.Report.Whole = cluster.PartitionSet{} },
		"a disk behind the log's cut": func(h *cluster.Health) { h.BehindCut = true },
	} {
		w := newWorld(t, 3, 3, 4)
		h := w.add("")
		w.tick()
		w.follow(h)
		health := w.health()
		newcomer := health[3]
		spoil(&newcomer)
		health[3] = newcomer
		if next := placement.Next(w.m, health, w.voters, placement.Policy{}); next != nil {
			w.m = next
		}
		if completed := w.loads()[3] > 0; completed != (name == "") {
			t.Errorf("report with %q: completed is %v", name, completed)
		}
	}
}

func TestANodeIsReplacedOnlyOnceItIsGone(t *testing.T) {
	w := newWorld(t, 6, 3, cluster.MaxPartitions)
	w.settle()
	w.hosts[0].down = true
	for range placement.DefaultGoneAfter/tickInterval - 1 {
		if w.tick() {
			t.Fatalf("the map changed after %v", w.hosts[0].silent)
		}
	}
	w.settle()
	if w.loads()[0] != 0 || slices.Contains(w.members(), 0) || len(w.voters) != 3 || w.spread() > 1 {
		t.Errorf("loads %v, members %v", w.loads(), w.members())
	}
}

func TestNoBodyIsGivenUpByAPartitionWithoutAMajority(t *testing.T) {
	for version, custodians := range map[cluster.Version]int{8: 1, 9: 1} {
		w := newWorld(t, 6, 3, cluster.MaxPartitions)
		w.m.Version = version
		w.settle()
		i := slices.IndexFunc(w.m.Partitions, func(p cluster.Partition) bool { return !slices.Contains(p.Replicas, w.members()[0]) })
		absent := w.m.Partitions[i].Replicas[1:]
		w.unfetchable.Add(i)
		for _, id := range absent {
			w.hosts[id].down, w.m.Node(id).Leaving = true, true
		}
		w.settle()
		replaced := slices.DeleteFunc(slices.Clone(absent), w.m.Partitions[i].Holds)
		if len(replaced) != custodians || !slices.Equal(w.m.Custodians(i), replaced) {
			t.Fatalf("version %d has replaced %v, and the custodians are %v", version, replaced, w.m.Custodians(i))
		}
		w.unfetchable = cluster.PartitionSet{}
		if w.settle(); len(w.m.Removed) != len(absent) {
			t.Errorf("once it is whole, version %d has the loads %v and has removed %v", version, w.loads(), w.m.Removed)
		}
	}
}

func TestMovesThatWaitForOldVersionsHoldUpNoRebuild(t *testing.T) {
	w := newWorld(t, 3, 3, cluster.MaxPartitions)
	w.settle()
	newcomer := w.add("")
	newcomer.slow = true
	if w.settle(); w.moves > 0 {
		t.Fatal("a node that is up gave its copy up for one without old versions")
	}
	w.hosts[2].down = true
	if w.settle(); w.loads()[2] != 0 || w.m.Node(3).Filling.Len() != cluster.MaxPartitions {
		t.Fatalf("the loads are %v, and the newcomer fills %d", w.loads(), w.m.Node(3).Filling.Len())
	}
	var stored cluster.Map
	if err := wire.Unmarshal(wire.Marshal(w.m), &stored); err != nil || !slices.Equal(stored.Nodes, w.m.Nodes) {
		t.Errorf("the map was stored as %+v: %v", stored.Nodes, err)
	}
	newcomer.slow = false
	if w.settle(); w.m.Node(3).Filling.Len() > 0 {
		t.Error("a whole node is still listed as filling")
	}
}

func TestAMoveThatIsStuckOnAFullNodeHoldsUpNoRebuild(t *testing.T) {
	w := newWorld(t, 5, 3, cluster.MaxPartitions)
	cramped := w.add("")
	cramped.stalled = true
	w.settle()
	cramped.report.Full, w.hosts[4].down = true, true
	if w.settle(); w.loads()[4] != 0 || w.loads()[5] != 0 {
		t.Errorf("loads %v", w.loads())
	}
}

func TestALeavingNodeWaitsForItsSuccessor(t *testing.T) {
	w := newWorld(t, 3, 3, cluster.MaxPartitions)
	w.m.Node(1).Leaving = true
	if w.settle(); w.loads()[1] != cluster.MaxPartitions || len(w.voters) != 3 {
		t.Fatalf("with nowhere to go: loads %v, members %v", w.loads(), w.members())
	}
	w.add("")
	for w.tick() {
		if len(w.voters) < 3 {
			t.Fatalf("the voters fell to %x", w.voters)
		}
	}
	if !slices.Equal(w.m.Removed, []cluster.NodeID{1}) || w.m.Node(1) != nil {
		t.Errorf("removed %v, nodes %v", w.m.Removed, w.m.Nodes)
	}
}

func TestAnIDAndAnAddressHaveOneHost(t *testing.T) {
	w := newWorld(t, 3, 3, 4)
	w.settle()
	own := &w.hosts[1].report
	second := &cluster.Report{Node: cluster.Node{ID: 1, Address: "elsewhere"}}
	for _, c := range []struct {
		name string
		held cluster.Health
		r    *cluster.Report
		want bool
	}{
		{"the same host", cluster.Health{Report: own}, own, true},
		{"a second host", cluster.Health{Report: own, Silent: time.Second}, second, false},
		{"a second host, to a new leader", cluster.Health{}, second, false},
		{"a new host for a silent node", cluster.Health{Report: own, Silent: 5 * time.Second}, second, true},
		{"the old host after that", cluster.Health{Report: second}, own, false},
	} {
		if got := placement.Admits(w.m, c.held, c.r); got != c.want {
			t.Errorf("%s: admitted is %v", c.name, got)
		}
	}
	w.add("").report.Node.Address = own.Node.Address
	if w.tick() {
		t.Error("a node joined at another's address")
	}
}

// Every step is checked by the world. Once all nodes are back, the cluster must
// also come to rest, whole and in balance.
func TestAnyHistorySettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		zones := rapid.SampledFrom([][]string{{""}, {"a", "b"}, {"a", "b", "c"}, {"a", "a", "a", "b", "c", "d", "e"}}).Draw(t, "zones")
		w := newWorld(t, rapid.IntRange(replicas, 22).Draw(t, "nodes"), replicas, rapid.IntRange(1, 64).Draw(t, "partitions"), zones...)
		pick := func(t *rapid.T) cluster.NodeID {
			return cluster.NodeID(rapid.IntRange(0, len(w.hosts)-1).Draw(t, "node"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"join":    func(t *rapid.T) { w.add(rapid.SampledFrom(zones).Draw(t, "zone")) },
			"stop":    func(t *rapid.T) { w.hosts[pick(t)].down = true },
			"stall":   func(t *rapid.T) { w.hosts[pick(t)].stalled = true },
			"slow":    func(t *rapid.T) { w.hosts[pick(t)].slow = true },
			"lack":    func(t *rapid.T) { w.unfetchable.Add(rapid.IntRange(0, len(w.m.Partitions)-1).Draw(t, "partition")) },
			"fill":    func(t *rapid.T) { w.hosts[pick(t)].report.Full = true },
			"restart": func(t *rapid.T) { w.restart(pick(t)) },
			"groups":  func(t *rapid.T) { w.choose(cluster.Groups, fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "groups"))) },
			"stop a last holder": func(t *rapid.T) {
				i := rapid.IntRange(0, len(w.m.Partitions)-1).Draw(t, "partition")
				id := rapid.SampledFrom(w.m.Partitions[i].Replicas).Draw(t, "replica")
				w.lastHolder[i], w.hosts[id].down = id, true
			},
			"leave": func(t *rapid.T) {
				if n := w.m.Node(pick(t)); n != nil {
					n.Leaving = true
				}
			},
			"wait": func(t *rapid.T) {
				for range rapid.IntRange(1, 30).Draw(t, "ticks") {
					w.tick()
				}
			},
		})
		for _, h := range w.hosts {
			h.down, h.stalled, h.slow, h.report.Full = false, false, false, false
		}
		w.unfetchable = cluster.PartitionSet{}
		for i := range replicas {
			w.add(zones[len(zones)-1-i%len(zones)])
		}
		w.settle()

		if len(w.voters) != replicas || slices.ContainsFunc(w.m.Nodes, func(n cluster.Node) bool { return n.Leaving }) {
			t.Fatalf("voters %x, nodes %+v", w.voters, w.m.Nodes)
		}
		distinct := len(slices.Compact(slices.Clone(zones)))
		unavoidable := (replicas + distinct - 1) / distinct
		for i, p := range w.m.Partitions {
			if len(p.Replicas) != replicas || p.Incoming != cluster.NoNode || w.crowding(p.Replicas) > unavoidable {
				t.Fatalf("partition %d ends as %+v", i, p)
			}
		}
		for _, g := range w.m.OpenGroups() {
			if g.Incoming != cluster.NoNode || w.crowding(g.Replicas) > unavoidable {
				t.Fatalf("a group ends as %+v", g)
			}
		}
		if len(w.m.OpenGroups()) != w.m.WantedGroups() {
			t.Fatalf("the groups end as %+v", w.m.Groups)
		}
		if w.crowding(w.members()) > unavoidable || distinct == 1 && w.spread() > 1 {
			t.Fatalf("members %v, loads %v", w.members(), w.loads())
		}
	})
}

func BenchmarkNextAtRest(b *testing.B) {
	for _, zones := range [][]string{{""}, {"a", "a", "a", "b", "c"}} {
		b.Run(fmt.Sprint("60 nodes in zones ", zones), func(b *testing.B) {
			w := newWorld(b, 60, 3, cluster.MaxPartitions, zones...)
			w.settle()
			health := w.health()
			for b.Loop() {
				placement.Next(w.m, health, w.voters, placement.Policy{})
			}
		})
	}
}

func TestNodesWhoseMovesAreStuckHoldUpNoOthers(t *testing.T) {
	w := newWorld(t, 5, 3, cluster.MaxPartitions)
	for range 6 { // enough for their moves to keep every source busy
		w.add("").stalled = true
	}
	w.settle()
	w.hosts[4].down = true
	if w.settle(); w.loads()[4] != 0 {
		t.Errorf("after a loss: loads %v", w.loads())
	}
	sound := w.add("").report.Node.ID
	if w.settle(); w.loads()[sound] == 0 {
		t.Errorf("after a join: loads %v", w.loads())
	}
}

func TestAFullNodeIsMadeNoMemberUntilItHasRoom(t *testing.T) {
	w := newWorld(t, 5, 3, cluster.MaxPartitions)
	w.hosts[3].report.Full, w.hosts[0].down = true, true
	if w.settle(); w.m.Node(3).MemberID != 0 || w.m.Node(4).MemberID == 0 {
		t.Fatalf("beside a node with room, the members are %v", w.members())
	}
	w.hosts[1].down = true
	if w.settle(); w.m.Node(3).MemberID != 0 {
		t.Fatalf("with no other node, the members are %v", w.members())
	}
	w.hosts[3].report.Full = false
	if w.settle(); w.m.Node(3).MemberID == 0 {
		t.Errorf("once it has room, the members are %v", w.members())
	}
}
