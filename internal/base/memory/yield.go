package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"readgate/internal/base/wait"
)

// A Cache holds, outside Go's heap, what can be had again.
type Cache interface {
	ResidentBytes() int64
	// Limit sets the most that it may hold, within bounds of its own.
	Limit(bytes int64)
}

// maxGarbageBytes is the most by which room for garbage may take a process past its limit.
const maxGarbageBytes = 64 << 20

// Yield shares the heap's limit with a cache, until ctx ends. The cache gets what the heap does not need.
func Yield(ctx context.Context, cache Cache) {
	limit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(limit)
	for reserved := int64(0); wait.For(ctx, 100*time.Millisecond); {
		h := readHeap()
		reserved = reserve(reserved, h.liveBytes+h.stackBytes)
		cache.Limit(limit - reserved)
		debug.SetMemoryLimit(max(limit-cache.ResidentBytes(), limit/8, h.leastLimit()))
	}
}

type heap struct {
	liveBytes, stackBytes int64
	// overheadBytes is what counts toward the limit and cannot hold objects: stacks, metadata and fragments.
	overheadBytes int64
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	at := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heap{liveBytes: at(0), stackBytes: at(1), overheadBytes: at(2) - at(3) - at(4) - at(5)}
}

// leastLimit returns the lowest limit that leaves room for garbage. Under a lower one the collector
// runs without a break and frees next to nothing, and requests miss their deadlines.
func (h heap) leastLimit() int64 {
	return h.overheadBytes + h.liveBytes + min(h.liveBytes/2, maxGarbageBytes)
}

// reserve returns the memory to set aside for a live heap, given the last such amount.
//
// A small heap gets as much again for garbage. With less the collector runs ever more often, the node falls behind, and what
// is waiting takes more memory still. Most of a large heap is buffers and tables without pointers, which cost the collector
// little, so that gets half as much. The amount falls slowly, since a cache that shrinks loses busy shards too.
func reserve(lastBytes, liveBytes int64) int64 {
	const smallBytes = 256 << 20
	return max(liveBytes+(liveBytes+min(liveBytes, smallBytes))/2, lastBytes-lastBytes/256)
}
