package blob

import (
	"hash/maphash"
	"sync"

	"readgate/internal/base/assert"
)

// A table says where each blob is. It is the store's only memory that grows with their number, so it
// holds digests in place of IDs, and no pointer. The IDs are in the segments' index files; see list.go.
//
// A lookup in a large one waits for memory several times, so it has a lock for each stripe, which is
// taken after Store.mu. A blob's location and mark change only under both. Its claim needs only the stripe's.
type table [64]stripe

type stripe struct {
	mu    sync.Mutex
	slots map[digest]slot
}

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
	// unreadableBit marks a blob that the disk has refused to read; see damage.go.
	unreadableBit = 1 << 31
)

// A location is where a blob's record is. Segment numbers start at 1, so a zero location is none.
type location struct {
	segment uint32
	extent
}

// A slot is what the table has of a blob. It is zero for one that is not stored.
type slot struct{ segment, offsetAndMark, bytesAndClaim uint32 }

func newSlot(at location, claim Claim) slot {
	assert.That(at.offset < unreadableBit && at.dataBytes>>(32-claimBits) == 0 && claim <= MaxClaim, "a blob's place, size and claim fit a slot")
	return slot{at.segment, at.offset, at.dataBytes<<claimBits | uint32(claim)}
}

func (s slot) location() location {
	return location{s.segment, extent{s.offsetAndMark &^ unreadableBit, s.bytesAndClaim >> claimBits}}
}

func (s slot) claim() Claim     { return Claim(s.bytesAndClaim) & MaxClaim }
func (s slot) stored() bool     { return s.segment != 0 }
func (s slot) unreadable() bool { return s.offsetAndMark&unreadableBit != 0 }
func (s slot) sound() bool      { return s.stored() && !s.unreadable() }

func (t *table) get(key digest) slot { return t.update(key, func(s slot) slot { return s }) }

// update changes a blob's slot, and returns what it was.
func (t *table) update(key digest, change func(slot) slot) (was slot) {
	stripe := &t[key[0]%uint32(len(t))]
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	was = stripe.slots[key]
	switch now := change(was); {
	case now == was:
	case !now.stored():
		delete(stripe.slots, key)
	case stripe.slots == nil:
		stripe.slots = map[digest]slot{key: now}
	default:
		stripe.slots[key] = now
	}
	return was
}

// eachStripe visits each stripe under its lock.
func (t *table) eachStripe(visit func(slots map[digest]slot)) {
	for i := range t {
		t[i].mu.Lock()
		visit(t[i].slots)
		t[i].mu.Unlock()
	}
}

// Has reports whether the blob is stored and synced, and has not turned out to be unreadable.
func (s *Store) Has(id ID) bool { return s.blobs.get(digestOf(id)).sound() }

// Claim is Has, and leaves a claim on the blob if that is true.
func (s *Store) Claim(id ID, claim Claim) bool {
	return s.blobs.update(digestOf(id), func(was slot) slot {
		if !was.sound() {
			return was
		}
		return newSlot(was.location(), claim)
	}).sound()
}

// ClaimOf returns a blob's claim, and whether it is stored.
func (s *Store) ClaimOf(id ID) (_ Claim, stored bool) {
	found := s.blobs.get(digestOf(id))
	return found.claim(), found.stored()
}

// MemoryBytes returns the most that the store may be using to find its blobs.
func (s *Store) MemoryBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count * tableBytesPerBlob
}

// place records where a blob is. One that moves keeps its claim. It requires s.mu.
func (s *Store) place(key digest, at location) {
	s.vacate(s.blobs.update(key, func(was slot) slot { return newSlot(at, was.claim()) }))
	s.segments[at.segment].liveBytes += at.recordBytes()
	s.count++
}

// drop forgets where a blob is. It requires s.mu.
func (s *Store) drop(key digest) { s.vacate(s.blobs.update(key, func(slot) slot { return slot{} })) }

// vacate counts the record that a slot named, if any, as garbage. It requires s.mu.
func (s *Store) vacate(was slot) {
	if !was.stored() {
		return
	}
	seg, bytes := s.segments[was.segment], was.location().recordBytes()
	if s.count--; was.unreadable() {
		s.faulty[seg.number]--
	}
	if seg.liveBytes -= bytes; seg.sealed {
		s.sealedLiveBytes -= bytes
		s.wakeCompactor(seg)
	}
}
