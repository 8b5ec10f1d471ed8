package archive

import (
	"readgate"
	"readgate/internal/net/wire"
)

// A segment is an archive of what happened between two positions. Its records are Commits in
// their order, each followed by its Versions. Its header has a Span.

// A Span says which commits a segment has: all that come after a position, up to the header's.
type Span struct {
	After readgate.Position
	// Last is the last commit of the cluster's record up to the header's position, unless that is not known.
	Last Anchor
	// More is set if the segment was cut, for its size or at a change of the settings, before it had reached the present.
	More bool
}

// An Anchor tells one commit from any that a copy of the cluster has made at the same position.
type Anchor struct {
	Position readgate.Position
	Sum      uint64
}

// Fields implements wire.Message.
func (s *Span) Fields(c *wire.Codec) {
	wire.Int(c, &s.After)
	wire.Int(c, &s.Last.Position)
	wire.Int(c, &s.Last.Sum)
	c.Bool(&s.More)
}

// A Commit is a decision that wrote shards, or used a client's key, or both.
type Commit struct {
	Position   readgate.Position
	WallMillis int64
	// Key is zero unless a client's was used. Partition is the one that remembers it.
	Key       readgate.ID
	Partition int
}

func (*Commit) kind() kind { return kindCommit }

// Fields implements wire.Message.
func (m *Commit) Fields(c *wire.Codec) {
	wire.Int(c, &m.Position)
	wire.Int(c, &m.WallMillis)
	if c.Added(1, m.Key != readgate.ID{}) {
		c.Array(m.Key[:])
		wire.Int(c, &m.Partition)
	}
}

// A Version is what the Commit before it made of one shard.
type Version struct {
	Name, ContentType string
	Deleted           bool
	// Data is the content, and Checksum its XXH3. But if Base is not 0, Data is a delta from
	// that version, with a checksum of its own. Either was computed when the commit was made.
	Data     []byte
	Checksum uint64
	Base     readgate.Position
}

func (*Version) kind() kind { return kindVersion }

// Fields implements wire.Message.
func (v *Version) Fields(c *wire.Codec) {
	c.String(&v.Name)
	c.String(&v.ContentType)
	c.Bool(&v.Deleted)
	c.Bytes(&v.Data)
	wire.Int(c, &v.Checksum)
	wire.Int(c, &v.Base)
}
