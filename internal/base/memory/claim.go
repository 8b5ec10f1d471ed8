package memory

import (
	"context"
	"runtime/debug"
	"time"

	"readgate/internal/base/wait"
)

// A Heap is the range of addresses that the process's objects will come to fill, lowest first.
// The zero Heap stands for one that is not known.
type Heap struct {
	start uintptr
	bytes int64
}

const (
	// claimStepBytes keeps each call short, as it holds up changes to the address space.
	claimStepBytes = 2 << 20
	// heapPerDataByte allows for the cache and for garbage.
	heapPerDataByte = 2
)

// Claim has the system back as much of the heap as it will take to serve the cluster's
// data, until ctx ends.
//
// The first touch of a page can be dear: on a virtual machine, 2 to 3 s of CPU a gigabyte.
// Left to requests, that comes just when cold caches take all the rest, and under locks.
func (h Heap) Claim(ctx context.Context, dataBytes func() int64) {
	most := min(h.bytes, debug.SetMemoryLimit(-1)) - claimStepBytes
	for claimed := int64(0); claimed < most; {
		for want := min(most, heapPerDataByte*dataBytes()); claimed < want; claimed += claimStepBytes {
			if ctx.Err() != nil || !populate(h.start+uintptr(claimed), claimStepBytes) {
				return
			}
		}
		if !wait.For(ctx, time.Second) {
			return
		}
	}
}
