package httpapi

import (
	"readgate/internal/server/http1"
	"readgate/internal/server/mcpapi"
)

// A first copy may be pipelined behind a slow request, and is never begun if its client hangs up meanwhile.
// So the keys in the input that has been taken from a connection are filed at once, as in firstcopy.go.

// fileFollowers files the keys of the requests that have come behind this one, as far as they have been read.
// It takes none of the input, and does not wait.
func (x *exchange) fileFollowers() {
	for header, body := range x.req.Followers {
		next := &exchange{server: x.server, conn: x.conn, req: http1.Request{Header: header}}
		next.fileFollower(body)
	}
}

// fileFollowersEarly is for a request whose head has just been parsed. Its body may never be read, or it may
// be the connection's last, and fileFollowers then does not see what lies behind it.
func (x *exchange) fileFollowersEarly() {
	if (x.req.Unread() || x.req.Last()) && !x.req.Header.IsConnect() {
		x.fileFollowers()
	}
}

// leavesFirstCopies reports whether a client that has hung up may have left first copies behind this request.
// Those requests will do nothing, but have to be parsed.
func (x *exchange) leavesFirstCopies() bool {
	return x.answer.Broken() && x.conn.unseen != nil && !x.req.Unread() && x.conn.HasLeft() && x.server.backlog.isRecent()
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
	x.fileKeys(mcpapi.Keys(body))
}
