// Package watermark is a number that only rises, and that goroutines can wait on.
package watermark

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A Mark starts at 0. Its zero value is ready to use.
type Mark struct {
	value atomic.Uint64

	mu    sync.Mutex
	risen chan struct{} // made by the first waiter, closed at the next rise
}

// Get returns the mark.
func (m *Mark) Get() uint64 { return m.value.Load() }

// Raise lifts the mark to v, unless it is higher.
func (m *Mark) Raise(v uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if v <= m.value.Load() {
		return
	}
	m.value.Store(v)
	if m.risen != nil {
		close(m.risen)
		m.risen = nil
	}
}

// Await waits until the mark is v or higher, the timeout runs out or ctx ends, and
// returns the mark.
func (m *Mark) Await(ctx context.Context, v uint64, timeout time.Duration) uint64 {
	if now := m.Get(); now >= v {
		return now
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		m.mu.Lock()
		if m.risen == nil {
			m.risen = make(chan struct{})
		}
		now, risen := m.Get(), m.risen
		m.mu.Unlock()
		if now >= v {
			return now
		}
		select {
		case <-risen:
		case <-timer.C:
			return m.Get()
		case <-ctx.Done():
			return m.Get()
		}
	}
}
