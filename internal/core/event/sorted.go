package event

import (
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A Sorted is a batch whose events are grouped by partition, so that picking out
// some partitions costs only their own bytes.
type Sorted struct {
	header []byte
	events []byte
	// Partition p has events[starts[p]:starts[p+1]].
	starts [cluster.MaxPartitions + 1]int
}

// Sort groups a batch's events. Those of one partition keep their order.
func Sort(batch []byte) (*Sorted, error) {
	r := Open(batch)
	r.Header.Map = nil
	return r.sort(wire.Marshal(&r.Header))
}

// SortEvents is Sort for events that follow no header. Select then returns none either.
func SortEvents(events []byte) (*Sorted, error) {
	return (&Reader{codec: wire.Reader(events)}).sort(nil)
}

func (r *Reader) sort(header []byte) (*Sorted, error) {
	type span struct{ partition, bytes uint32 }
	s, events := &Sorted{header: header}, r.codec.Buffer()
	const usualEventBytes = 64
	spans := make([]span, 0, len(events)/usualEventBytes)
	for left := len(events); r.Next(); left = len(r.codec.Buffer()) {
		partition, bytes := uint(r.Event.Partition)%cluster.MaxPartitions, left-len(r.codec.Buffer())
		spans = append(spans, span{uint32(partition), uint32(bytes)})
		s.starts[partition+1] += bytes
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	for p := range cluster.MaxPartitions {
		s.starts[p+1] += s.starts[p]
	}
	s.events = make([]byte, len(events))
	next := s.starts
	for _, e := range spans {
		next[e.partition] += copy(s.events[next[e.partition]:], events[:e.bytes])
		events = events[e.bytes:]
	}
	return s, nil
}

// Select returns a batch with the events of some partitions, and no map.
func (s *Sorted) Select(keep *cluster.PartitionSet) []byte {
	bytes := len(s.header)
	for p := range cluster.MaxPartitions {
		if keep.Has(p) {
			bytes += s.starts[p+1] - s.starts[p]
		}
	}
	batch := append(make([]byte, 0, bytes), s.header...)
	for p := range cluster.MaxPartitions {
		if keep.Has(p) {
			batch = append(batch, s.events[s.starts[p]:s.starts[p+1]]...)
		}
	}
	return batch
}
