package rpc

import (
	"context"
	"sync/atomic"
)

// maxIdleServers is about how many calls one packet brings.
const maxIdleServers = 4

// servers are the goroutines that run handlers. A few stay for the next calls, since a new one would have to grow its stack.
type servers struct {
	next chan func()
	idle atomic.Int32
}

// run calls a function on another goroutine. That is gone soon after both the call and ctx have ended.
func (s *servers) run(ctx context.Context, f func()) {
	select {
	case s.next <- f:
	default:
		go s.serve(ctx, f)
	}
}

func (s *servers) serve(ctx context.Context, f func()) {
	for f != nil {
		f()
		if f = nil; s.idle.Add(1) <= maxIdleServers {
			select {
			case f = <-s.next:
			case <-ctx.Done():
			}
		}
		s.idle.Add(-1)
	}
}
