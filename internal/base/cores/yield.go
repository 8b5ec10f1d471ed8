package cores

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

const (
	// Cores are scarce while less than this share of them is idle.
	scarceBelow = 0.25
	// Work that yields then rests for restFactor times as long as it has taken, and maxRest at most.
	restFactor, maxRest = 3, 100 * time.Millisecond
)

var (
	scarce   atomic.Bool
	yielding sync.Mutex
)

// Yield begins work that requests should go before, and returns the function that ends it. While cores are scarce,
// all such work takes turns on a quarter of one. So it is slowed, but never stopped. That needs Govern to be running.
func Yield(ctx context.Context) (done func()) {
	if !scarce.Load() {
		return func() {}
	}
	yielding.Lock()
	began := time.Now()
	return func() {
		defer yielding.Unlock()
		wait.For(ctx, min(restFactor*time.Since(began), maxRest))
	}
}

var longWork atomic.Int32

// BeginLongWork is for work that keeps to half of the cores in use, and so never shows Govern that it could use more.
// While the host has cores to spare, there are then two for each such piece of work.
func BeginLongWork() (end func()) {
	longWork.Add(1)
	return func() { longWork.Add(-1) }
}

func forLongWork() int {
	if scarce.Load() {
		return 0
	}
	return 2 * int(longWork.Load())
}
