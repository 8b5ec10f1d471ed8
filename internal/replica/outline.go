package replica

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// An outline is an event.Revision without its strings, which would each be an allocation.
// Its slices point into the encoding.
type outline struct {
	shard   []byte
	session []byte
	bytes   int
	form    event.Form
	data    []byte
	blob    event.BlobID
	base    readgate.Position

	contentType       []byte
	checksum          uint64
	depth, deltaBytes int
}

// read decodes an encoded event.Revision. It must follow event.Revision.Fields, and a test holds it to that.
func (o *outline) read(encoded []byte) error {
	c := wire.Reader(encoded)
	*o = outline{}
	c.Bytes(&o.shard)
	c.Bytes(&o.session)
	c.Bytes(&o.contentType)
	wire.Int(&c, &o.bytes)
	wire.Int(&c, &o.checksum)
	switch wire.Int(&c, &o.form); o.form {
	case event.Deleted:
	case event.Inline:
		c.Bytes(&o.data)
	case event.Staged:
		o.blob.Fields(&c)
	case event.Delta:
		c.Bytes(&o.data)
		wire.Int(&c, &o.base)
		wire.Int(&c, &o.depth)
		wire.Int(&c, &o.deltaBytes)
	default:
		c.Fail()
	}
	return c.Finish()
}

// readStored decodes an encoded Revision.
func (o *outline) readStored(encoded []byte) error {
	var wallMillis int64
	c := wire.Reader(encoded)
	wire.Int(&c, &wallMillis)
	return o.read(c.Buffer())
}
