package edge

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
func (x *Exchange) deliver() {
	//sim:plant get-with-body-hides-pipelining false 2
	if x.Answer.Broken() || !x.Req.SkipBody() { // the body is skipped so that the node can see, and date, any request pipelined behind it
		x.Answer.Break()
		x.Caller.Withhold()
		return
	}
	route := delivery.Route{Download: x.unsent.begun, Proxied: x.Caller.Proxied}
	switch err := x.Caller.Delivery.Write(x.Ctx, x.Caller.Gateway, x, route, x.writeLast); {
	case err == nil:
		x.Caller.Delivery.Fly(http1.LinkOf(x.conn.Conn))
	case x.unsent.begun:
		x.Answer.Break()
	default:
		x.Event.SentBytes = 0
		x.Refuse(api.ProblemOf(err))
	}
}

// writeLast makes the answer's last write. Nothing that may wait comes between its look at the socket and the write.
func (x *Exchange) writeLast() delivery.Write {
	// A write to a client that has gone succeeds, so look first. Looking
	// afterwards would mistake a client that read and left for one that did not.
	within := time.Since(x.conn.Began()) + timing.MaxBlindSpell
	x.cohort = x.server.unwatched.enter()
	if x.conn.HasLeft() {
		x.Answer.Break()
	}
	//sim:plant pipelined-during-download skip
	x.Req.LookBehind()
	x.Transmit(x.unsent.head, x.unsent.body) // a client that has closed only its sending side still gets the answer
	switch {
	case x.Answer.Broken():
		return delivery.Broken
	case x.conn.Took() > within && !x.Answer.SentBy(x.conn.Began().Add(within)): // a stall after the write does no harm
		x.Req.LookBehind()
		return delivery.HeldUp
	}
	return delivery.Whole
}

// settle settles an answer's reads, and leaves them with the connection until that shows whether the client took the answer.
func (c *conn) settle(caller *api.Caller) {
	if caller.Delivery.Pending() {
		if command := c.client.Command.Load(); command != nil {
			command.NoteAnswer()
		}
		c.Watch(func() {
			if caller.Delivery.Settle(caller.Gateway, &c.watched); c.Followed() {
				c.server.pipelines.add(c, readgate.SessionID(caller.Session))
			}
		})
	}
}

// Unacknowledged implements http1.Owner.
func (c *conn) Unacknowledged() { c.watched.Unacknowledged() }

// Acknowledged implements http1.Owner. The answers of a pipeline share the fate of one that is yet to come.
func (c *conn) Acknowledged() time.Duration {
	if c.watched.Land(); len(c.pipelined) > 0 {
		return 0
	}
	return c.watched.Acknowledged(c.LastSeenOpen())
}

// Learn implements http1.Owner.
func (c *conn) Learn(fate http1.Fate) {
	defer c.server.pipelines.remove(c, len(c.pipelined)) // until then a roll call waits for this
	noteFate(c, fate)
	if command := c.client.Command.Load(); command != nil {
		c.watched.EndAt(command, fate, c.LastSeenOpen())
	} else {
		c.watched.EndAt(c.server.cfg.Gateway, fate, c.LastSeenOpen())
	}
}
