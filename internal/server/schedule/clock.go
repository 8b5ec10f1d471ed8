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
	recent  [momentsPerTimeout]atomic.Pointer[Moment]
}

// A Moment is what the requests that arrive close together share.
type Moment struct {
	Deadline context.Context
	Date     []byte

	from, until time.Time
	cancel      context.CancelFunc // unused: the deadline frees the context
}

// At returns the moment of a request that arrived at some time.
func (c *Clock) At(arrived time.Time) *Moment {
	slot := &c.recent[uint64(arrived.UnixNano())/uint64(c.Timeout/momentsPerTimeout+1)%momentsPerTimeout]
	if t := slot.Load(); t != nil && !arrived.Before(t.from) && arrived.Before(t.until) {
		return t
	}
	t := c.newMoment(arrived)
	slot.Store(t) // of two that race, either will do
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
	t := &Moment{from: now, until: now.Add(c.Timeout / momentsPerTimeout), Date: now.UTC().AppendFormat(nil, http.TimeFormat)}
	t.Deadline, t.cancel = context.WithDeadline(context.Background(), now.Add(c.Timeout))
	return t
}
