package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
)

// A fullCache has no more to give, and ends Yield at its second look.
type fullCache struct {
	looks     int
	heapLimit int64 // as the first look left it
	stop      func()
}

func (*fullCache) ResidentBytes() int64 { return 1 << 20 }

func (c *fullCache) Limit(int64) {
	if c.looks++; c.looks == 2 {
		c.heapLimit = debug.SetMemoryLimit(-1)
		c.stop()
	}
}

func TestAHeapThatFillsItsLimitKeepsRoomForGarbage(t *testing.T) {
	const liveBytes = 32 << 20
	live := make([]byte, liveBytes)
	runtime.GC()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(liveBytes))
	ctx, stop := context.WithCancel(t.Context())
	cache := &fullCache{stop: stop}
	Yield(ctx, cache)
	if cache.heapLimit < liveBytes*3/2 {
		t.Errorf("with %d live bytes the limit is %d", liveBytes, cache.heapLimit)
	}
	runtime.KeepAlive(live)
}

func TestRoomForGarbageTakesALargeHeapOnlyALittlePastItsLimit(t *testing.T) {
	h := heap{liveBytes: 5 << 30, overheadBytes: 1 << 20}
	if got, want := h.leastLimit(), h.liveBytes+h.overheadBytes+maxGarbageBytes; got != want {
		t.Errorf("the least limit is %d, want %d", got, want)
	}
}
