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

// An Attachment is a blob with the lists of an Outcome that is too long for the log. Heartbeats wait behind
// an entry, so a rejection that named 10,000 shards there could depose the leader. The blob is an encoded
// Outcome that has only those lists. Its ID has the session in place of a shard, and it is kept as long as the key's outcome.
type Attachment struct {
	Blob  BlobID
	Bytes int64
}

// Fields implements wire.Message.
func (a *Attachment) Fields(c *wire.Codec) {
	a.Blob.Fields(c)
	wire.Int(c, &a.Bytes)
}
