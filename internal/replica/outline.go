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
}

// read decodes an encoded event.Revision. It must follow event.Revision.Fields, and a test holds it to that.
func (o *outline) read(encoded []byte) error {
	var skipped []byte
	var number uint64
	c := wire.Reader(encoded)
	*o = outline{}
	c.Bytes(&o.shard)
	c.Bytes(&o.session)
	c.Bytes(&skipped) // the content's type
	wire.Int(&c, &o.bytes)
	wire.Int(&c, &number) // the checksum
	switch wire.Int(&c, &o.form); o.form {
	case event.Deleted:
	case event.Inline:
		c.Bytes(&o.data)
	case event.Staged:
		o.blob.Fields(&c)
	case event.Delta:
		c.Bytes(&o.data)
		wire.Int(&c, &o.base)
		wire.Int(&c, &number) // the depth
		wire.Int(&c, &number) // the size of the deltas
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
