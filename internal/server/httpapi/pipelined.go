package httpapi

import (
	"time"

	"readgate/internal/server/http1"
	"readgate/internal/server/mcpapi"
)

// A first copy may be pipelined behind a slow request, and the node never begins it if the client hangs up
// meanwhile. So the node enters such followers in the table of arrivals as soon as it has their bytes.

// fileFollowers enters the requests behind x, as far as the node has taken them from the socket. It uses up no input, and does not wait.
func fileFollowers(x *exchange) {
	for header, body := range x.req.Followers {
		next := &exchange{server: x.server, conn: x.conn, req: http1.Request{Header: header}}
		next.fileFollower(body)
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

// fileFollower files a request of which only the head has been parsed. It has the date of the one ahead.
func (x *exchange) fileFollower(body []byte) {
	x.caller.Arrived = x.conn.Arrived()
	x.event.Kind = KindAdmin // for which match does not wait
	if _, p := x.match(); p != nil || !x.mayCommit() {
		return
	}
	if x.event.Kind != KindMCP {
		body = nil
	}
	x.filing.add(x, mcpapi.Keys(body))
}
