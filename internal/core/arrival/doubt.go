package arrival

import (
	"encoding/binary"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Doubt is a request that one node has seen, that is not in the log, and that may bear on a commit at any node.
// It is the first copy of a commit that has no outcome, the notice of a cancelled call, or a Sighting.
type Doubt struct {
	Tag Tag
	// Witness stands for the process that saw the request.
	Witness uint64
	// Sighting, if it has a Kind, leaves only Dated and FirstByte in use. That is then when the witness gave this word.
	Sighting Sighting

	// Call is set for a notice. Log time had reached After when it came.
	Call  event.CallID
	After time.Duration
	// Serial is random, and tells it from other notices with the same ID. But see IsShared.
	Serial uint64
	// Logged makes it the word that this notice is in the log after all. That ends the doubt, whoever its witness was.
	Logged bool

	// The rest is for a copy. The order had reached From by its first byte, and no further if it is Placed.
	Digest Digest
	From   readgate.Position
	Placed bool
	// FirstByte counts from a table's epoch, or in a message from when that was made. Unless the doubt is
	// Dated, as in its witness's answer to a question, that is too late by the unknown time that news of it took.
	FirstByte time.Duration
	Dated     bool
}

// Fields implements wire.Message.
func (d *Doubt) Fields(c *wire.Codec) {
	d.Tag.Fields(c)
	wire.Int(c, &d.Witness)
	if d.Call.Fields(c); d.Call != 0 {
		wire.Int(c, &d.After)
		wire.Int(c, &d.Serial)
		c.Bool(&d.Logged)
		return
	}
	if d.Sighting.Fields(c); d.Sighting.Kind != 0 {
		c.Bool(&d.Dated)
		wire.Int(c, &d.FirstByte)
		return
	}
	c.Array(d.Digest[:])
	wire.Int(c, &d.From)
	c.Bool(&d.Placed)
	c.Bool(&d.Dated)
	wire.Int(c, &d.FirstByte)
}

// IsShared reports whether a notice may be any of several sessions'. That one of them has logged it then ends no doubt.
func (d *Doubt) IsShared() bool { return d.Serial == 0 }

// Ends reports whether d says that another doubt's notice is in the log.
func (d *Doubt) Ends(other *Doubt) bool {
	return d.Logged && d.Tag == other.Tag && d.Call == other.Call && d.Serial == other.Serial
}

// A Tag is what a commit finds a doubt by.
type Tag struct {
	// ID is a readgate.KeyID for a copy, and a session's ID for a notice.
	ID readgate.ID
	// BySender is set if the session was not known. The ID is then made from Entry.Sender.
	BySender bool
}

// Fields implements wire.Message.
func (t *Tag) Fields(c *wire.Codec) {
	c.Array(t.ID[:])
	c.Bool(&t.BySender)
}

func tagBySender(id readgate.ID, sender, detail uint64) Tag {
	for i, word := range [...]uint64{sender, detail} {
		half := id[8*i:]
		binary.LittleEndian.PutUint64(half, binary.LittleEndian.Uint64(half)^word)
	}
	return Tag{id, true}
}

// NoticesFrom returns the tag of the notices of a sender whose session is not known.
func NoticesFrom(sender uint64) Tag { return tagBySender(readgate.ID{}, sender, 0) }

// SenderOfNotices undoes NoticesFrom, and reports false for any other tag.
func (t Tag) SenderOfNotices() (sender uint64, ok bool) {
	sender = binary.LittleEndian.Uint64(t.ID[:])
	return sender, t == NoticesFrom(sender)
}

// UnreadFrom returns the tag of a sender's requests whose keys are not known.
func UnreadFrom(sender uint64) Tag { return tagBySender(readgate.ID{}, sender, 1) }

// CopiesFrom returns the tag of such a sender's requests that have one path and key.
func CopiesFrom(sender, path uint64, key string) Tag {
	return tagBySender(readgate.KeyID(readgate.ID{}, key), sender, path)
}

// A Source is what a node that could not identify a request would have known of it. The zero value is for one that has no sender.
type Source struct {
	// Sender is its Entry.Sender under the cluster's naming. The one under no naming will not do, since a whole fleet may share it.
	Sender uint64
	Path   uint64
	// Nameless is set for an MCP post whose session depends on the naming. It is made from the sender under none.
	Nameless uint64
	// Origins stand for the sender of a copy that had another token, or whose head never came whole.
	// They are made from the session, from the name that the head gives it, and from the client's address.
	Origins [3]uint64
}

// Senders returns those under which the notice of one of the request's calls may be found.
func (s *Source) Senders() event.Senders { return event.Senders{s.Sender, s.Nameless} }

// Nameless returns Source.Nameless for a sender under no naming. No node tells of a notice under that, and it is found only while its node keeps it.
func Nameless(sender uint64) uint64 { return ^sender }
