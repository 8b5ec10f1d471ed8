package readgate

import "encoding/binary"

// An Epoch is a generation of agents. Their sessions and keys are hashed with it, so that all that
// remains of them can be dropped once an operator has retired it. Epoch 0 is that of plain hashes.
type Epoch uint16

// An ID shows its epoch, so that no event or record has to carry one: its bytes 2 to 7 are the epoch, masked by
// the eight that follow. That leaves 80 bits to tell the names of one epoch apart.
//
// One plain hash in 2^48 happens to show any given epoch. It is then treated as that epoch's in every way,
// and so is refused once that is retired. It is never taken for new.

const epochBits = 48

func (id ID) epochMask() uint64 {
	const odd = 0x9e3779b97f4a7c15
	return binary.BigEndian.Uint64(id[8:]) * odd >> (64 - epochBits)
}

// In returns the ID that stands for the same name in an epoch. The ID must be a hash that covers the epoch.
func (id ID) In(epoch Epoch) ID {
	if epoch != 0 {
		binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])>>epochBits<<epochBits|(id.epochMask()^uint64(epoch)))
	}
	return id
}

// Epoch returns the epoch of a session's or a key's ID.
func (id ID) Epoch() Epoch {
	if shown := binary.BigEndian.Uint64(id[:])&(1<<epochBits-1) ^ id.epochMask(); shown == uint64(Epoch(shown)) {
		return Epoch(shown)
	}
	return 0
}
