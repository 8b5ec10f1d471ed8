package cluster

import (
	"reflect"
	"testing"
)

func TestARosterOnlyGrowsAndDropsTheTenuresOfRemovedNodes(t *testing.T) {
	one := Roster{Grants: []Grant{{0, 5}, {1, 5}, {2, 5}}, Replaced: []HostID{7}, Epoch: 3, Seats: []Seat{{0, 7, "a"}}}
	two := Roster{Grants: []Grant{{0, 4}, {1, 6}}, Losses: []LossID{3}, Replaced: []HostID{9, 7}, Removed: []NodeID{2}, Formed: true, Epoch: 4, Seats: []Seat{{0, 8, "b"}}}
	merged, news := one.Merged(two)
	if want := (Roster{[]Grant{{0, 5}, {1, 6}}, []LossID{3}, []HostID{7, 9}, []NodeID{2}, true, 4, two.Seats}); !news || !reflect.DeepEqual(merged, want) {
		t.Fatalf("got %+v, and news: %t", merged, news)
	}
	if one.Granted(1) != 5 || one.Granted(2) != 5 {
		t.Errorf("a roster that may be shared has become %+v", one)
	}
	for _, part := range []Roster{one, two, {}} {
		if again, news := merged.Merged(part); news || !reflect.DeepEqual(again, merged) {
			t.Errorf("with %+v again it has become %+v", part, again)
		}
	}
}

func TestAVoterKeepsItsSeatThoughTheMapHasTakenItsMemberID(t *testing.T) {
	m := &Map{Epoch: 1, Formed: true, Nodes: []Node{{ID: 0, Host: 7, Address: "a", MemberID: 1}, {ID: 1, Address: "b"}, {ID: 2, Address: "c"}}}
	r := m.Roster(func(id NodeID) bool { return id < 2 })
	for seat, want := range map[Seat]bool{
		{0, 7, "a"}: false, {0, 0, "a"}: false, {0, 8, "a"}: true, {0, 7, "b"}: true,
		{1, 9, "b"}: false, {1, 9, "d"}: true, {2, 9, "d"}: false,
	} {
		if r.Stranger(seat.Node, seat.Host, seat.Address) != want {
			t.Errorf("%+v is a stranger: %t", seat, !want)
		}
	}
}
