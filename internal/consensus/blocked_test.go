package consensus

import (
	"errors"
	"testing"

	"readgate/internal/core/cluster"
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
