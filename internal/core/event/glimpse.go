package event

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A Glimpse says that a session is about to be told the versions of some shards, and none of their content.
type Glimpse struct {
	// Shown were all current at AsOf.
	Shown []Fact
	AsOf  readgate.Position
	// First is set if the answer is late. It is the position of the first event that said this.
	First readgate.Position
	// KeepsOffer is set on a page from version 8 on. Its reads then do not take the place of those that an echo may confirm.
	KeepsOffer bool
	// Refusal is set if the answer turns down a write of those shards. It needs version 8.
	Refusal bool
	// OfTake is set too if that write is a take. Of the earlier refusals' reads of shards it then replaces only Ends.
	OfTake bool
	Ends   []Told
	// Implied is set on a refusal if the reads that its commit was judged by are stale whenever its own would be.
	Implied bool
	// FirstHand is set on a refusal that is no replay.
	FirstHand bool
	// Version is the one that the cluster spoke, or 0 before version 10.
	Version cluster.Version
	// Redacts is set if the session is told nothing, and is to lose the text that it keeps of the shards, which have been purged. It needs version 10.
	Redacts bool
}

// A Told identifies a refusal's read.
type Told struct {
	Subject readgate.Subject
	AsOf    readgate.Position
}

// Fields implements wire.Message.
func (t *Told) Fields(c *wire.Codec) {
	Subject(c, &t.Subject)
	wire.Int(c, &t.AsOf)
}

// Fields implements wire.Message.
func (g *Glimpse) Fields(c *wire.Codec) {
	wire.Slice(c, &g.Shown)
	wire.Int(c, &g.AsOf)
	wire.Int(c, &g.First)
	if refusal := c.Added(1, g.Refusal); c.Reading() {
		g.Refusal = refusal
	}
	if c.Added(2, g.OfTake) {
		c.Bool(&g.OfTake)
		wire.Slice(c, &g.Ends)
	} else if c.Reading() {
		g.OfTake, g.Ends = false, nil
	}
	if keeps := c.Added(3, g.KeepsOffer); c.Reading() {
		g.KeepsOffer = keeps
	}
	if implied := c.Added(4, g.Implied); c.Reading() {
		g.Implied = implied
	}
	if first := c.Added(5, g.FirstHand); c.Reading() {
		g.FirstHand = first
	}
	if c.Added(6, g.Version != 0) {
		wire.Int(c, &g.Version)
	} else if c.Reading() {
		g.Version = 0
	}
	if redacts := c.Added(20, g.Redacts); c.Reading() {
		g.Redacts = redacts
	}
}
