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
}

// Fields implements wire.Message.
func (g *Glimpse) Fields(c *wire.Codec) {
	wire.Slice(c, &g.Shown)
	wire.Int(c, &g.AsOf)
	wire.Int(c, &g.First)
}
