package world

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/verify/history"
)

const (
	serverDeadline = 4 * time.Second
	clientTimeout  = 5 * time.Second
)

// A client stands for HTTP: it carries requests to gateways and records them.
type client struct {
	*world
	session string
	via     *host // or nil, for any
	// flakiness is the chance that it hangs up early, and that an answer breaks.
	flakiness float64
	// slow is set if it always takes its time over an answer, and over an upload by put.
	slow bool
	// deadline, if set, is all the time that a node has for its requests.
	deadline time.Duration
}

// An exchange is one request, as the server's side fills it in.
type exchange struct {
	history.Op
	arrived           time.Time
	content           []byte
	hungUp, delivered bool
	// answered ends the client's wait.
	answered chan struct{}
}

// send runs a handler on a node. It returns the op as the client saw it, and any content.
func (c *client) send(op history.Op, handle func(context.Context, *gateway.Gateway, *exchange) (*gateway.Receipt, error)) (history.Op, []byte) {
	h, timeout := c.via, clientTimeout
	if h == nil {
		h = pick(c.hosts...)
	}
	if chance(c.flakiness) {
		timeout = spread(100*time.Microsecond, time.Second)
	}
	op.Session, op.StartNanos = c.session, c.clock.Nanos()
	h.noteDoubt(&op)
	process := h.incarnation
	x := &exchange{Op: op, arrived: time.Now(), answered: make(chan struct{})}
	done, ended := h.serve(cmp.Or(c.deadline, serverDeadline), func(ctx context.Context, n *node.Node) {
		receipt, err := handle(ctx, n.Gateway(), x)
		if err != nil {
			c.refuse(x, err)
		}
		intact, shows := !x.hungUp && !chance(c.flakiness), err == nil && receipt != nil
		if shows {
			process.lastReadNanos = max(process.lastReadNanos, x.StartNanos)
		}
		if intact && shows {
			intact = c.dawdle(n.Gateway(), x, *receipt) == nil && !x.hungUp && !chance(c.flakiness/2)
		}
		x.delivered = intact
		if close(x.answered); shows {
			time.Sleep(spread(time.Microsecond, time.Millisecond)) // the client may be quicker
			if intact {
				n.Gateway().Announce(*receipt)
			}
			n.Gateway().Settle(*receipt, intact)
		}
	})
	if done == nil {
		time.Sleep(time.Millisecond)
		return op, nil // the connection was refused, so there is nothing to record
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-x.answered:
	case <-ended:
	case <-timer.C:
	}
	if x.hungUp = true; x.delivered {
		op = x.Op
	}
	op.PendingNanos, op.EndNanos = x.PendingNanos, c.clock.Nanos()
	notePending(&op)
	c.record(op, h)
	return op, x.content
}

var statuses = map[readgate.Code]int{
	readgate.SessionPruned: http.StatusGone, readgate.KeyExpired: http.StatusGone,
	readgate.KeyReused: http.StatusUnprocessableEntity, readgate.EditMismatch: http.StatusUnprocessableEntity,
	readgate.PreconditionFailed: http.StatusPreconditionFailed,
	readgate.Overloaded:         http.StatusTooManyRequests, readgate.Unavailable: http.StatusServiceUnavailable,
}

func (c *client) refuse(x *exchange, err error) {
	r, ok := errors.AsType[*readgate.Refusal](err)
	if !ok || statuses[r.Code] == 0 {
		c.failf("an unexpected error for %v: %v", x.Op, err)
	}
	x.Op = history.Op{
		Kind: x.Kind, Session: x.Session, StartNanos: x.StartNanos, Shard: x.Shard, Cursor: x.Cursor, Key: x.Key, Writes: x.Writes,
		PendingNanos: x.PendingNanos, NotBeforeNanos: x.NotBeforeNanos, Unseen: x.Unseen, Status: statuses[r.Code], Code: string(r.Code),
	}
}

// read sends a history.Get or a history.Head.
func (c *client) read(kind history.Kind, shard string) (history.Op, []byte) {
	return c.sendRead(history.Op{Kind: kind, Shard: shard}, 0)
}

// askIfExists sends a GET with If-None-Match: *, whose 304 shows no content.
func (c *client) askIfExists(shard string) {
	c.sendRead(history.Op{Kind: history.Get, Shard: shard, Unseen: true}, 0)
}

func (c *client) sendRead(op history.Op, call event.CallID) (history.Op, []byte) {
	return c.send(op, func(ctx context.Context, g *gateway.Gateway, x *exchange) (*gateway.Receipt, error) {
		doc, receipt, err := g.Read(ctx, gateway.ReadRequest{Session: x.Session, Shard: x.Shard, Head: x.Kind == history.Head || x.Unseen, Call: call, Arrived: x.arrived})
		x.Version, x.Status = doc.Version, http.StatusOK
		switch {
		case !doc.Exists:
			x.Status, x.Code = http.StatusNotFound, "not_found"
		case x.Unseen:
			x.Status = http.StatusNotModified
		case x.Kind == history.Get:
			x.content, x.Content = doc.Content, history.Sum(doc.Content)
		}
		return &receipt, err
	})
}

// list reads a prefix page by page, and reports whether it got to the end.
func (c *client) list(prefix string, limit int) bool {
	for cursor := ""; ; {
		op, _ := c.send(history.Op{Kind: history.List, Shard: prefix, Cursor: cursor}, func(ctx context.Context, g *gateway.Gateway, x *exchange) (*gateway.Receipt, error) {
			page, receipt, err := g.List(ctx, gateway.ListRequest{Session: x.Session, Prefix: prefix, After: x.Cursor, Limit: limit, Arrived: x.arrived})
			x.Status, x.Shards, x.More = http.StatusOK, page.Shards, page.More
			return &receipt, err
		})
		if !op.More {
			return op.Status == http.StatusOK
		}
		cursor = op.Shards[len(op.Shards)-1]
	}
}

// A plan is a commit that can be sent any number of times.
type plan struct {
	session, key string
	writes       []readgate.Write
	expected     []history.Write
	// upload is how long its last byte comes after its first.
	upload time.Duration
}

var rejections = map[readgate.Verdict]string{readgate.StaleRead: "stale_read", readgate.UnreadTarget: "unread_target", readgate.NotYourTurn: "not_your_turn"}

func (c client) commit(p plan) history.Op {
	c.session = p.session
	op, _ := c.send(history.Op{Kind: history.Commit, Key: p.key, Writes: p.expected}, func(ctx context.Context, g *gateway.Gateway, x *exchange) (*gateway.Receipt, error) {
		arrival := c.awaitUpload(ctx, g, x, p.upload)
		defer arrival.Close()
		outcome, err := g.Commit(ctx, gateway.CommitRequest{
			Arrived: x.arrived, Arrival: arrival,
			Session: p.session, Scope: c.scope, Key: p.key, Writes: p.writes, HungUp: func() bool { return x.hungUp },
		})
		if x.Replayed = outcome.Replayed; outcome.Verdict == readgate.Accepted {
			x.Status, x.Position = http.StatusOK, outcome.Position
			return nil, err
		}
		x.Status, x.Code, x.Shards = http.StatusConflict, rejections[outcome.Verdict], outcome.Shards
		for _, s := range outcome.Stale {
			x.Stale = append(x.Stale, history.Stale{Shard: s.Name, Listing: s.Listing, Read: s.Version, Current: s.Current})
		}
		return nil, err
	})
	// A 410 is no outcome. A copy of the request may yet be accepted after a reset, as
	// the creation of a shard that is gone by then: an append then has nothing before it.
	for i, w := range p.writes {
		if op.Code == string(readgate.SessionPruned) && w.Kind == readgate.Append && w.Condition == nil {
			p.expected[i].After = history.Digest{}
		}
	}
	return op
}

func (c *client) reset(key string) history.Op {
	op, _ := c.send(history.Op{Kind: history.Reset, Key: key}, func(ctx context.Context, g *gateway.Gateway, x *exchange) (_ *gateway.Receipt, err error) {
		if x.Status = http.StatusNoContent; c.slow {
			time.Sleep(spread(50*time.Millisecond, time.Second)) // it lies in the socket
		}
		x.Replayed, err = g.Reset(ctx, gateway.ResetRequest{Session: x.Session, Key: key, Arrived: x.arrived, HungUp: func() bool { return x.hungUp }})
		return nil, err
	})
	return op
}
