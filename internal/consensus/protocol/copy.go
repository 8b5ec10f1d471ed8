package protocol

import (
	"github.com/zeebo/xxh3"

	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

// A Copy is a new bundle. Its relay sends it once to each holder of its group, itself included.
type Copy struct {
	Name   bundle.Name
	Bundle []byte
}

// Fields implements wire.Message.
func (p *Copy) Fields(c *wire.Codec) {
	p.Name.Fields(c)
	c.Bytes(&p.Bundle)
}

// Whole reports whether the bytes are those that the name stands for.
func (p *Copy) Whole() bool {
	return len(p.Bundle) == p.Name.Bytes && xxh3.Hash(p.Bundle) == p.Name.Checksum
}

// Stored answers a Copy, once that is synced to the holder's disk. A holder that will not keep a bundle says nothing.
type Stored struct {
	// Relay and Number are those of the bundle's name.
	Relay, Number uint64
	// Incarnation is the holder's.
	Incarnation uint64
}

// Fields implements wire.Message.
func (s *Stored) Fields(c *wire.Codec) {
	wire.Int(c, &s.Relay)
	wire.Int(c, &s.Number)
	wire.Int(c, &s.Incarnation)
}

// Wanted asks a holder for some bundles.
type Wanted []bundle.Name

// Fields implements wire.Message.
func (w *Wanted) Fields(c *wire.Codec) { wire.Slice(c, (*[]bundle.Name)(w)) }

// Lent has those of them that it has, in the same order.
type Lent []Copy

// Fields implements wire.Message.
func (l *Lent) Fields(c *wire.Codec) { wire.Slice(c, (*[]Copy)(l)) }
