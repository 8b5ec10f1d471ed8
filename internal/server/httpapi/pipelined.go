package httpapi

import (
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/arrival"
	"readgate/internal/server/http1"
	"readgate/internal/server/mcpapi"
)

// A first copy may be pipelined behind a slow request, and the node never begins it if the client hangs up
// meanwhile. So the node enters such followers in the table of arrivals as soon as it has their bytes.

// fileFollowers enters the requests behind x, as far as the node has taken them from the socket. It uses up no input, and does not wait.
func fileFollowers(x *exchange) {
	for header, body := range x.req.Followers {
		x.conn.fileFollower(header, body)
	}
}

// lookForFollowers is fileFollowers, and reports whether there may be any. It looks into the socket only after a stall.
func lookForFollowers(x *exchange) bool {
	if !x.needsSession() || x.req.Last() {
		return false
	}
	stalled := x.server.arrivals.JustStalled(x.conn.Began())
	if stalled && !x.req.Unread() {
		x.conn.LookAhead()
	}
	fileFollowers(x)
	if x.req.Unread() { // its body is in the way
		return stalled
	}
	return x.req.Buffered() > 0
}

// leavesFirstCopies reports whether a client that hung up in a stall may have left first
// copies in the socket, behind x. Those requests will do nothing, but have to be parsed.
func leavesFirstCopies(x *exchange) bool {
	return x.answer.Broken() && x.conn.hidden != nil && !x.req.Unread() && x.conn.HasLeft() && x.server.arrivals.JustStalled(time.Now())
}

// fileFollower enters a pipelined request, given its head and what has come of its body. It has the date of the request ahead.
func (c *conn) fileFollower(header *http1.Header, body []byte) {
	var t target
	kind, _, _ := c.match(header, &t)
	if !kind.mayCommit() {
		return
	}
	var keys []string
	if kind == KindMCP {
		keys = mcpapi.Keys(body)
	}
	if key, _ := t.idempotencyKey(header); key != "" {
		keys = append(keys, key)
	}
	s := c.server
	s.arrivals.Add(arrival.Entry{
		Span: s.cfg.Gateway.SpanSince(c.Arrived()), Sender: s.sender(c.headOf(header, &t, kind)), Path: xxh3.HashString(t.path),
	}, keys...)
}
