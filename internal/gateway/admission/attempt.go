package admission

import "time"

// This file says where a request stands in its session's attempt, and so in a queue.

// A role is what a request does for an attempt.
type role uint8

const (
	reading    role = iota // it begins one, unless its session has a place
	copying                // so does this, though it is made like a commit
	committing             // it ends one
	resetting              // it ends one, and does not wait for usual work
	watching               // it is no part of one
)

// Committing says that the request ends an attempt, so that it needs no place.
func (p *Pass) Committing() {
	if p != nil && p.role != resetting && p.role != copying {
		p.take(committing)
	}
}

// Resetting is Committing for a reset, which the node's limit on usual work does not hold up.
func (p *Pass) Resetting() { p.take(resetting) }

// Copying says that the request is a fork or a join, and so new work like an attempt's first read.
func (p *Pass) Copying() { p.take(copying) }

// Watching says that the request only looks at a session or at the feed, so that it needs no place and takes none.
// It does nothing for a request that is part of an attempt already.
func (p *Pass) Watching() {
	if p != nil && p.role == reading && !p.counted {
		p.role = watching
	}
}

func (p *Pass) take(r role) {
	if p != nil && p.role != r {
		p.role, p.counted = r, false
	}
}

// Rejected says that the request's commit has been rejected. Its session gets its place back, so that it recovers before others begin.
func (p *Pass) Rejected() {
	if p.free() {
		return
	}
	age := time.Since(p.began)
	if age > placeLife/2 { // it would expire during the recovery
		age = 0
	}
	p.controller.seat(p.key, age)
	p.controller.gossip.tell(p.key, begun, age)
}

// starts reports whether the request would add to the attempts under way.
func (p *Pass) starts() bool {
	if p.role > copying || p.counted {
		return false
	}
	s, _ := p.controller.places.standing(p.key)
	return s != begun
}

// standing returns that of the request, and when its attempt or its wait began, as far as the node knows.
func (p *Pass) standing() (standing, time.Time) {
	s, age := p.controller.places.standing(p.key)
	switch {
	case p.role <= copying && !p.counted:
		return s, time.Now().Add(-age)
	case p.role == committing && p.counted:
		return begun, p.began
	case p.role == watching, s != begun:
		return begun, time.Now()
	}
	return begun, time.Now().Add(-age)
}

// count notes what a request that has been given work does to its attempt. Only the first call counts.
func (p *Pass) count() {
	if p.counted {
		return
	}
	switch c := p.controller; p.role {
	case reading, copying:
		if c.places.read(p.key) {
			c.work[light].promote(p.key, 0)
			c.gossip.tell(p.key, begun, 0)
		}
	case committing:
		_, p.began = p.standing()
		reads := c.change(p.key, newcomer, 0)
		c.places.learn(p.stripe, reads)
		if c.work[light].node.gate.shut() { // or all cores would write its counts for nothing
			c.gossip.roaming.noteCommit(reads)
		}
	case resetting:
		c.change(p.key, newcomer, 0)
	case watching:
	}
	p.counted = true
}

// seat gives a session a place on this node, where its requests may be waiting for one.
func (c *Controller) seat(key uint64, age time.Duration) {
	c.places.set(key, begun, age)
	c.work[light].promote(key, age)
}

// change is places.set, on this node and on any other that is overloaded.
func (c *Controller) change(key uint64, s standing, age time.Duration) (reads int) {
	c.gossip.tell(key, s, age)
	return c.places.set(key, s, age)
}

// noteRefusal lets a newcomer keep the time that it has waited.
func (c *Controller) noteRefusal(w *waiter) {
	if w.standing == newcomer {
		c.change(w.key, returning, time.Since(w.began))
	}
}

// Reads estimates how many reads the request's session has, beyond FreeReads. With it a request
// can be charged before it copies thousands of reads, and not only once it has.
func (p *Pass) Reads() int {
	if p.free() {
		return 0
	}
	recent, _ := p.controller.places.of(p.key)
	return p.notedReads() + max(0, recent.reads-FreeReads)
}

func (p *Pass) notedReads() int {
	entry := p.controller.reads[p.home()].Load()
	if entry>>32 != p.hash>>32 {
		return 0
	}
	return int(uint32(entry))
}

// NoteReads remembers how many reads the request's session has, beyond FreeReads.
func (p *Pass) NoteReads(n int) {
	if p.free() {
		return
	}
	p.controller.places.forgetReads(p.key)
	if n != p.notedReads() {
		p.controller.reads[p.home()].Store(p.hash>>32<<32 | uint64(n))
	}
}
