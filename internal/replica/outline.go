package replica

import (
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// An outline is an event.Revision without its strings, which would each be an allocation.
type outline struct{ event.RevisionOf[[]byte] }

// read decodes an encoded event.Revision.
func (o *outline) read(encoded []byte) error {
	c := wire.Reader(encoded)
	o.Fields(&c)
	return c.Finish()
}

// readStored decodes an encoded Revision.
func (o *outline) readStored(encoded []byte) error {
	var wallMillis int64
	c := wire.Reader(encoded)
	wire.Int(&c, &wallMillis)
	return o.read(c.Buffer())
}
