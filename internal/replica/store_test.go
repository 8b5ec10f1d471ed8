package replica

import (
	"slices"
	"testing"

	"readgate/internal/core/cluster"
)

func TestNoTableReachesFromOneSpanOfPartitionsIntoAnother(t *testing.T) {
	s := newStoreOf(t, cluster.MaxPartitions, Budgets{MemoryBytes: 1 << 20, DatabaseBytes: 4 << 20})
	defer func() { s.must(s.Close()) }()
	for _, r := range s.replicas() {
		s.checkpoint(r)
	}
	s.flush()
	check := func(wantEach int) {
		t.Helper()
		levels, err := s.db.SSTables()
		s.must(err)
		tables := slices.Concat(levels...)
		for _, table := range tables {
			if first, last := table.Smallest.UserKey[0], table.Largest.UserKey[0]; first/partitionsPerSpan != last/partitionsPerSpan {
				t.Errorf("a table has partitions %d to %d", first, last)
			}
		}
		if want := wantEach * cluster.MaxPartitions / partitionsPerSpan; len(tables) != want {
			t.Errorf("there are %d tables, not %d", len(tables), want)
		}
	}
	check(2)
	s.must(s.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, false))
	check(1)
}
