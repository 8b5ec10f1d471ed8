package history

import (
	"sync/atomic"
	"time"
)

// A Clock stamps ops. It reads the wall clock once and then follows the
// monotonic one, so that a step of the wall clock cannot reorder a history. It
// is safe for concurrent use, and its copies are the same clock.
type Clock struct {
	origin    time.Time
	lastNanos *atomic.Int64
}

// NewClock returns a clock. All ops of one file should share one.
func NewClock() Clock { return Clock{origin: time.Now(), lastNanos: new(atomic.Int64)} }

// Nanos returns the time since the Unix epoch. Each call returns more than the
// last, even while simulated time stands still: equal stamps prove no order,
// and would make a session's requests look concurrent.
func (c Clock) Nanos() int64 {
	for {
		last := c.lastNanos.Load()
		now := max(last+1, c.origin.UnixNano()+int64(time.Since(c.origin)))
		if c.lastNanos.CompareAndSwap(last, now) {
			return now
		}
	}
}
