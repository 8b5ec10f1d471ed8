package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A Handoff is the part of a Decision that carries reads from one memory into another.
type Handoff struct {
	// Kept has, in order, the shards and listings whose reads a Compacted decision spares.
	Kept []readgate.Subject
	// Copies are the reads that a Copied decision adds. Pruned is set instead if their session has lost some.
	Copies []Copy
	Pruned bool
	// Inherited, unless it is 0, is a position up to which an earlier memory of the session may have changed a copied listing.
	Inherited readgate.Position
}

// A Copy is a read that another session made.
type Copy struct {
	Subject readgate.Subject
	// Version was current at AsOf.
	Version, AsOf readgate.Position
	Answer        readgate.Digest
	// Empty is set for a listing that stands for a take's finding that its folder is empty.
	Empty bool
}

// Fields implements wire.Message.
func (h *Handoff) Fields(c *wire.Codec) {
	for i := range wire.Len(c, &h.Kept) {
		Subject(c, &h.Kept[i])
	}
	wire.Slice(c, &h.Copies)
	c.Bool(&h.Pruned)
	wire.Int(c, &h.Inherited)
}

// Fields implements wire.Message.
func (r *Copy) Fields(c *wire.Codec) {
	Subject(c, &r.Subject)
	wire.Int(c, &r.Version)
	wire.Int(c, &r.AsOf)
	Answer(c, r.Subject, &r.Answer)
	c.Bool(&r.Empty)
}
