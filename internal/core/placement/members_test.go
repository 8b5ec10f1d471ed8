package placement_test

import (
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
)

// Node 1 has lost its place in the map, but Raft cannot do without its vote.
func TestASpareBecomesAMemberThoughAVoterHasLostItsPlace(t *testing.T) {
	spareIsChosen := func(voterKeepsItsPlace bool) bool {
		w := newWorld(t, 3, 3, 1)
		lost, spare := w.add(""), w.add("")
		w.settle()
		w.voters = []cluster.MemberID{w.m.Node(0).MemberID, w.m.Node(1).MemberID}
		w.m.Node(1).Leaving = true
		if !voterKeepsItsPlace {
			w.m.Node(1).MemberID, w.m.Node(lost.report.Node.ID).MemberID = 0, lost.report.Offer
		}
		lost.silent, w.hosts[2].silent = 2*placement.DefaultGoneAfter, 2*placement.DefaultGoneAfter
		for range 10 {
			if next := placement.Next(w.m, w.health(), w.voters, placement.Policy{}); next != nil {
				w.m = next
			}
		}
		return w.m.Node(spare.report.Node.ID).MemberID != 0
	}
	if !spareIsChosen(true) {
		t.Error("the spare is not chosen in any case")
	}
	if !spareIsChosen(false) {
		t.Error("the spare is never made a member")
	}
}
