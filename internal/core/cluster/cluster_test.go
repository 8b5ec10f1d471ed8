package cluster

import (
	"bytes"
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/wire"
)

// moving returns a map whose one partition is moving from node 0 to node 3. Node n is in incarnation 10+n.
func moving() *Map {
	return &Map{
		Epoch: 2, Formed: true, Removed: []NodeID{7},
		Nodes:      []Node{{ID: 0, Incarnation: 10}, {ID: 1, Incarnation: 11}, {ID: 2, Incarnation: 12}, {ID: 3, Incarnation: 13}},
		Partitions: []Partition{{Replicas: []NodeID{0, 1, 2}, Incoming: 3, Outgoing: 0}},
	}
}

func TestQuorumIsAMajorityBeforeAndAfterAMove(t *testing.T) {
	for name, c := range map[string]struct {
		incarnations []uint64
		want         bool
	}{
		"the two that stay":      {[]uint64{11, 12}, true},
		"one of each":            {[]uint64{10, 11, 13}, true},
		"a majority only before": {[]uint64{10, 11}, false},
		"a majority only after":  {[]uint64{11, 13}, false},
		"one node twice":         {[]uint64{11, 11}, false},
		"an earlier life":        {[]uint64{11, 2}, false},
	} {
		if got := moving().Quorum(0, c.incarnations); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestPublishedMapIsNeverChanged(t *testing.T) {
	m := moving()
	clone := m.Clone()
	clone.Nodes[0].Incarnation, clone.Partitions[0].Replicas[0], clone.Removed[0] = 99, 9, 9
	m.Partitions[0].Next()[0], m.Partitions[0].Holders()[0] = 9, 9
	if !bytes.Equal(wire.Marshal(m), wire.Marshal(moving())) {
		t.Fatalf("%+v", m)
	}
}

func TestMemberIDNamesItsNodeAndIsNeverZero(t *testing.T) {
	for _, node := range []NodeID{0, 1, MaxNodeID} {
		for _, random := range []uint64{0, math.MaxUint64} {
			if memberID := NewMemberID(node, random); memberID == 0 || memberID.Node() != node {
				t.Errorf("node %d got member ID %x", node, memberID)
			}
		}
	}
}

func TestDirectoryIgnoresOldNews(t *testing.T) {
	d := NewDirectory(time.Now)
	d.Learn(Stamp{5, 50}, moving())
	d.Follow(Leader{Node: 1, Term: 3})
	changed := d.Changed()
	d.Learn(Stamp{4, 40}, &Map{Epoch: 1})
	d.Follow(Leader{Node: 2, Term: 2})
	if leader, _ := d.Leader(); d.Stamp() != (Stamp{5, 50}) || d.Map().Epoch != 2 || leader.Node != 1 || d.Changed() != changed {
		t.Fatal(d.Stamp(), d.Map(), leader)
	}
}

func TestServingWaitsForAFormedMapAndALiveLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, leader := NewDirectory(time.Now), Leader{Node: 1, Term: 1}
		servesAfter := func(news func()) bool {
			ctx, cancel := context.WithTimeout(t.Context(), timing.LeaderSilence/4)
			defer cancel()
			time.AfterFunc(timing.LeaderSilence/8, news)
			_, err := d.Serving(ctx)
			return err == nil
		}
		if servesAfter(func() { d.Follow(leader); d.Learn(Stamp{}, &Map{Epoch: 1}) }) {
			t.Error("it serves before the cluster has formed")
		}
		if !servesAfter(func() { d.Learn(Stamp{}, moving()) }) {
			t.Error("it does not serve once the cluster has")
		}
		if time.Sleep(timing.LeaderSilence); servesAfter(func() {}) {
			t.Error("it serves under a silent leader")
		}
		if !servesAfter(func() { d.Follow(leader) }) {
			t.Error("it does not serve when the same leader is heard again")
		}
	})
}
