package event_test

import (
	"reflect"
	"slices"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// batchOf returns a batch with one event for each of the partitions given.
func batchOf(partitions ...int) []byte {
	batch := wire.Marshal(&event.Header{Barrier: 7, Map: []byte("a map")})
	for i, p := range partitions {
		batch = wire.Append(batch, &event.Event{Partition: p, Kind: event.KindRead, Position: readgate.Position(i), Body: make([]byte, 1+i%80)})
	}
	return batch
}

func eventsOf(batch []byte, keep *cluster.PartitionSet) (events []event.Event, err error) {
	r := event.Open(batch)
	for r.Next() {
		if keep == nil || keep.Has(partitionOf(r.Event)) {
			events = append(events, r.Event)
		}
	}
	return events, r.Err()
}

func partitionOf(e event.Event) int { return int(uint(e.Partition) % cluster.MaxPartitions) }

func FuzzSelect(f *testing.F) {
	f.Add(batchOf(), []byte{1})
	f.Add(batchOf(3, 255, 0, 3, 9, 0, 255), []byte{0, 3, 255})
	f.Add(batchOf(1, 2)[:30], []byte{1})
	f.Fuzz(func(t *testing.T, batch, partitions []byte) {
		var keep cluster.PartitionSet
		for _, p := range partitions {
			keep.Add(int(p))
		}
		want, wantErr := eventsOf(batch, &keep)
		sorted, err := event.Sort(batch)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("Sort failed with %v, and reading with %v", err, wantErr)
		}
		if err != nil {
			return
		}
		slices.SortStableFunc(want, func(a, b event.Event) int { return partitionOf(a) - partitionOf(b) })
		selected := sorted.Select(&keep)
		if got, err := eventsOf(selected, nil); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
		if got, want := event.Open(selected).Header, event.Open(batch).Header; got.Barrier != want.Barrier || len(got.Map) > 0 {
			t.Errorf("the header is %v, and was %v", got, want)
		}
	})
}
