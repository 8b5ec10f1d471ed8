// Package wait has the sleep that a context can cut short, and the notice that comes before any wait.
package wait

import (
	"context"
	"time"
)

// For waits for d. It reports false if ctx ended first.
func For(ctx context.Context, d time.Duration) bool {
	Before(ctx)
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
