package event

import (
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

// A BlobID names content that is kept outside the log. The same ID always stands for the same bytes.
type BlobID struct {
	Shard readgate.ID
	Born  time.Duration
	Nonce uint64
}

// Fields implements wire.Message.
func (id *BlobID) Fields(c *wire.Codec) {
	c.Array(id.Shard[:])
	wire.Int(c, &id.Born)
	wire.Int(c, &id.Nonce)
}
