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
	// maxUnseenWait ends that wait, as does half of the request's time, so that an upload which has stalled keeps no agent out.
	maxUnseenWait = 2 * time.Second
	// maxLengthChange is by how much two copies of a call may differ, in their IDs and what else a client adds.
	maxLengthChange = 256
)

// hidden says where a connection may have keys.
type hidden struct {
	isPost   bool // in an MCP post, which has this length
	length   int
	followed bool // in a request behind the present one. Without a stall that is seen in good time
}

// An unseen is what a connection hides.
type unseen struct {
	hidden
	sender  uint64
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
	now := hidden{followed: x.needsSession() && x.mayBeFollowed()}
	if now.followed {
		x.fileFollowers()
	}
	if x.event.Kind == KindMCP && !x.filing.handled {
		now.isPost, now.length = true, x.req.Length
	}
	switch c := x.conn; {
	case now == hidden{}:
		c.hide(nil)
	case c.unseen == nil || c.unseen.hidden != now:
		c.hide(&unseen{now, x.sender(x.namingSoFar()), x.caller.Arrived, make(chan struct{})})
	}
}

// mayBeFollowed reports whether bytes of the connection's next request may have come. It looks into the socket only after a stall.
func (x *exchange) mayBeFollowed() bool {
	stalled := x.server.backlog.isRecent()
	switch {
	case x.req.Last():
		return false
	case x.req.Unread(): // its body is in the way
		return stalled
	case stalled:
		x.conn.LookAhead()
	}
	return x.req.Buffered() > 0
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
			alike := u.isPost && x.event.Kind == KindMCP && max(u.length-x.req.Length, x.req.Length-u.length) <= maxLengthChange
			if (alike || u.followed && x.server.backlog.isRecent()) && u != x.conn.unseen && u.arrived.Before(x.caller.Arrived) {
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
	patience := time.After(min(maxUnseenWait, time.Until(x.budget.deadline())/2))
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
