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

// Yield shares the heap's limit with a cache, until ctx ends. The cache gets what the heap does not need.
func Yield(ctx context.Context, cache Cache) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	limit := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(limit)
	for reserved := int64(0); wait.For(ctx, 100*time.Millisecond); {
		metrics.Read(samples)
		reserved = reserve(reserved, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()))
		cache.Limit(limit - reserved)
		debug.SetMemoryLimit(max(limit-cache.ResidentBytes(), limit/8))
	}
}

// reserve returns the memory to set aside for a live heap, given the last such amount.
//
// Half is for garbage. With less the collector runs ever more often, the node falls behind, and what
// is waiting takes more memory still. It falls slowly, since a cache that shrinks loses busy shards too.
func reserve(lastBytes, liveBytes int64) int64 { return max(2*liveBytes, lastBytes-lastBytes/256) }
