package bundle

import (
	"encoding/binary"

	"readgate"
	"readgate/internal/net/wire"
)

// A Tag is the first 75 bits of an ID. It is all that the sequencer knows of a shard or a folder.
// An ID is a SHA-256, so two of ten million share a tag once in 750 million clusters.
type Tag struct {
	Head uint64
	Tail uint16 // of TailBits
}

// TailBits is what a position, which has 53 bits, leaves of a word.
const TailBits = 11

// TagOf returns an ID's tag.
func TagOf(id readgate.ID) Tag {
	return Tag{binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint16(id[8:]) >> (16 - TailBits)}
}

// Short returns the first 64 bits of a tag, which are enough for a session, a key or a token.
func (t Tag) Short() Tag { return Tag{Head: t.Head} }

// Partition returns the partition of the tag's ID, among so many.
func (t Tag) Partition(partitions int) int { return int(uint32(t.Head>>48) % uint32(partitions)) }

// Fields implements wire.Message.
func (t *Tag) Fields(c *wire.Codec) {
	t.ShortFields(c)
	if buf := c.Buffer(); !c.Reading() {
		*c = wire.Writer(binary.BigEndian.AppendUint16(buf, t.Tail))
	} else if len(buf) >= 2 {
		t.Tail, *c = binary.BigEndian.Uint16(buf)%(1<<TailBits), wire.Reader(buf[2:])
	} else {
		c.Fail()
	}
}

// ShortFields codes what Short keeps.
func (t *Tag) ShortFields(c *wire.Codec) {
	if buf := c.Buffer(); !c.Reading() {
		*c = wire.Writer(binary.BigEndian.AppendUint64(buf, t.Head))
	} else if len(buf) >= 8 {
		*t, *c = Tag{Head: binary.BigEndian.Uint64(buf)}, wire.Reader(buf[8:])
	} else {
		c.Fail()
	}
}
