package sequencer

import "readgate/internal/core/event"

// hashedWrites finds the latest maxWritesToTest writes by their shards' hashes. Writes are numbered from 1, in their order.
//
// Without it a pack would cost a search for each write since its claim. A leader that fell behind
// would then have more to do for every commit, and fall further behind. See journal/cold-leader.md.
type hashedWrites struct {
	count uint32
	// newest has the number of each bucket's last write. A pack's sorted hashes go through the buckets in order.
	newest [1 << hashBucketBits]uint32
	ring   [maxWritesToTest]hashedWrite // by number
}

// A hashedWrite has the number of the one before it in its bucket.
type hashedWrite struct {
	hash    event.ShardHash
	earlier uint32
}

const hashBucketBits = 15

func (h *hashedWrites) bucketOf(hash event.ShardHash) *uint32 {
	return &h.newest[hash>>(32-hashBucketBits)]
}

func (h *hashedWrites) add(hash event.ShardHash) {
	h.count++
	bucket := h.bucketOf(hash)
	h.ring[h.count%maxWritesToTest], *bucket = hashedWrite{hash, *bucket}, h.count
}

// has reports whether one of the last few writes has a hash. A number from before the count wrapped can only lengthen the search.
func (h *hashedWrites) has(hash event.ShardHash, last uint32) bool {
	for number, least := *h.bucketOf(hash), uint32(0); ; {
		age := h.count - number
		if age >= last || age < least {
			return false
		}
		w := &h.ring[number%maxWritesToTest]
		if w.hash == hash {
			return true
		}
		number, least = w.earlier, age+1
	}
}

// anyIn reports whether one of the last few writes has one of some hashes, at an index that counts.
func (h *hashedWrites) anyIn(hashes event.ShardHashes, last uint32, counts func(index int) bool) bool {
	const lookUpsPerSearch = 12 // that take the same time
	if int(last)*lookUpsPerSearch < hashes.Len() {
		for age := range last {
			if i, found := hashes.Find(h.ring[(h.count-age)%maxWritesToTest].hash); found && counts(i) {
				return true
			}
		}
		return false
	}
	for i := range hashes.Len() {
		if hash := hashes.At(i); h.count-*h.bucketOf(hash) < last && h.has(hash, last) && counts(i) {
			return true
		}
	}
	return false
}
