package httpapi

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/server/api"
)

// A connection can have a key on its way that the node has not seen: in the body of an MCP post that is
// waiting, or in a request that is pipelined behind another. That may be a first copy. So a later
// request with a key, from the same sender, waits until it has been seen.

const (
	// maxUnseenWait ends that wait, so that an upload which has stalled keeps no agent out.
	maxUnseenWait = 2 * time.Second
	// pipelined stands for the length of a request that is behind another.
	pipelined = -2
)

// An unseen is what a connection hides.
type unseen struct {
	sender  uint64
	length  int
	arrived time.Time
	shown   chan struct{}
}

// unseenKeys has what all connections hide.
type unseenKeys struct {
	count    atomic.Int64
	mu       sync.Mutex
	bySender map[uint64][]*unseen
}

// replace puts one in the place of another. Either may be nil.
func (k *unseenKeys) replace(old, next *unseen) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if next != nil {
		if k.bySender == nil {
			k.bySender = map[uint64][]*unseen{}
		}
		k.bySender[next.sender] = append(k.bySender[next.sender], next)
		k.count.Add(1)
	}
	if old != nil {
		k.bySender[old.sender] = slices.DeleteFunc(k.bySender[old.sender], func(u *unseen) bool { return u == old })
		if len(k.bySender[old.sender]) == 0 {
			delete(k.bySender, old.sender)
		}
		k.count.Add(-1)
		close(old.shown)
	}
}

// hide says what the connection hides now, or nil.
func (c *conn) hide(next *unseen) {
	if c.unseen != nil || next != nil {
		c.server.unseen.replace(c.unseen, next)
		c.unseen = next
	}
}

// noteUnseen is called when a request has filed the keys that it can, and before it leaves the backlog.
func (x *exchange) noteUnseen() {
	c, length := x.conn, x.length
	switch {
	case !x.needsSession():
		c.hide(nil)
		return
	case x.event.Kind == KindMCP && !x.handled:
	// Without a stall a pipeline's requests are seen in good time.
	case (c.unseen != nil || x.server.backlog.cleared.Load() != nil) && x.isFollowed():
		length = pipelined
	default:
		c.hide(nil)
		return
	}
	if c.unseen == nil || c.unseen.length != length {
		c.hide(&unseen{x.sender(x.namingSoFar()), length, x.caller.Arrived, make(chan struct{})})
	}
}

// isFollowed reports whether the node has bytes of the connection's next request.
func (x *exchange) isFollowed() bool {
	beyond := x.in.Buffered() + len(x.conn.pending)
	if x.unread {
		beyond -= x.length
	}
	return beyond > 0 && !x.last && (!x.unread || x.length != chunked)
}

// hiddenCopy returns what may be an earlier copy of the request on another connection, or nil.
func (x *exchange) hiddenCopy() *unseen {
	k := &x.server.unseen
	if k.count.Load() == 0 {
		return nil
	}
	senders := x.senders()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, sender := range senders {
		for _, u := range k.bySender[sender] {
			alike := x.event.Kind == KindMCP && u.length <= x.length && u.length >= x.length-maxPostGrowth
			if (alike || u.length == pipelined) && u != x.conn.unseen && u.arrived.Before(x.caller.Arrived) {
				return u
			}
		}
	}
	return nil
}

// awaitEarlierCopies holds a request with keys until any copy that came before it has been filed.
func (x *exchange) awaitEarlierCopies() *api.Problem {
	x.GoAlone()
	x.arrive()
	if cleared := x.server.backlog.cleared.Load(); cleared != nil {
		select {
		case <-*cleared:
		case <-x.ctx.Done():
			return api.ProblemOf(x.ctx.Err())
		}
	}
	patience := time.After(maxUnseenWait)
	for u := x.hiddenCopy(); u != nil; u = x.hiddenCopy() {
		select {
		case <-u.shown:
		case <-patience:
			return nil
		case <-x.ctx.Done():
			return api.ProblemOf(x.ctx.Err())
		}
	}
	return nil
}
