package feed

import (
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A feedRequest asks for some partitions' events after a log index.
type feedRequest struct {
	after      uint64
	partitions cluster.PartitionSet
}

func (r *feedRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.after)
	c.Array(r.partitions[:])
}

// A subscription asks a member to send stretches as they commit, for timing.FeedLease.
type subscription struct {
	feedRequest
	id      uint64
	address string
	every   time.Duration // the least time between two
}

func (s *subscription) Fields(c *wire.Codec) {
	s.feedRequest.Fields(c)
	wire.Int(c, &s.id)
	c.String(&s.address)
	wire.Int(c, &s.every)
}

// A push is one stretch of a subscription.
type push struct {
	Stretch
	id uint64
}

func (p *push) Fields(c *wire.Codec) {
	p.Stretch.Fields(c)
	wire.Int(c, &p.id)
}

// An Entry is a committed batch of events.
type Entry struct {
	Index uint64
	Batch []byte // empty in the entries that Raft makes for itself
}

// Fields implements wire.Message.
func (e *Entry) Fields(c *wire.Codec) {
	wire.Int(c, &e.Index)
	c.Bytes(&e.Batch)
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
