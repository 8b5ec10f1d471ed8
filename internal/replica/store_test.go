package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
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

func TestPagesThatStayAreJoinedInFewFiles(t *testing.T) {
	const flushes = 120
	s := &script{newStoreOf(t, 1, Budgets{MemoryBytes: 16 << 20, DatabaseBytes: 128 << 10, SessionBytes: 1 << 30}), event.Header{MaxReads: 100}, nil}
	defer func() { s.must(s.Close()) }()
	for i := range flushes {
		s.next(event.KindRead, readgate.SessionID(fmt.Sprint(i)), readOf(strings.Repeat("a", 200), 1))
		s.save()
		s.flush()
	}
	if s.db.Metrics().BlobFiles.LiveCount == 0 {
		t.Fatal("the pages are in the tables")
	}
	s.must(s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	if files := s.db.Metrics().BlobFiles.LiveCount; files > 10 || len(s.view(readgate.SessionID("0"), false).Reads) != 1 {
		t.Errorf("there are %d files", files)
	}
}
