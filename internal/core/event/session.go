package event

import (
	"encoding/binary"

	"readgate"
	"readgate/internal/net/wire"
)

// OfSession reports whether an event of this kind is owned by a session, and changes its state.
func (k Kind) OfSession() bool {
	switch k {
	case KindRead, KindDelivered, KindBroken, KindWithdrawn, KindLate, KindCancel, KindDecision, KindOffer, KindGlimpse:
		return true
	default:
		return false
	}
}

// A KeyHash stands for a key among those of one session. Two keys may share one.
type KeyHash uint32

// HashOfKey returns the KeyHash of a key's ID.
func HashOfKey(key readgate.ID) KeyHash { return KeyHash(binary.LittleEndian.Uint32(key[:])) }

// Keyed reports whether a client chose the decision's key, and so may send it again.
func (d *Decision) Keyed() bool { return isKeyed(d.Outcome) }

func isKeyed(outcome []byte) bool {
	internal, c := false, wire.Reader(outcome)
	c.Bool(&internal) // the first field of an Outcome
	return !internal
}

// OutlineDecision reads the start of an encoded Decision: whether it accepts a commit, its key, and what Keyed reports.
func OutlineDecision(encoded []byte) (accepted bool, key readgate.ID, keyed bool) {
	var effect Effect
	var number uint64
	var text []byte
	c := wire.Reader(encoded)
	wire.Int(&c, &effect)
	wire.Int(&c, &number) // the view
	for wire.Int(&c, &number); number > 0 && c.Buffer() != nil; number-- {
		c.Bytes(&text) // a shard that is written
	}
	c.Array(key[:])
	c.Bytes(&text)
	return effect == Accepted || effect == AcceptedOnly, key, isKeyed(text)
}
