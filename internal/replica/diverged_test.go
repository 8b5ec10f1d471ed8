package replica

import (
	"maps"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/storage/pebbledb"
)

func TestAReplicaPastAGiveUpStaysOnDiskButOutOfService(t *testing.T) {
	s := &script{newStoreOf(t, 1, Budgets{MemoryBytes: 16 << 20, DatabaseBytes: 4 << 20, SessionBytes: 1 << 30}), event.Header{MaxReads: 100}, nil}
	defer func() { s.must(s.Close()) }()
	values := func() map[string]int {
		all := map[string]int{}
		for _, boundsOf := range allBounds {
			lower, upper := boundsOf(0)
			s.must(pebbledb.Scan(s.db, lower, upper, func(_, value []byte) bool {
				all[string(value)]++
				return true
			}))
		}
		return all
	}
	s.next(event.KindRead, readgate.SessionID("ann"), readOf("kept", 1))
	s.next(event.KindRead, readgate.SessionID("bob"), readOf("lost", 1))
	s.checkpoint(s.replica())
	before := values()

	s.dropGivenUp(s.replica(), &cluster.Map{Losses: []cluster.Loss{{ID: 1, After: 1, Before: 100, GivenUp: true}}})
	s.must(s.Close())
	s.open()
	if s.replica() != nil {
		t.Error("it is in service again")
	}
	if after := values(); len(after) == 0 || !maps.Equal(after, before) {
		t.Errorf("its %d values have become %d", len(before), len(after))
	}
}
