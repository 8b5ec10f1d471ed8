package httpapi

import (
	"bytes"
	"context"
	"time"

	"readgate/internal/net/socket"
)

// This file keeps rule 11: a commit arrives with its first byte. The gateway takes a
// request that it is handed to have arrived just then, so it has to be told of the two
// cases in which that is not so. Part of the request was slow to come; or the request
// lay behind others on its connection.

// arrive fixes the request's arrival, because it is about to wait for something.
func (x *exchange) arrive() {
	if x.caller.Arrival == nil && x.server.batcher != nil {
		x.caller.Arrival = x.server.batcher.Arrive()
	}
	x.caller.Arrival.Hold(x.caller.Session)
}

// notePipeline reports whether another request has begun to arrive behind this one. If so it
// fixes an arrival for all requests until one has nothing behind it.
func (x *exchange) notePipeline() (followed bool) {
	c := x.conn
	if x.last || x.server.batcher == nil {
		return false
	}
	buffered, _ := x.in.Peek(x.in.Buffered())
	following := len(bytes.Trim(buffered, "\r\n")) + len(bytes.Trim(c.pending, "\r\n"))
	if x.unread {
		following -= x.header.ContentLength()
	}
	if following > 0 && c.pipeline == nil {
		c.pipeline = x.server.batcher.Arrive()
	}
	return following > 0
}

// lookAhead takes into pending whatever has come on the connection, and does not wait.
func (c *conn) lookAhead() {
	if len(c.pending) > 0 {
		return
	}
	switch {
	case c.paced != nil:
		c.paced.SetImpatient(true)
		defer c.paced.SetImpatient(false)
	case socket.Readable(c.socket):
		c.setReadDeadline(time.Now().Add(stallTimeout))
	default: // TLS may hold records that the socket no longer does
		c.setReadDeadline(time.Now())
	}
	n, _ := c.stream.Read(c.first[:]) // the next read will meet any error again
	c.pending = c.first[:n]
}

// endPipeline forgets the arrival of pipelined requests.
func (c *conn) endPipeline() {
	c.pipeline.Close()
	c.pipeline = nil
}

// announce tells the gateway that the answer's reads are about to reach their client, and reports
// whether they may count as delivered. An answer that has waited, or that its client did not
// wait for, first takes a new place in the order.
func (x *exchange) announce(waited bool) bool {
	x.conn.lookAhead()
	followed := x.notePipeline()
	if waited || followed || x.caller.Overdue() {
		ctx := x.ctx
		if ctx.Err() != nil { // a slow download does not use up the gateway's time
			ctx = x.server.clock.at(time.Now()).ctx
		}
		if x.late(ctx, followed) != nil {
			return false
		}
	}
	// A write to a client that has gone succeeds, so look first. Looking
	// afterwards would mistake a client that read and left for one that did not.
	if x.broken = x.conn.hungUp(); !x.broken {
		x.caller.Announce()
	}
	return !x.broken
}

func (x *exchange) late(ctx context.Context, followed bool) error {
	if followed {
		if err := x.conn.pipeline.Await(ctx); err != nil {
			return err
		}
	}
	return x.caller.Late(ctx)
}
