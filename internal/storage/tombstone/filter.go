package tombstone

// A filter is a Bloom filter of a young run's IDs. It is wrong about one time in a hundred.
//
// It is not stored, but made from the run. Its words are in the marks' order, so that takes no cache misses.
type filter []uint64

const filterBitsPerMark = 12

func newFilter(marks int64) filter { return make(filter, marks*filterBitsPerMark/64+1) }

// bits returns six bits in one word. They do not depend on the mark's kind.
func (f filter) bits(m Mark) (word *uint64, mask uint64) {
	mask = 1<<(m>>2&63) | 1<<(m>>8&63) | 1<<(m>>14&63) | 1<<(m>>20&63) | 1<<(m>>26&63) | 1<<(m>>32&63)
	return &f[scale(m&^kindMask, int64(len(f)))], mask
}

func (f filter) add(marks Marks) {
	for _, m := range marks {
		word, mask := f.bits(m)
		*word |= mask
	}
}

// mayHave reports whether the run may have a mark of the same ID.
func (r *run) mayHave(m Mark) bool {
	f := r.filter.Load()
	if f == nil {
		return true
	}
	word, mask := f.bits(m)
	return *word&mask == mask
}
