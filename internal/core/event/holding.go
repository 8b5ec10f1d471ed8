package event

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A Text names one that a session has had of a declared shard: a version, with the session's own changes if those were merged.
type Text struct {
	Version readgate.Position
	// Edits is the delta from that version, or empty.
	Edits string
	// Refused is a hash of the last PUT that was made from the text and rejected, or 0.
	Refused uint64
}

// Fields implements wire.Message.
func (t *Text) Fields(c *wire.Codec) {
	wire.Int(c, &t.Version)
	c.String(&t.Edits)
	wire.Int(c, &t.Refused)
}

// MaxWarnings is how often an agent that fetches each time is refused an omission.
const MaxWarnings = 2

// A Holding is what the read of a declared shard keeps besides its version. It needs version 9, and is never changed, so views share it.
//
// A read without one is judged by its version alone, like that of any other shard. So whatever loses a holding can only reject.
type Holding struct {
	// Text is what the read stands for. Merged is set if that is the session's own PUT, which never was a version.
	Text
	Merged bool
	// Void is set if the read may stand for other texts too, if its own was too large to keep, or if a rejection has named it.
	Void bool
	// Bare is set if the read has shown the version and none of its text, so that no PUT was made from it. It needs version 10.
	Bare bool
	// Warnings counts the attempts that have been refused for leaving out most of the shard, up to MaxWarnings. It lasts while each
	// text that the session fetches is followed by such a PUT, however that is rejected. It needs version 10.
	Warnings uint8
	// Earlier are the texts that the session had before it was shown this one, newest first, back to its last write.
	Earlier []Text
	// Wrote is the position of that write, or 0. Own is what package merge keeps of all that the session has written.
	Wrote readgate.Position
	Own   string
}

// Fields implements wire.Message.
func (h *Holding) Fields(c *wire.Codec) {
	h.Text.Fields(c)
	c.Bool(&h.Merged)
	h.marksField(c)
	wire.Slice(c, &h.Earlier)
	wire.Int(c, &h.Wrote)
	c.String(&h.Own)
}

// SentText returns the one among Earlier that the session has sent in a merge, or nil. Its Edits are empty if they were too large to keep.
func (h *Holding) SentText() *Text {
	if n := len(h.Earlier) - 1; n >= 0 && h.Earlier[n].Version < h.Wrote { // an unmerged write is a version of its own
		return &h.Earlier[n]
	}
	return nil
}

// WasFetchedAgain reports whether a PUT from the read's very version has been rejected, and the session has since fetched that. It needs version 10.
func (h *Holding) WasFetchedAgain() bool {
	return len(h.Earlier) > 0 && h.Earlier[0].Refused != 0 && h.Earlier[0].Version == h.Version && h.Earlier[0].Edits == ""
}

// marksField codes Void, Bare and Warnings in the byte that version 9 has for the first.
func (h *Holding) marksField(c *wire.Codec) {
	const void, bare, warning = 1, 2, 4
	marks := h.Warnings * warning
	if h.Void {
		marks |= void
	}
	if h.Bare {
		marks |= bare
	}
	if wire.Int(c, &marks); c.Reading() {
		h.Void, h.Bare, h.Warnings = marks&void != 0, marks&bare != 0, marks/warning
	}
}

// A Declared is what a decision says of a declared shard that its commit writes.
//
// An accept gives the Holding of the read that it leaves, without Wrote. A rejection gives only Refused and Warnings.
type Declared struct {
	Shard string
	Holding
	// These are those of the read that a merge was made from.
	AsOf   readgate.Position
	Server Server
}

// Fields implements wire.Message.
func (d *Declared) Fields(c *wire.Codec) {
	c.String(&d.Shard)
	d.Holding.Fields(c)
	wire.Int(c, &d.AsOf)
	wire.Int(c, &d.Server)
}
