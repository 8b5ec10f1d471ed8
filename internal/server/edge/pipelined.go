package edge

import (
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/arrival"
	"readgate/internal/server/http1"
)

// A first copy may be pipelined behind a slow request, and the node never begins it if the client hangs up
// meanwhile. So the node enters such followers in the table of arrivals as soon as it has their bytes.

// fileFollowers enters the requests behind x, as far as the node has taken them from the socket. It uses up no input, and does not wait.
func fileFollowers(x *Exchange) {
	for header, body := range x.Req.Followers {
		x.conn.fileFollower(header, body)
	}
}

// lookForFollowers is fileFollowers, and reports whether there may be any. It looks into the socket only after a stall.
func lookForFollowers(x *Exchange) bool {
	if !x.needsSession() || x.Req.Last() {
		return false
	}
	stalled := x.server.arrivals.JustStalled(x.conn.Began())
	if stalled && !x.Req.Unread() {
		x.conn.LookAhead()
	}
	fileFollowers(x)
	if x.Req.Unread() { // its body is in the way
		return stalled
	}
	return x.Req.Buffered() > 0
}

// leavesFirstCopies reports whether a client that hung up in a stall may have left first
// copies in the socket, behind x. Those requests will do nothing, but have to be parsed.
func leavesFirstCopies(x *Exchange) bool {
	return x.Answer.Broken() && x.conn.hidden != nil && !x.Req.Unread() && x.conn.HasLeft() && x.server.arrivals.JustStalled(time.Now())
}

// fileFollower enters a pipelined request, given its head and what has come of its body. It has the date of the request ahead.
func (c *conn) fileFollower(header *http1.Header, body []byte) {
	var t Target
	route := c.match(header, &t)
	kind := route.Kind
	if !kind.mayCommit() {
		return
	}
	var keys []string
	if kind == KindCalls {
		keys = route.Front.(Calls).Keys(body)
	}
	if key, _ := t.idempotencyKey(header); key != "" {
		keys = append(keys, key)
	}
	s := c.server
	s.arrivals.Add(arrival.Entry{
		Span: s.cfg.Gateway.SpanSince(c.Arrived()), Sender: s.sender(c.headOf(header, &t, kind)), Path: xxh3.HashString(t.Path),
	}, keys...)
}

// markBusy comes before a request waits for long. A first copy that is pipelined behind it may then lie unread, and a roll call must look for that.
func (c *conn) markBusy(x *Exchange) {
	if c.busy != nil || x.Caller.Source.Sender == 0 {
		return
	}
	taken := c.HasUnsearched()
	c.busy = &arrival.Busy{
		Sender: x.Caller.Source.Sender, Span: c.server.cfg.Gateway.SpanSince(x.Caller.Arrived),
		HasInput: func() bool { return taken || c.HasInput() },
	}
	c.server.arrivals.AddBusy(c.busy)
}

// unmarkBusy comes once the connection has been read on, or has ended.
func (c *conn) unmarkBusy() {
	if c.busy != nil {
		c.server.arrivals.RemoveBusy(c.busy)
		c.busy = nil
	}
}
