package edge

import (
	"time"

	"github.com/zeebo/xxh3"

	"readgate/internal/core/arrival"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// A first copy may be pipelined behind a slow request, and the node never begins it if the client hangs up
// meanwhile. So the node enters such followers in the table of arrivals as soon as it has their bytes.

// fileFollowers enters the requests behind x, as far as the node has taken them from the socket. It uses up no input, and does not wait.
func fileFollowers(x *Exchange) {
	for header, body := range x.Req.Followers {
		if e, keys := x.conn.firstCopyIn(header, body); len(keys) > 0 {
			x.server.arrivals.Add(e, keys...)
		}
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

// maxMuted bounds the requests that are parsed on a connection whose client has gone. Its socket may hold megabytes of them.
const maxMuted = 64

// finishAnswer ends the answer, and reports whether the connection's next request is to be read. A client that hung up
// in a stall may have left first copies in the socket, behind x. Those requests will do nothing, but have to be parsed.
func finishAnswer(x *Exchange) (keep bool) {
	c := x.conn
	if !x.Answer.Broken() || c.hidden == nil || x.Req.Unread() || !c.HasLeft() || !x.server.arrivals.JustStalled(time.Now()) {
		return x.Answer.Finish()
	}
	if c.muted++; c.muted <= maxMuted {
		return x.Answer.FinishMute()
	}
	x.server.arrivals.AddLost(arrival.Entry{Span: x.server.cfg.Gateway.SpanSince(c.Arrived()), Sender: c.peer.Origin()})
	return false
}

// firstCopyIn describes a request that is not being served, given its head and what has come of its body. It has the connection's present date.
func (c *conn) firstCopyIn(header *http1.Header, body []byte) (_ arrival.Entry, keys []string) {
	var t Target
	route := c.match(header, &t)
	kind := route.Kind
	if !kind.mayCommit() {
		return arrival.Entry{}, nil
	}
	if kind == KindCalls {
		keys = route.Front.(Calls).Keys(body)
	}
	if key, _ := t.idempotencyKey(header); key != "" {
		keys = append(keys, key)
	}
	s := c.server
	return arrival.Entry{Span: s.cfg.Gateway.SpanSince(c.Arrived()), Sender: s.sender(c.headOf(header, &t, kind)), Path: xxh3.HashString(t.Path)}, keys
}

// markBusy comes before a request waits for long. A first copy that is pipelined behind it may then lie unread, and a roll call must look for that.
func (c *conn) markBusy(x *Exchange) {
	if c.busy != nil || x.Caller.Source.Sender == 0 {
		return
	}
	taken := c.HasUnsearched()
	c.busy = &arrival.Busy{
		Sender: x.Caller.Source.Sender, Origin: identity.OriginOf(x.Caller.Session), Span: c.server.cfg.Gateway.SpanSince(x.Caller.Arrived),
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
