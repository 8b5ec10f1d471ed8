package blob

import (
	"hash/maphash"

	"readgate/internal/base/assert"
)

// A table says where each blob is. It is the store's only memory that grows with their number, so it
// holds digests in place of IDs, and no pointer. The IDs are in the segments' index files; see list.go.
type table map[digest]slot

// tableBytesPerBlob is what a table takes just after it has grown. Just before, it takes half as much.
const tableBytesPerBlob = 58

// A digest is 96 bits of a hash whose seeds only this process knows. Among a billion
// blobs, one lookup in 10^20 finds the wrong one, and a read would then take that for damage.
type digest [3]uint32

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestOf(id ID) digest {
	a, b := maphash.Comparable(digestSeeds[0], id), maphash.Comparable(digestSeeds[1], id)
	return digest{uint32(a), uint32(a >> 32), uint32(b)}
}

// A Claim is a small number that the store's user may leave on a blob, up to MaxClaim. It lasts until
// the blob is deleted or the store is closed. A blob that has been given none has 0.
type Claim uint8

const (
	claimBits = 4
	// MaxClaim is the largest Claim.
	MaxClaim Claim = 1<<claimBits - 1
)

// A location is where a blob's record is. Segment numbers start at 1, so a zero location is none.
type location struct {
	segment uint32
	extent
}

// A slot is a location and a claim.
type slot struct{ segment, offset, bytesAndClaim uint32 }

func newSlot(at location, claim Claim) slot {
	assert.That(at.dataBytes>>(32-claimBits) == 0 && claim <= MaxClaim, "a blob's size and claim fit 32 bits")
	return slot{at.segment, at.offset, at.dataBytes<<claimBits | uint32(claim)}
}

func (s slot) location() location {
	return location{s.segment, extent{s.offset, s.bytesAndClaim >> claimBits}}
}

func (s slot) claim() Claim { return Claim(s.bytesAndClaim) & MaxClaim }

// Claim is Has, and leaves a claim on the blob if that is true.
func (s *Store) Claim(id ID, claim Claim) bool {
	key := digestOf(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	found, stored := s.blobs[key]
	if !stored || s.unreadable[key] {
		return false
	}
	s.blobs[key] = newSlot(found.location(), claim)
	return true
}

// ClaimOf returns a blob's claim, and whether it is stored.
func (s *Store) ClaimOf(id ID) (_ Claim, stored bool) {
	key := digestOf(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	found, stored := s.blobs[key]
	return found.claim(), stored
}

// MemoryBytes returns the most that the store may be using to find its blobs.
func (s *Store) MemoryBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.blobs)) * tableBytesPerBlob
}

// place records where a blob is. One that moves keeps its claim. It requires s.mu.
func (s *Store) place(key digest, at location) {
	s.blobs[key] = newSlot(at, s.vacate(key))
	s.segments[at.segment].liveBytes += at.recordBytes()
}

// drop forgets where a blob is. It requires s.mu.
func (s *Store) drop(key digest) {
	s.vacate(key)
	delete(s.blobs, key)
}

// vacate counts a blob's present record, if it has one, as garbage, and returns its claim. It requires s.mu.
func (s *Store) vacate(key digest) Claim {
	found, ok := s.blobs[key]
	if !ok {
		return 0
	}
	s.acquit(key)
	seg, bytes := s.segments[found.segment], found.location().recordBytes()
	seg.liveBytes -= bytes
	if seg.sealed {
		s.sealedLiveBytes -= bytes
		s.wakeCompactor(seg)
	}
	return found.claim()
}
