package httpapi

import (
	"bufio"
	"bytes"
	"slices"

	"readgate/internal/server/mcpapi"
)

// A first copy may be pipelined behind a slow request, and is never begun if its client hangs up meanwhile.
// So the keys in the input that has been taken from a connection are filed at once, as in firstcopy.go.

// fileFollowers files the keys of the requests that have come behind this one, as far as they have been read.
// It takes none of the input, and does not wait.
func (x *exchange) fileFollowers() {
	if !x.unread {
		x.fileFollowersAfter(0)
	}
}

// fileFollowersEarly is for a request whose head has just been parsed. Its body may never be read, or it may
// be the connection's last, and fileFollowers then does not see what lies behind it.
func (x *exchange) fileFollowersEarly() {
	bodyBytes := max(x.length, 0)
	if (x.unread || x.last) && x.length != chunked && x.in.Buffered()+len(x.conn.pending) > bodyBytes && !x.header.IsConnect() {
		x.fileFollowersAfter(bodyBytes)
	}
}

// fileFollowersAfter passes over the first bodyBytes of the input, which must all have come.
func (x *exchange) fileFollowersAfter(bodyBytes int) {
	c := x.conn
	if c.searched {
		return
	}
	c.searched = true
	input := c.pending
	if x.parser != nil && x.in.Buffered() > 0 {
		buffered, _ := x.in.Peek(x.in.Buffered())
		input = slices.Concat(buffered, input)
	}
	if input = input[bodyBytes:]; len(bytes.TrimLeft(input, "\r\n")) == 0 {
		return
	}
	next := &exchange{server: x.server, conn: c, parser: &parser{in: bufio.NewReaderSize(bytes.NewReader(input), len(input))}}
	for next.header.Read(next.in) == nil {
		length := next.header.ContentLength()
		body, _ := next.in.Peek(min(max(length, 0), next.in.Buffered()))
		next.fileFollower(body)
		if length == chunked {
			return
		}
		_, _ = next.in.Discard(len(body))
	}
}

// fileFollower files a request of which only the head has been parsed. It has the date of the one ahead.
func (x *exchange) fileFollower(body []byte) {
	x.caller.Arrived = x.conn.arrived
	x.event.Kind = KindAdmin // for which match does not wait
	if _, p := x.match(); p != nil || !x.mayCommit() || x.allowForProxy() != nil {
		return
	}
	if x.event.Kind != KindMCP {
		body = nil
	}
	x.fileKeys(mcpapi.Keys(body))
}
