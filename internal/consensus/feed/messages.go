package feed

import (
	"time"

	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Request asks for some partitions' events after a log index.
type Request struct {
	// After is 0 to begin wherever the source's log does.
	After      uint64
	Partitions cluster.PartitionSet
	// Group is 0 in a request to a member. A holder is asked for the events of that group's bundles.
	Group cluster.GroupID
	// rulings has the groups on whose bundles a member is to send the rulings too.
	rulings groupFilter
	// arrears asks for those in place of each entry's batch.
	arrears bool
}

// Fields implements wire.Message.
func (r *Request) Fields(c *wire.Codec) {
	r.subscribedFields(c)
	if c.Added(1, r.arrears) {
		c.Bool(&r.arrears)
	}
}

func (r *Request) subscribedFields(c *wire.Codec) {
	wire.Int(c, &r.After)
	c.Array(r.Partitions[:])
	wire.Int(c, &r.Group)
	wire.Int(c, &r.rulings)
}

// leadsTo reports whether a later request asks for the same as r, from the same index or further on.
func (r Request) leadsTo(later Request) bool {
	earlier := r.After <= later.After
	r.After = later.After
	return earlier && r == later
}

// A groupFilter passes some groups, and perhaps a few others.
type groupFilter uint64

func filterOf(groups ...cluster.GroupID) (f groupFilter) {
	for _, id := range groups {
		f |= 1 << (id % 64)
	}
	return f
}

// A subscription asks a source to send stretches as they commit, for timing.FeedLease.
type subscription struct {
	Request
	id      uint64
	address string
	every   time.Duration // the least time between two
	// leisure is that time while the source is not hurried, or 0. It needs version 9.
	leisure time.Duration
	// behind asks for up to stretchesAhead at once, and another for each hurry. It needs version 9 too.
	behind bool
}

func (s *subscription) Fields(c *wire.Codec) {
	s.subscribedFields(c)
	wire.Int(c, &s.id)
	c.String(&s.address)
	wire.Int(c, &s.every)
	if c.Added(1, s.leisure != 0) {
		wire.Int(c, &s.leisure)
	}
	if c.Added(2, s.behind) {
		c.Bool(&s.behind)
	}
}

// A hurry names a subscription whose node waits for the log: a request does, or the node is behind and has taken a stretch.
type hurry struct{ id uint64 }

func (h *hurry) Fields(c *wire.Codec) { wire.Int(c, &h.id) }

// A push is one stretch of a subscription.
type push struct {
	Stretch
	id uint64
}

func (p *push) Fields(c *wire.Codec) {
	p.Stretch.Fields(c)
	wire.Int(c, &p.id)
}

// A Part is the events that one bundle has for some partitions.
type Part struct {
	// Bundle says which is meant, and where in the order. It has its rulings only for a holder.
	Bundle bundle.Ruled
	// Events are left out by a member, unless the entry carries the bundle.
	Events []byte
}

// PartOf returns a part of a bundle.
func PartOf(r *bundle.Ruled, events []byte) Part {
	return Part{bundle.Ruled{Name: r.Name, After: r.After, Through: r.Through}, events}
}

// Fields implements wire.Message.
func (p *Part) Fields(c *wire.Codec) {
	p.Bundle.Fields(c)
	c.Bytes(&p.Events)
}

// An Entry is a committed batch of events.
type Entry struct {
	Index uint64
	Batch []byte // empty in the entries that Raft makes for itself, and in those from a holder
	// Parts come after Batch, in order. A member lists all from the first stored bundle on, and a holder those of
	// its group. Feed.Next returns none: it has added them to the batch.
	Parts []Part
	// Events come after those of Batch, and are never sent. Only a feed that Decodes has any, and they are good until its next call.
	Events []event.Event
}

// Fields implements wire.Message.
func (e *Entry) Fields(c *wire.Codec) {
	wire.Int(c, &e.Index)
	c.Bytes(&e.Batch)
	wire.Slice(c, &e.Parts)
}

func (e *Entry) bytes() int {
	bytes := len(e.Batch)
	for i := range e.Parts {
		bytes += len(e.Parts[i].Events)
	}
	return bytes
}

// A Stretch is consecutive entries of the log.
type Stretch struct {
	Entries []Entry
	// More is set if its source had already committed later ones.
	More bool
}

// Fields implements wire.Message.
func (s *Stretch) Fields(c *wire.Codec) {
	wire.Slice(c, &s.Entries)
	c.Bool(&s.More)
}

// dropThrough leaves out the entries up to an index, and reports whether any are left.
func (s *Stretch) dropThrough(index uint64) bool {
	for len(s.Entries) > 0 && s.Entries[0].Index <= index {
		s.Entries = s.Entries[1:]
	}
	return len(s.Entries) > 0
}
