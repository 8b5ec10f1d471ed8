package replica

import (
	"context"
	"time"
)

// A bell wakes one background worker, which would otherwise have to poll. A ring is not lost if the worker is busy.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// await waits for a ring. It reports false if ctx ended.
func (b bell) await(ctx context.Context) bool { return b.awaitOr(ctx, nil) }

// awaitFor is await, but gives up after a while.
func (b bell) awaitFor(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	return b.awaitOr(ctx, timer.C)
}

func (b bell) awaitOr(ctx context.Context, timeout <-chan time.Time) bool {
	select {
	case <-b:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// bells has one for each worker.
type bells struct {
	follow, keep, collect, warm, place, losses, sweep, meter, reclaim bell
	repair                                                            [stages]bell
}

func newBells() bells {
	return bells{newBell(), newBell(), newBell(), newBell(), newBell(), newBell(), newBell(), newBell(), newBell(), [stages]bell{newBell(), newBell()}}
}
