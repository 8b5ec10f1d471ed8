package sequencer

// A commit that rests on parts of a shard is not rejected when the shard moves. It is sent back, judged again,
// and submitted again. If the shard is written in every round, a commit from a distant gateway would lose each
// such race until its deadline. So a commit that has been sent back before may insist. If it loses again, it takes
// a ticket, and the shards that it lost on are written by no commit with a later ticket, or with none, until it is placed.
// A convoy has one ticket for all its riders: they add their contended shards to it, and go ahead with it.
// If its first rider leaves, as the oldest does at its deadline, the next inherits the ticket. Or the convoy would go to the back each time.
// A commit that rests on a search reserves its folders in the same way; see folders.go.
//
// Tickets are in one order, so no two commits wait for each other. This only ever sends a commit back,
// so no promise rests on it, and a new leader starts without tickets.

import (
	"slices"
	"time"

	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
)

const (
	// ticketLease is how long a ticket lasts if its commit is not submitted again. A gateway
	// that dies holds up the writers of those shards for so long. A commit that has taken longer to
	// come back, as it does if it parses a large shard, gets twice that time, up to maxTicketLease.
	ticketLease    = 100 * time.Millisecond
	maxTicketLease = time.Second

	maxTickets         = 4096
	maxShardsPerTicket = 16
	maxHeirsPerTicket  = 128
)

type ticket struct {
	key            bundle.Tag   // of its commit
	heirs          []bundle.Tag // the keys of the riders that have fallen in behind that
	number         uint64
	renewed, until time.Duration // in log time
	shards         []bundle.Tag
	folders        []string
	// widened is the log time at which it got its first folder, and widenedAfter how many tickets had been issued by then.
	widened      time.Duration
	widenedAfter uint64
}

// precedence has the tickets. The zero value has none.
type precedence struct {
	issued  uint64
	byKey   map[bundle.Tag]*ticket
	byHeir  map[bundle.Tag]*ticket
	byShard map[bundle.Tag][]*ticket
	// wide are those that have folders.
	wide []*ticket
	// rider is the seat of the last rider that has come, and convoy the ticket of its convoy, or nil.
	rider  uint64
	convoy *ticket
}

// giveWay sends a commit back that would write ahead of an earlier ticket, and then issues, renews or ends its own.
func (s *Sequencer) giveWay(o *claims, r *Result) {
	p, c := &s.precedence, o.commit
	insists := c.insists || c.seat != 0 // a rider that loses is its convoy's first the next time
	if len(p.byKey) == 0 && !insists {
		return
	}
	own := p.byKey[c.key.tag]
	if own == nil && c.seat != 0 && c.follows == 0 {
		own = p.inherit(c.key.tag)
	}
	rank := own
	if c.follows != 0 && c.follows == p.rider && p.convoy != nil && (own == nil || p.convoy.number < own.number) {
		rank = p.convoy
	}
	var reserved []int
	if r.Status == Placed {
		if reserved = p.reserved(o, rank); reserved != nil {
			//sim:probe commit gave way to a ticket
			*r = Result{Status: Moved, Moved: reserved}
		}
	}
	switch {
	case r.Status == Placed && own != nil && len(o.marks) == 0 && own.heirs != nil:
		// A rider that has left is still judged under its key, and writes nothing. Its convoy needs the ticket.
	case r.Status == Placed && own != nil:
		p.release(own)
		p.releaseFolders(own)
		p.forget(own)
	case r.Status == Moved && insists:
		for _, i := range r.Moved {
			check := c.checks[i]
			if s.writes.last(check.tag) > check.asOf || p.byShard[check.tag] != nil || reserved != nil {
				p.reserve(c.key.tag, check.tag, s.header.Time)
			}
		}
		if r.Written != nil && c.folders.Quick {
			p.reserveFolders(c.key.tag, r.Written.folders, s.header.Time)
		}
	}
	if p.rider, p.convoy = c.seat, rank; r.Status != Placed || r.stale != nil || len(o.marks) == 0 {
		p.convoy = p.byKey[c.key.tag] // those behind it stray
	}
}

// fallIn adds the contended shards of a rider that strays to the ticket of the one that was sent back before it.
func (s *Sequencer) fallIn(c *evidence) {
	p := &s.precedence
	if c.follows != p.rider || c.follows == s.lastSeat.number || p.convoy == nil {
		return
	}
	p.rider = c.seat
	if t := p.convoy; p.byHeir[c.key.tag] != t && len(t.heirs) < maxHeirsPerTicket {
		p.byHeir[c.key.tag], t.heirs = t, append(t.heirs, c.key.tag)
	}
	for _, check := range c.checks {
		if s.writes.last(check.tag) > check.asOf || p.byShard[check.tag] != nil {
			p.add(p.convoy, check.tag)
		}
	}
}

// inherit gives a convoy's new first rider the ticket that it has fallen in behind, if that still stands.
func (p *precedence) inherit(key bundle.Tag) *ticket {
	t := p.byHeir[key]
	if t != nil {
		p.forget(t)
		t.key, p.byKey[key] = key, t
	}
	return t
}

// forget takes a ticket from its commit and from its heirs.
func (p *precedence) forget(t *ticket) {
	delete(p.byKey, t.key)
	for _, heir := range t.heirs {
		if p.byHeir[heir] == t {
			delete(p.byHeir, heir)
		}
	}
	t.heirs = nil
}

// reserved returns the checks of the shards that an operation writes, and that a ticket ahead of its own has.
func (p *precedence) reserved(o *claims, own *ticket) (checks []int) {
	ahead := func(t *ticket) bool { return own == nil || t.number < own.number }
	for i := range o.marks {
		if m := &o.marks[i]; m.kind == event.KindRevision && (slices.ContainsFunc(p.byShard[m.owner], ahead) || p.inReservedFolder(m, own)) {
			j := slices.IndexFunc(o.commit.checks, func(c check) bool { return c.tag == m.owner })
			if j >= 0 && (o.commit.follows == 0 || o.commit.checks[j].asOf != Claimed) { // or its convoy has had to give way already
				checks = append(checks, j)
			}
		}
	}
	return checks
}

// renew returns a commit's ticket with a new lease, or nil if there is no room for one.
func (p *precedence) renew(key bundle.Tag, now time.Duration) *ticket {
	t := p.byKey[key]
	if t == nil {
		if len(p.byKey) >= maxTickets {
			return nil
		}
		if p.byKey == nil {
			p.byKey, p.byHeir, p.byShard = map[bundle.Tag]*ticket{}, map[bundle.Tag]*ticket{}, map[bundle.Tag][]*ticket{}
		}
		p.issued++
		t = &ticket{key: key, number: p.issued, renewed: now}
		p.byKey[key] = t
	}
	t.renewed, t.until = now, max(t.until, now+min(max(ticketLease, 2*(now-t.renewed)), maxTicketLease))
	return t
}

// reserve adds a shard to a commit's ticket, as far as there is room.
func (p *precedence) reserve(key, shard bundle.Tag, now time.Duration) {
	if t := p.renew(key, now); t != nil {
		p.add(t, shard)
	}
}

func (p *precedence) add(t *ticket, shard bundle.Tag) {
	if len(t.shards) < maxShardsPerTicket && !slices.Contains(t.shards, shard) {
		t.shards, p.byShard[shard] = append(t.shards, shard), append(p.byShard[shard], t)
	}
}

func (p *precedence) release(t *ticket) {
	for _, shard := range t.shards {
		if p.byShard[shard] = slices.DeleteFunc(p.byShard[shard], func(other *ticket) bool { return other == t }); len(p.byShard[shard]) == 0 {
			delete(p.byShard, shard)
		}
	}
	t.shards = nil
}

// expire releases the shards of tickets whose leases have run out. Each keeps its number for a while, in case its commit is only slow.
func (p *precedence) expire(now time.Duration) {
	for _, t := range p.byKey {
		if t.until < now {
			p.release(t)
		}
		if t.widened+ticketLease < now { // a folder has too many writers to wait for a slow commit
			p.releaseFolders(t)
		}
		if t.renewed+maxTicketLease < now {
			if p.forget(t); t == p.convoy {
				p.convoy = nil // nothing would release a shard that is added now
			}
		}
	}
}
