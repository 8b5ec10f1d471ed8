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

// Scarce reports whether little of the process's cores has lately been idle. It is false unless Govern is running.
func Scarce() bool { return scarce.Load() }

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
