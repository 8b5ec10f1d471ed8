package httpapi

import (
	"bytes"
)

// This file keeps rule 11: a commit arrives with its first byte. The gateway takes a
// request that it is handed to have arrived just then, so it has to be told of the two
// cases in which that is not so. Part of the request was slow to come; or the request
// lay behind others on its connection.

// arrive fixes the request's arrival, because it is about to wait for something.
func (x *exchange) arrive() {
	if x.caller.Arrival == nil {
		x.caller.Arrival = x.server.cfg.Gateway.Arrive()
	}
	x.caller.Arrival.Hold(x.caller.Session)
}

// lookBehind reports whether another request has begun to arrive behind this one. If so it
// fixes an arrival for all requests until one has nothing behind it.
func (x *exchange) lookBehind() (followed bool) {
	c := x.conn
	if x.last {
		return false
	}
	x.returnInput()
	c.lookAhead(x.batch.ahead[:])
	if x.unread {
		followed = len(c.pending) > x.length
	} else {
		followed = len(bytes.Trim(c.pending, "\r\n")) > 0 || c.records.midRecord()
	}
	if followed && c.pipeline == nil {
		c.pipeline = x.server.cfg.Gateway.Arrive()
	}
	return followed
}

// endPipeline forgets the arrival of pipelined requests.
func (c *conn) endPipeline() {
	c.pipeline.Close()
	c.pipeline = nil
}

// answerLate gives the answer's reads a new place in the order, because the answer has waited
// or its client has not waited for it. If that fails they cannot count as delivered.
func (x *exchange) answerLate() {
	if x.broken || x.conn.pipeline.Await(x.ctx) != nil || x.caller.Late(x.ctx) != nil {
		x.caller.Settle(false)
	}
}
