package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A Glimpse says that a session is about to be told the versions of some shards, and none of their content.
type Glimpse struct {
	// Shown were all current at AsOf.
	Shown []Fact
	AsOf  readgate.Position
	// First is set if the answer is late. It is the position of the first event that said this.
	First readgate.Position
	// Refusal is set if the answer turns down a write of those shards. It needs version 8.
	Refusal bool
}

// Fields implements wire.Message.
func (g *Glimpse) Fields(c *wire.Codec) {
	wire.Slice(c, &g.Shown)
	wire.Int(c, &g.AsOf)
	wire.Int(c, &g.First)
	if refusal := c.Added(1, g.Refusal); c.Reading() {
		g.Refusal = refusal
	}
}
