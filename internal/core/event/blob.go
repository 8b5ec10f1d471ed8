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

// vitalBits are all set in the nonce of a vital blob, and of no other. Version 7 takes them for random.
const vitalBits = 0xff << 56

// NewNonce makes a nonce of a random number.
func NewNonce(random uint64, vital bool) uint64 {
	if vital {
		return random | vitalBits
	}
	return random >> 1
}

// trashBits are the top byte of the nonce of a blob for the trash. Version 8 takes that blob for an ordinary one.
const trashBits = 0xfe << 56

// NewTrashNonce is NewNonce for an entry of the trash.
func NewTrashNonce(random uint64) uint64 { return random>>8 | trashBits }

// OfTrash reports whether the blob is an entry of the trash, which a disk refuses sooner than any other.
func (id *BlobID) OfTrash() bool { return id.Nonce&vitalBits == trashBits }

// borrowedBits are the top byte of the nonce of any other blob that has text of another shard than its own. Version 9 takes it for an ordinary one.
const borrowedBits = 0xfd << 56

// NewBorrowedNonce is NewNonce for a copy of a shard, or an Attachment.
func NewBorrowedNonce(random uint64) uint64 { return random>>8 | borrowedBits }

// Borrows reports whether the blob may have text of another shard than its own, whose purge must therefore look at it.
func (id *BlobID) Borrows() bool { return id.OfTrash() || id.Nonce&vitalBits == borrowedBits }

// Vital reports whether the blob is a system shard's, such as the table of tokens. It may use the room that a disk keeps in reserve.
func (id *BlobID) Vital() bool { return id.Nonce&vitalBits == vitalBits }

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
