package consensus

import (
	"errors"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

func TestAnEntryIsNotGivenUpTwice(t *testing.T) {
	m := &cluster.Map{Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0}}}}
	report := &cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 10}
	report.Stored.Add(0)
	health := map[cluster.NodeID]cluster.Health{0: {Report: report}}

	m.Losses = []cluster.Loss{{ID: 1, After: 11, Before: 100}}
	if at, err := lastCommonStop(m, health); at != 10 || err != nil {
		t.Errorf("before a later loss: %d, %v", at, err)
	}
	m.Losses = append(m.Losses, cluster.Loss{ID: 2, After: 10, Before: 200})
	if at, err := lastCommonStop(m, health); !errors.Is(err, ErrNoneLost) {
		t.Errorf("once it has been given up: %d, %v", at, err)
	}
}

func TestAPartitionsOnlyCopyCountsThoughItsNodeHasAnotherThatIsFurther(t *testing.T) {
	m := &cluster.Map{Partitions: []cluster.Partition{{Replicas: []cluster.NodeID{0}}, {Replicas: []cluster.NodeID{0, 1}}}}
	sent := heartbeat{report: cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 15}}
	sent.report.Stored.Add(0)
	sent.report.Stored.Add(1)
	sent.report.Stopped.Add(0)
	var uneven heartbeat
	if err := wire.Unmarshal(wire.Marshal(&sent), &uneven); err != nil {
		t.Fatal(err)
	}
	health := map[cluster.NodeID]cluster.Health{0: {Report: &uneven.report}}
	if at, err := lastCommonStop(m, health); !errors.Is(err, ErrUneven) {
		t.Errorf("while the further partition has no other replica: %d, %v", at, err)
	}
	other := &cluster.Report{Blocked: true, BlockedAt: 10, Furthest: 10}
	other.Stored.Add(1)
	health[1] = cluster.Health{Report: other}
	if at, err := lastCommonStop(m, health); at != 10 || err != nil {
		t.Errorf("once it has one at that entry: %d, %v", at, err)
	}
}
