package mirror

import (
	"sync"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/arena"
	"readgate/internal/storage/delta"
)

// A request asks for some partitions' versions, from a number in the source's list on. Those begin with 1.
type request struct {
	partitions cluster.PartitionSet
	from       uint64
}

func (r *request) Fields(c *wire.Codec) {
	c.Array(r.partitions[:])
	wire.Int(c, &r.from)
}

type answer struct {
	versions []version
	next     uint64 // to ask from
	more     bool   // the source had no room for all

	lent []arena.Body // the content of its whole versions, at their source
}

var answers = sync.Pool{New: func() any { return new(answer) }}

// release gives back an answer from that pool.
func (a *answer) release() {
	for i := range a.lent {
		a.lent[i].Release()
	}
	clear(a.versions)
	*a = answer{versions: a.versions[:0], lent: a.lent[:0]}
	answers.Put(a)
}

func (a *answer) Fields(c *wire.Codec) {
	wire.Slice(c, &a.versions)
	wire.Int(c, &a.next)
	c.Bool(&a.more)
}

// A form says what a version's data is.
type form uint8

const (
	bare    form = iota // it has none: the shard is deleted or large, or the source lacks its content
	whole               // the content
	changed             // a delta from its base
)

// A version is the news of a write.
type version struct {
	shard             readgate.ID
	position, base    readgate.Position
	form              form
	contentType, data []byte
	depth, deltaBytes int
	checksum          delta.Checksum // of whole content, if it is known
}

func (v *version) Fields(c *wire.Codec) {
	c.Array(v.shard[:])
	wire.Int(c, &v.position)
	wire.Int(c, &v.base)
	wire.Int(c, &v.form)
	c.Bytes(&v.contentType)
	c.Bytes(&v.data)
	wire.Int(c, &v.depth)
	wire.Int(c, &v.deltaBytes)
	wire.Int(c, &v.checksum)
}

// keepIn brings an arena's copy of the shard up to the version, and reports whether it could. Otherwise it drops
// that copy, so that the next read asks for the shard beside its round, and not after it.
func (v *version) keepIn(bodies *arena.Arena) (kept bool) {
	next := arena.Body{
		Document: readgate.Document{Version: v.position, Exists: true, ContentType: bodies.Intern(v.contentType)},
		AsOf:     v.position, Depth: v.depth, DeltaBytes: v.deltaBytes, Checksum: v.checksum,
	}
	if v.form == changed && bodies.Advance(v.shard, v.base, v.data, next) {
		return true
	}
	had, inUse := bodies.Has(v.shard)
	if had >= v.position { // this gateway has written it, or read it
		return true
	}
	if next.Content = v.data; v.form == whole && (inUse || bodies.HasRoom()) && bodies.Put(v.shard, next, arena.Urgency(inUse)) {
		//sim:probe body mirrored
		return true
	}
	bodies.Drop(v.shard, v.position)
	return false
}
