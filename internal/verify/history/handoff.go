package history

import (
	"fmt"

	"readgate"
	"readgate/internal/net/wire"
)

// A Recovery is what a Commit has to do with the changes that a rejection can show.
type Recovery struct {
	// Asks is set if its own rejection may show changes, as one by MCP does unless it declines them.
	Asks bool
	// Echo is the receipt that it sent, and Receipt the one that came with Shown.
	Echo, Receipt string
	Shown         []Shown
}

// A Shown is one of a rejection's changes.
type Shown struct {
	Shard   string
	Part    Question
	Version readgate.Position
	Absent  bool
	// Content is what its reader has once any diff is applied. It is zero if the reader did not work that out.
	Content Digest
	// Text is that itself, if it was shown whole. Op.Fields codes it.
	Text string
}

// A Handoff is the rest of a Copy, or of a Reset that keeps reads.
type Handoff struct {
	From string // the session that a Copy takes reads from
	// Names has the shards and prefixes to keep or to copy, unless a Copy is of All.
	Names  []string
	All    bool
	Pruned bool // the answer to a Copy said so
}

// Fields implements wire.Message.
func (r *Recovery) Fields(c *wire.Codec) {
	c.Bool(&r.Asks)
	c.String(&r.Echo)
	c.String(&r.Receipt)
	wire.Slice(c, &r.Shown)
}

// Fields implements wire.Message.
func (s *Shown) Fields(c *wire.Codec) {
	c.String(&s.Shard)
	s.Part.Fields(c)
	wire.Int(c, &s.Version)
	c.Bool(&s.Absent)
	s.Content.Fields(c)
}

// Fields implements wire.Message.
func (h *Handoff) Fields(c *wire.Codec) {
	c.String(&h.From)
	c.Strings(&h.Names)
	c.Bool(&h.All)
	c.Bool(&h.Pruned)
}

func (s Shown) String() string {
	if s.Part.Kind != "" {
		return fmt.Sprintf("%v of %q version %d", s.Part, s.Shard, s.Version)
	}
	return fmt.Sprintf("%q version %d", s.Shard, s.Version)
}

func (h Handoff) String() string {
	switch {
	case h.From == "":
		return "keeping " + some("%q", h.Names)
	case h.All:
		return fmt.Sprintf("from %q", h.From)
	}
	return fmt.Sprintf("%s from %q", some("%q", h.Names), h.From)
}
