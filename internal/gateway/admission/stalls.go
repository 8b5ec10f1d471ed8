package admission

import (
	"container/list"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// stalls holds the requests that are waiting for their clients, to send a byte or to take one, or at their wish.
//
// A client can make that wait last for a minute at no cost to itself, under any number of sessions.
// So these requests may have only half of the room for requests. Refusing the next one would shut
// out every client whose body follows its headers by a moment. Instead the one that has been
// silent for longest is cut off.
type stalls struct {
	mu       sync.Mutex
	requests list.List // of *Stall, the latest last
	bytes    int64
}

// A Stall is one connection's wait for its client. The zero value is not waiting. One goroutine at a time may use it.
type Stall struct {
	stalls *stalls // nil unless it has begun

	// stalls.mu guards these. place is nil once it has been cut off.
	place      *list.Element
	bytes      int64
	connection io.Closer
	idleIn     *pool // which has its bytes, if its request has no pass
}

// BeginStall notes that a request has to wait for its client. Its connection may be closed until End.
// The pass is a zero one if the request's headers have yet to come.
func (c *Controller) BeginStall(s *Stall, p *Pass, connection io.Closer) {
	// A commit that arrives slowly keeps a copy of its session's reads.
	c.stalls.begin(s, max(requestBytes, p.present.node)+int64(p.Reads())*ReadBytes, c.present.node.limit/2, nil, connection)
}

// BeginIdle is BeginStall for a request that has asked to be kept waiting, and takes only so much memory meanwhile.
// It leaves its pass, and reports whether there is room. If the room is needed later, wait is closed.
func (c *Controller) BeginIdle(s *Stall, p *Pass, bytes int, wait io.Closer) bool {
	p.Leave()
	if !c.present.try(p, charge{node: int64(bytes)}) {
		return false
	}
	c.stalls.begin(s, int64(bytes), c.present.node.limit/2, &c.present, wait)
	return true
}

// BeginUnidentified is BeginStall for a request that waits to learn who has sent it, and so has no pass yet. In an outage every request does, and
// anybody can make one do so. They have a room of their own, and a third of the connections, like those in a queue. If it is full, the oldest wait is closed.
func (c *Controller) BeginUnidentified(s *Stall, wait io.Closer) {
	c.unidentified.begin(s, requestBytes, min(c.present.node.limit/2, int64(c.cfg.Connections/3)*requestBytes), nil, wait)
}

// Dismiss has a request whose wait was closed come back after about so long. Were they to come back sooner than a wait would have ended, refusals would add to the load.
func (p *Pass) Dismiss(wait time.Duration) { p.recall = wait/2 + rand.N(wait/2+time.Second) }

// MaxWaking returns how many of those requests may be served at a time when they stop waiting.
// More would only queue for work.
func (c *Controller) MaxWaking() int {
	return int(min(max(c.present.node.limit/8/requestBytes, 1), 256))
}

func (all *stalls) begin(s *Stall, bytes, limit int64, idleIn *pool, connection io.Closer) {
	s.End()
	all.mu.Lock()
	s.bytes, s.idleIn = bytes, idleIn
	s.stalls, s.connection, s.place = all, connection, all.requests.PushBack(s)
	var cut []io.Closer
	for all.bytes += s.bytes; all.bytes > limit && all.requests.Len() > 1; {
		oldest := all.requests.Front().Value.(*Stall)
		cut = append(cut, oldest.connection)
		all.remove(oldest)
	}
	all.mu.Unlock()
	for _, connection := range cut {
		_ = connection.Close() // its request fails, and gives back what it holds
	}
}

// End ends the wait, if there is one.
func (s *Stall) End() {
	all := s.stalls
	if all == nil {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if s.stalls = nil; s.place != nil {
		all.remove(s)
	}
}

func (all *stalls) remove(s *Stall) {
	if s.idleIn != nil {
		s.idleIn.give(new(Pass), charge{node: s.bytes})
	}
	all.requests.Remove(s.place)
	all.bytes, s.place = all.bytes-s.bytes, nil
}
