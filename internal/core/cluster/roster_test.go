package cluster

import (
	"reflect"
	"testing"
)

func TestARosterOnlyGrowsAndDropsTheTenuresOfRemovedNodes(t *testing.T) {
	one := Roster{Grants: []Grant{{0, 5}, {1, 5}, {2, 5}}, Replaced: []HostID{7}}
	two := Roster{Grants: []Grant{{0, 4}, {1, 6}}, Replaced: []HostID{9, 7}, Removed: []NodeID{2}, Formed: true}
	merged, news := one.Merged(two)
	if want := (Roster{[]Grant{{0, 5}, {1, 6}}, []HostID{7, 9}, []NodeID{2}, true}); !news || !reflect.DeepEqual(merged, want) {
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
