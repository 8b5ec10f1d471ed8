package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A Fact is a read that a commit's outcome amounts to. It held at that outcome's position, however much later it is told.
type Fact struct {
	Subject readgate.Subject
	Version readgate.Position // that it met; 0 stands for the outcome's own position
	Answer  readgate.Digest
}

// Fields implements wire.Message.
func (f *Fact) Fields(c *wire.Codec) {
	Subject(c, &f.Subject)
	wire.Int(c, &f.Version)
	Answer(c, f.Subject, &f.Answer)
}

// Blind is the part of a Decision that concerns operations which need no read.
type Blind struct {
	// Undecided is set if the commit is no decision under rule 4.
	Undecided bool
	// Ends are the facts that an accepted commit has overtaken.
	Ends []readgate.Subject
	// Sequels are its unread shards whose version before may be the session's own.
	Sequels []Sequel
}

// A Sequel is a blind write that follows a version.
type Sequel struct {
	Shard string
	Base  readgate.Position // or, from version 8, the result of Behind
}

const beyondPositions = 1 << 53

// Behind stands for the position that is some places before a commit's own, which is all that a convoy's rider knows of its base.
func Behind(places readgate.Position) readgate.Position { return beyondPositions + places }

// BaseFor returns the version that the write follows, if its commit has a position.
func (s Sequel) BaseFor(at readgate.Position) readgate.Position {
	if s.Base < beyondPositions {
		return s.Base
	}
	return at - (s.Base - beyondPositions)
}

// Fields implements wire.Message.
func (b *Blind) Fields(c *wire.Codec) {
	c.Bool(&b.Undecided)
	for i := range wire.Len(c, &b.Ends) {
		Subject(c, &b.Ends[i])
	}
	for i := range wire.Len(c, &b.Sequels) {
		c.String(&b.Sequels[i].Shard)
		wire.Int(c, &b.Sequels[i].Base)
	}
}

// Decides reports whether later fetches may replace the reads that the commit was validated against.
func (d *Decision) Decides() bool { return d.Blind == nil || !d.Blind.Undecided }
