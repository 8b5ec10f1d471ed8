package event

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"readgate/internal/cluster"
	"readgate/internal/wire"
)

func sampleBatch() []byte {
	return wire.Marshal(
		&Header{Stamp: cluster.Stamp{Position: 9, Time: 5}, Barrier: 6, Map: []byte("map")},
		&Event{Partition: 1, Kind: KindRead, Position: 7, Version: 3, Body: []byte("a")},
		&Event{Partition: 2, Kind: KindRevision, Position: 8, Body: []byte("b")},
		&Event{Partition: 1, Kind: KindDecision, Position: 9, Body: []byte("c")},
	)
}

func readAll(batch []byte) (header Header, events []Event, err error) {
	r := Open(batch)
	for r.Next() {
		events = append(events, r.Event)
	}
	return r.Header, events, r.Err()
}

func TestTruncatedBatchIsAnError(t *testing.T) {
	batch := sampleBatch()
	if _, events, err := readAll(batch); err != nil || len(events) != 3 {
		t.Fatalf("the whole batch: %v, %v", events, err)
	}
	if _, events, err := readAll(batch[:len(batch)-1]); err == nil || len(events) != 2 {
		t.Fatalf("a byte less: %v, %v", events, err)
	}
}

// FuzzBatch checks that Filter agrees with the reader on any input.
func FuzzBatch(f *testing.F) {
	f.Add(sampleBatch(), uint8(1))
	f.Add(sampleBatch()[:20], uint8(2))
	f.Add(bytes.Repeat([]byte{0xff}, 30), uint8(0))
	f.Fuzz(func(t *testing.T, batch []byte, partition uint8) {
		var keep cluster.PartitionSet
		keep.Add(int(partition))
		header, events, err := readAll(batch)
		filtered, filterErr := Filter(batch, &keep)
		if (err == nil) != (filterErr == nil) {
			t.Fatalf("the reader says %v, and Filter %v", err, filterErr)
		}
		if err != nil {
			return
		}
		want := slices.DeleteFunc(events, func(e Event) bool { return e.Partition != int(partition) })
		gotHeader, got, err := readAll(filtered)
		header.Map = []byte{}
		if err != nil || !reflect.DeepEqual(gotHeader, header) || len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v %+v, %v; want %+v %+v", gotHeader, got, err, header, want)
		}
	})
}
