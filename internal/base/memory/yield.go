package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"readgate/internal/base/wait"
)

// A Cache holds what can be had again.
type Cache interface {
	Bytes() int64
	// Limit sets the most that it may hold, within bounds of its own.
	Limit(bytes int64)
}

// livePercent is how much of the heap's limit may be live. With less room for
// garbage the collector runs ever more often, the node falls behind, and what is
// waiting takes more memory still.
const livePercent = 70

// Yield has a cache give way to whatever else needs memory, until ctx ends.
func Yield(ctx context.Context, cache Cache) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	for cycles := uint64(0); wait.For(ctx, 100*time.Millisecond); {
		if metrics.Read(samples); samples[0].Value.Uint64() != cycles {
			cycles = samples[0].Value.Uint64()
			cache.Limit(roomFor(cache.Bytes(), int64(samples[1].Value.Uint64()), debug.SetMemoryLimit(-1)))
		}
	}
}

// roomFor returns what a cache may hold, given what it holds of a live heap.
func roomFor(cachedBytes, liveBytes, limitBytes int64) int64 {
	return limitBytes/100*livePercent - max(0, liveBytes-cachedBytes)
}
