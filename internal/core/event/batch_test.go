package event

import (
	"bytes"
	"reflect"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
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

// FuzzBatch checks that what the reader yields makes a batch that reads the same.
func FuzzBatch(f *testing.F) {
	f.Add(sampleBatch())
	f.Add(sampleBatch()[:20])
	f.Add(bytes.Repeat([]byte{0xff}, 30))
	f.Fuzz(func(t *testing.T, batch []byte) {
		header, events, err := readAll(batch)
		if err != nil {
			return
		}
		rebuilt := wire.Marshal(&header)
		for i := range events {
			rebuilt = wire.Append(rebuilt, &events[i])
		}
		gotHeader, got, err := readAll(rebuilt)
		if err != nil || !reflect.DeepEqual(gotHeader, header) || !reflect.DeepEqual(got, events) {
			t.Fatalf("got %+v %+v, %v; want %+v %+v", gotHeader, got, err, header, events)
		}
	})
}

// BenchmarkRead encodes and decodes the event of a read, and its body.
func BenchmarkRead(b *testing.B) {
	read := Read{Receipt: Receipt{Subject: readgate.Subject{Name: "swarm/docs/123/456789.md"}, RequestID: 1 << 60}, Fetch: true}
	e := New(KindRead, readgate.SessionID("agent"), &read)
	e.Partition, e.Position, e.Version = 200, 1<<30, 1<<29
	encoded := wire.Marshal(&e)
	b.Run("encode", func(b *testing.B) {
		for buf := []byte(nil); b.Loop(); {
			c := wire.Writer(buf[:0])
			read.Fields(&c)
			e.Fields(&c)
			buf = c.Buffer()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			c := wire.Reader(encoded)
			e.Fields(&c)
			if err := wire.Unmarshal(e.Body, &read); err != nil {
				b.Fatal(err)
			}
		}
	})
}
