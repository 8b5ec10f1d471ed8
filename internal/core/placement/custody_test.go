package placement_test

import (
	"slices"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
)

// Node 0 is gone with the last copy of an old version, and node 3 takes its place.
func TestCustodyEndsOnlyOnceEveryReplicaIsWholeAfterTheMove(t *testing.T) {
	const holder, lagging, emptied, newcomer = 0, 1, 2, 3
	lackOldVersions := func(r *cluster.Report) { r.Current, r.Whole = r.Whole, cluster.PartitionSet{} }
	lackRoom := func(r *cluster.Report) { r.Full, r.Whole = true, cluster.PartitionSet{} }
	for name, c := range map[string]struct {
		spoil func(*cluster.Report)
		of    []cluster.NodeID
		kept  bool
	}{
		"all are whole":                       {nil, nil, false},
		"only a lagging replica is whole":     {lackOldVersions, []cluster.NodeID{emptied, newcomer}, true},
		"one lacks old versions":              {lackOldVersions, []cluster.NodeID{emptied}, true},
		"one has not heard of the move's end": {func(r *cluster.Report) { r.Epoch-- }, []cluster.NodeID{lagging}, true},
		"the newcomer lacks old versions":     {lackOldVersions, []cluster.NodeID{newcomer}, true},
		"two have no room to become whole":    {lackRoom, []cluster.NodeID{lagging, emptied}, false},
		"none has room":                       {lackRoom, []cluster.NodeID{lagging, emptied, newcomer}, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3, 1)
			w.settle()
			w.hosts[holder].down = true
			w.settle()
			w.add("")
			for w.m.Partitions[0].Holds(holder) {
				w.tick()
			}
			if !slices.Contains(w.m.Custodians(0), holder) {
				t.Fatal("the move has left no custodian")
			}
			for _, h := range w.hosts {
				w.follow(h)
			}
			for _, id := range c.of {
				c.spoil(&w.hosts[id].report)
			}
			next := placement.Next(w.m, w.health(), w.voters, placement.Policy{})
			if kept := next == nil || slices.Contains(next.Custodians(0), holder); kept != c.kept {
				t.Errorf("custody is kept: %v", kept)
			}
		})
	}
}
