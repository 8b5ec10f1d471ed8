package placement_test

import (
	"slices"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/verify/knownbug"
)

// Node 0 is gone with the last copy of an old version. Node 1 is behind in the log, so it knows of nothing that it lacks.
func TestALaggingReplicaDoesNotEndCustody(t *testing.T) {
	const holder, emptied, newcomer = 0, 2, 3
	keepsCustody := func(report func(emptied, newcomer *cluster.Report)) bool {
		w := newWorld(t, 3, 3, 1)
		w.settle()
		w.hosts[holder].down = true
		w.settle()
		w.add("").stalled = true
		w.settle()
		w.hosts[newcomer].stalled = false
		w.follow(w.hosts[newcomer])
		report(&w.hosts[emptied].report, &w.hosts[newcomer].report)
		next := placement.Next(w.m, w.health(), w.voters, placement.Policy{})
		if next == nil || next.Partitions[0].Holds(holder) {
			t.Fatal("the move did not end")
		}
		return slices.Contains(next.Custodians(0), holder)
	}
	lackOldVersions := func(r *cluster.Report) { r.Current, r.Whole = r.Whole, cluster.PartitionSet{} }

	if keepsCustody(func(_, _ *cluster.Report) {}) {
		t.Error("there is a custodian though no replica lacks anything")
	}
	for name, report := range map[string]func(e, n *cluster.Report){
		"a replica":                          func(e, _ *cluster.Report) { e.Shelved.Add(0) },
		"the newcomer":                       func(_, n *cluster.Report) { n.Shelved.Add(0) },
		"a replica, and the move ends early": func(e, n *cluster.Report) { e.Shelved.Add(0); lackOldVersions(n) },
	} {
		if !keepsCustody(report) {
			t.Error("the last holder will erase an old version that was shelved by", name)
		}
	}
	// A restart forgets what was shelved, until the sources have denied it again.
	kept := keepsCustody(func(e, n *cluster.Report) { lackOldVersions(e); lackOldVersions(n) })
	knownbug.Open(t, "lagging-replica-ends-custody", kept, "the last holder is released on the lagging replica's word alone")
}
