package edge

// A fetch that needs proof asks its client to close the connection, and under TLS the next one costs a handshake. But the
// connection's next request is proof too. So the node leaves it open if its client has shown that it uses no other.
// Behind a balancer it also does so for a session whose close has proved nothing, as a slow client's never will.
// A wrong guess costs one rejection, and never a wrong accept. See journal/proof-by-request.md.

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"readgate/internal/base/recent"
	"readgate/internal/server/http1"
)

// steadyAfter is how many attempts a connection must have carried whole.
const steadyAfter = 3

// A habit is what a connection under TLS has shown of its client.
type habit struct {
	session  uint64        // of its latest fetch
	fetched  bool          // since its latest commit
	attempts uint8         // up to steadyAfter
	owes     atomic.Uint64 // the session whose answer awaits its next request, or 0
	closes   atomic.Uint64 // the session that has been asked to close it through a balancer, or 0
	mixed    bool          // it has carried only part of some attempt
}

// A sessionSet has the latest sessions that were added to it, by the hashes of their names.
type sessionSet struct {
	mu       sync.Mutex
	sessions recent.Map[uint64, struct{}]
}

func (s *sessionSet) set(session uint64, has bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if has {
		s.sessions.Put(session, struct{}{})
	} else {
		s.sessions.Delete(session)
	}
}

func (s *sessionSet) has(session uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, has := s.sessions.Get(session)
	return has
}

// habits are what the node knows of sessions across their connections.
type habits struct {
	roamers sessionSet // have used several for one attempt
	owing   sessionSet // have one that was left open, and has yet to give proof
	slow    sessionSet // have last closed one in vain, through a balancer
}

// askForProof comes before the end of an answer's head.
func askForProof(x *Exchange) {
	d, h, all := &x.Caller.Delivery, &x.conn.habit, &x.server.habits
	if d.NeedsProof() && x.conn.Relayed() {
		session := xxh3.HashString(x.Caller.Session)
		if all.slow.has(session) && !x.Req.Last() {
			all.slow.set(session, false)
			x.Answer.AskForRequest()
			return
		}
		h.closes.Store(session)
	}
	if !d.Pending() || x.server.cfg.TLS == nil {
		if d.NeedsProof() {
			x.Answer.AskToClose()
		}
		return
	}
	session := xxh3.HashString(x.Caller.Session)
	h.mixed = h.mixed || h.fetched && h.session != session
	h.session, h.fetched = session, true
	switch isSteady := h.attempts == steadyAfter && !h.mixed; {
	case isSteady && d.NeedsProof() && !all.roamers.has(session) && !d.IsBesideOthers():
		h.owes.Store(session)
		all.owing.set(session, true)
		x.Answer.AskForRequest()
	case d.NeedsProof(), h.attempts == 0 && all.owing.has(session): // a pool that has just grown is to be left with the connection that owes
		x.Answer.AskToClose()
	}
}

// noteAttempt comes after a commit.
func noteAttempt(x *Exchange) {
	if x.server.cfg.TLS == nil {
		return
	}
	h, session := &x.conn.habit, xxh3.HashString(x.Caller.Session)
	switch {
	case x.Caller.Roamed:
		h.mixed = true
		x.server.habits.roamers.set(session, true)
	case h.fetched && h.session == session:
		h.fetched, h.attempts = false, min(h.attempts+1, steadyAfter)
	}
}

// noteFate may be called on any goroutine. A session whose connection was left open in vain is asked to close from now on.
func noteFate(c *conn, fate http1.Fate) {
	if session := c.habit.closes.Swap(0); session != 0 && fate == http1.Unknown {
		c.server.habits.slow.set(session, true)
	}
	if session := c.habit.owes.Swap(0); session != 0 {
		if c.server.habits.owing.set(session, false); fate != http1.Taken {
			c.server.habits.roamers.set(session, true)
		}
	}
}
