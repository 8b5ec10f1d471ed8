package sequencer

import (
	"math/bits"
	"math/rand/v2"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

// A ReadSet claims that none of many shards has been written since a position.
//
// A Check for each would cost the leader a trip to memory for each. So the gateway first checks
// them all against replicas, and the leader looks only at the few writes that it has ordered since.
// The shards come as a Bloom filter, which is used as it lies in the message. It can send a
// commit back needlessly, about once in 150,000 writes, but it never hides one.
type ReadSet struct {
	Since readgate.Position
	// The seed keeps a busy shard that matches by chance from matching again in the next attempt.
	seed   uint64
	filter []byte
}

const (
	filterBytesPerShard = 4
	filterProbes        = 8
	// maxWritesToTest bounds the leader's work for one claim. An older claim is sent back.
	maxWritesToTest = 1 << 15
)

// NewReadSet returns an empty claim with room for some shards.
func NewReadSet(since readgate.Position, shards int) *ReadSet {
	return &ReadSet{since, rand.Uint64(), make([]byte, filterBytesPerShard*max(shards, 16))}
}

// Add adds a shard to the claim.
func (s *ReadSet) Add(shard readgate.ID) {
	hash, step := s.hashes(bundle.TagOf(shard))
	for range filterProbes {
		cell, mask := s.bit(hash)
		*cell |= mask
		hash += step
	}
}

func (s *ReadSet) mayHave(shard bundle.Tag) bool {
	hash, step := s.hashes(shard)
	for range filterProbes {
		if cell, mask := s.bit(hash); *cell&mask == 0 {
			return false
		}
		hash += step
	}
	return true
}

func (s *ReadSet) hashes(shard bundle.Tag) (first, step uint64) {
	odd := s.seed | 1
	return shard.Head * odd, (bits.RotateLeft64(shard.Head, 32) ^ uint64(shard.Tail)) * odd
}

func (s *ReadSet) bit(hash uint64) (cell *byte, mask byte) {
	i, _ := bits.Mul64(hash, uint64(8*len(s.filter)))
	return &s.filter[i/8], 1 << (i % 8)
}

// Fields implements wire.Message.
func (s *ReadSet) Fields(c *wire.Codec) {
	wire.Int(c, &s.Since)
	wire.Int(c, &s.seed)
	c.Bytes(&s.filter)
	if c.Reading() && len(s.filter) == 0 {
		c.Fail()
	}
}

// proves reports whether the list shows a claim to be true. False means that it is false or that the list cannot tell.
func (r *recentWrites) proves(s *ReadSet) bool {
	//sim:plant unchecked-read-set insert return s.Since >= r.horizon
	if s.Since < r.horizon || r.countAfter(s.Since) > maxWritesToTest {
		return false
	}
	proved := true
	r.after(s.Since, func(_ *writeBlock, w *recentWrite) bool {
		proved = !s.mayHave(w.shard)
		return proved
	})
	return proved
}
