package httpapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// ticksPerTimeout is how finely deadlines are rounded: down, by under 1%.
const ticksPerTimeout = 128

// A clock gives the requests that arrive close together one deadline and one
// Date header, so that none of them pays for a timer or formats a time.
type clock struct {
	timeout time.Duration
	current atomic.Pointer[tick]
}

type tick struct {
	until  time.Time
	ctx    context.Context
	cancel context.CancelFunc // unused: the deadline frees the context
	date   []byte
}

func (c *clock) at(now time.Time) *tick {
	if t := c.current.Load(); t != nil && now.Before(t.until) {
		return t
	}
	t := c.newTick(now)
	c.current.Store(t) // of two that race, either will do
	return t
}

// before returns the tick of a request that arrived some time ago.
func (c *clock) before(ago time.Duration) *tick {
	if ago == 0 {
		return c.at(time.Now())
	}
	return c.newTick(time.Now().Add(-ago))
}

func (c *clock) newTick(now time.Time) *tick {
	t := &tick{until: now.Add(c.timeout / ticksPerTimeout), date: now.UTC().AppendFormat(nil, http.TimeFormat)}
	t.ctx, t.cancel = context.WithDeadline(context.Background(), now.Add(c.timeout))
	return t
}
