package httpapi

import (
	"bytes"
	"io"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/server/api"
)

// This file keeps rule 11: a commit arrives with its first byte. Every request is dated by the
// earliest time at which that byte may have come, which can be long before the node looks at it.
// It may have lain in the socket of a stalled process, behind other requests, or in a proxy.

// dateRequest notes the arrival of the request whose first bytes have just been taken.
func (c *conn) dateRequest() {
	switch {
	case c.followed: // it was sent before the last answer was complete, and perhaps with that request
		return
	case c.records != nil && !c.records.began.IsZero(): // a record may take several reads
		c.arrived = c.records.began
	case c.paced != nil:
		c.arrived = c.paced.Arrived()
	default:
		c.arrived = time.Now()
	}
}

const (
	heldHeader = "Proxy-Held"
	maxHeld    = 24 * time.Hour
)

// allowForProxy dates the request back by the time for which a proxy says that it has held it.
func (x *exchange) allowForProxy() *api.Problem {
	value := x.header.Peek(heldHeader)
	if len(value) == 0 {
		return nil
	}
	held, err := time.ParseDuration(string(value))
	if err != nil || held < 0 || held > maxHeld {
		return api.Problemf(api.BadRequest, "%s must be a length of time with its unit, such as 0.25s or 250ms: fix the proxy's configuration.", heldHeader)
	}
	// Proxies read their clocks only now and then, so a request that was not held at all may seem to have been.
	x.caller.Arrived = x.caller.Arrived.Add(-max(0, held-timing.MaxDatingError))
	return nil
}

// arrive fixes the request's arrival, because it is about to wait for something.
func (x *exchange) arrive() {
	if x.caller.Arrival == nil {
		x.caller.Arrival = x.server.cfg.Gateway.Arrive(x.caller.Arrived)
	}
	x.caller.Arrival.Hold(x.caller.Session)
}

// lookBehind notes whether another request has begun to arrive behind this one.
// If this one's body is still to be skipped, it has to be called again after that.
func (x *exchange) lookBehind() {
	if x.last || x.unread {
		return
	}
	x.returnInput()
	x.conn.lookForRequest()
}

// lookForRequest notes whether the next request has begun to arrive. It then keeps the connection's date.
func (c *conn) lookForRequest() {
	c.lookAhead()
	// Some clients send a blank line after a body.
	c.followed = len(bytes.TrimLeft(c.pending, "\r\n")) > 0 || len(c.pending) >= lookAheadBytes || c.records.midRecord()
}

// skipBody disposes of a body that was not wanted, and reports whether all of it came.
func (x *exchange) skipBody() bool {
	_, err := io.CopyN(io.Discard, x.conn, int64(x.length))
	x.unread = false
	return err == nil
}
