// Package delta describes one body as its difference from another.
//
// A delta is a list of edits in the order of the base. It never copies
// backward, so a moved passage costs its length; in return a chain of deltas
// composes in time linear in their size, whatever they contain. Each delta
// carries a checksum of its target: applied to the wrong base, it gives an
// error and no body.
//
// The format, in the encoding of package wire:
//
//	version, target's length, target's CRC-32C, edit...
//
// What is left of the base after the last edit is kept.
package delta

import "readgate/internal/net/wire"

const (
	formatVersion  = 1
	maxHeaderBytes = 10
)

type header struct {
	targetBytes uint32
	checksum    Checksum
}

func (h *header) Fields(c *wire.Codec) {
	version := formatVersion
	if wire.Int(c, &version); version != formatVersion {
		c.Fail()
	}
	wire.Int(c, &h.targetBytes)
	wire.Int(c, &h.checksum)
}

// An edit keeps some bytes of the base and replaces the ones that follow.
type edit struct {
	keepBytes, dropBytes uint32
	insert               []byte
}

func (e *edit) Fields(c *wire.Codec) {
	wire.Int(c, &e.keepBytes)
	wire.Int(c, &e.dropBytes)
	c.Bytes(&e.insert)
}
