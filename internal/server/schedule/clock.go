package schedule

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// momentsPerTimeout is how finely deadlines are rounded: down, by under 1%.
const momentsPerTimeout = 128

// A Clock gives the requests that arrive close together one deadline and one
// Date header, so that none of them pays for a timer or formats a time.
type Clock struct {
	Timeout time.Duration
	current atomic.Pointer[Moment]
}

// A Moment is what the requests that arrive close together share.
type Moment struct {
	Deadline context.Context
	Date     []byte

	until  time.Time
	cancel context.CancelFunc // unused: the deadline frees the context
}

// At returns the moment of a request that has just arrived.
func (c *Clock) At(now time.Time) *Moment {
	if t := c.current.Load(); t != nil && now.Before(t.until) {
		return t
	}
	t := c.newMoment(now)
	c.current.Store(t) // of two that race, either will do
	return t
}

// Before returns the moment of a request that arrived some time ago.
func (c *Clock) Before(ago time.Duration) *Moment {
	if ago == 0 {
		return c.At(time.Now())
	}
	return c.newMoment(time.Now().Add(-ago))
}

func (c *Clock) newMoment(now time.Time) *Moment {
	t := &Moment{until: now.Add(c.Timeout / momentsPerTimeout), Date: now.UTC().AppendFormat(nil, http.TimeFormat)}
	t.Deadline, t.cancel = context.WithDeadline(context.Background(), now.Add(c.Timeout))
	return t
}
