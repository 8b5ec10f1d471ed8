package httpapi

// Package delivery decides the steps of an answer that shows reads. This file tells it what happens on the connection.

import (
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/delivery"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// deliver writes the end of an answer that shows reads.
func (x *exchange) deliver() {
	//sim:plant get-with-body-hides-pipelining false 2
	if x.answer.Broken() || !x.req.SkipBody() { // the body is skipped so that the node can see, and date, any request pipelined behind it
		x.answer.Break()
		x.caller.Withhold()
		return
	}
	route := delivery.Route{Download: x.unsent.begun, Proxied: x.server.cfg.Gateway.BehindHTTPProxy()}
	switch err := x.caller.Delivery.Write(x.ctx, x.caller.Gateway, x, route, x.writeLast); {
	case err == nil:
	case x.unsent.begun:
		x.answer.Break()
	default:
		x.event.SentBytes = 0
		x.refuse(api.ProblemOf(err))
	}
}

// writeLast makes the answer's last write. Nothing that may wait comes between its look at the socket and the write.
func (x *exchange) writeLast() delivery.Write {
	// A write to a client that has gone succeeds, so look first. Looking
	// afterwards would mistake a client that read and left for one that did not.
	by := time.Now().Add(timing.MaxBlindSpell)
	x.cohort = x.server.unwatched.enter()
	if x.conn.HasLeft() {
		x.answer.Break()
	}
	//sim:plant pipelined-during-download skip
	x.req.LookBehind()
	x.transmit(x.unsent.head, x.unsent.body) // a client that has closed only its sending side still gets the answer
	switch {
	case x.answer.Broken():
		return delivery.Broken
	case time.Now().After(by) && !x.answer.SentBy(by): // a stall after the write does no harm
		x.req.LookBehind()
		return delivery.HeldUp
	}
	return delivery.Whole
}

// settle settles an answer's reads, and leaves them with the connection until that shows whether the client took the answer.
func (c *conn) settle(caller *api.Caller) {
	if caller.Delivery.Pending() {
		if command := c.command.Load(); command != nil {
			command.NoteAnswer()
		}
		c.Watch(func() {
			if caller.Delivery.Settle(caller.Gateway, &c.watched); c.Followed() {
				c.server.pipelines.add(c, readgate.SessionID(caller.Session))
			}
		})
	}
}

// Learn implements http1.Owner.
func (c *conn) Learn(fate http1.Fate) {
	defer c.server.pipelines.remove(c, len(c.pipelined)) // until then a roll call waits for this
	if command := c.command.Load(); command != nil {
		c.watched.EndAt(command, fate, c.LastSeenOpen())
	} else {
		c.watched.EndAt(c.server.cfg.Gateway, fate, c.LastSeenOpen())
	}
}
