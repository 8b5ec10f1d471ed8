package replica

import (
	"encoding/binary"
	"math"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/pebbledb"
)

// A filter is a Bloom filter of the IDs in some tables. Nearly every key, and with a name
// per task nearly every session, is new; this says so without a trip to the database.
type filter struct {
	bitmap
	// complete is set once it has every ID that the database had when it was made.
	// Until then former, if there is one, has them.
	complete bool
	former   bitmap
	added    int // since it was made, apart from those
}

type bitmap []uint64

// bits returns four bits in one word. An ID is a hash already.
func (b bitmap) bits(id readgate.ID) (word *uint64, mask uint64) {
	mask = 1<<(id[4]%64) | 1<<(id[5]%64) | 1<<(id[6]%64) | 1<<(id[7]%64)
	return &b[binary.LittleEndian.Uint64(id[8:])%uint64(len(b))], mask
}

func (b bitmap) expect(id readgate.ID) {
	word, _ := b.bits(id)
	prefetch.Object(word)
}

func (b bitmap) set(id readgate.ID) {
	word, mask := b.bits(id)
	*word |= mask
}

func (b bitmap) has(id readgate.ID) bool {
	word, mask := b.bits(id)
	return *word&mask == mask
}

func newBitmap(bytes int64) bitmap { return make(bitmap, max(1, bytes/8)) }

func newFilter(bytes int64) filter { return filter{bitmap: newBitmap(bytes)} }

func (f *filter) add(id readgate.ID) {
	if !f.has(id) {
		f.set(id)
		f.added++
	}
}

func (f *filter) mayHave(id readgate.ID) bool {
	return f.has(id) || !f.complete && (f.former == nil || f.former.has(id))
}

// decisionOf returns the ID that is added to a filter when a session has an event that raisesStakes.
func decisionOf(session readgate.ID) readgate.ID {
	binary.LittleEndian.PutUint32(session[4:], ^binary.LittleEndian.Uint32(session[4:]))
	return session
}

const (
	// A filter is worn by between one and two times wornPerWord new IDs for each word.
	wornPerWord = 2
	// With uselessPerWord it is wrong more often than not.
	uselessPerWord = 32
)

// collectFilters fills a replica's filter from the database, if it is incomplete. A Bloom filter cannot
// forget IDs, so one that is worn is replaced by an empty one, which the next call fills. A checkpoint comes
// between the two calls, so the database then has every ID that the old filter had and that is still needed.
func (s *Store) collectFilters(r *replica) error {
	if !r.stored.complete { // only this goroutine sets it
		return s.fill(r, &r.stored, sessions, outcomes)
	}
	_ = r.with(func() { // if it has gone, nothing asks
		// Partitions wear at different times, so that the work is spread out.
		if f := &r.stored; f.added*cluster.MaxPartitions > len(f.bitmap)*wornPerWord*(cluster.MaxPartitions+r.number) {
			//sim:probe filter renewed
			*f = filter{bitmap: make(bitmap, len(f.bitmap)), former: f.bitmap}
		}
	})
	return nil
}

// fill completes a filter, unless that has been done. The replica serves meanwhile.
func (s *Store) fill(r *replica, f *filter, tables ...table) error {
	if f.complete {
		return nil
	}
	found, room := make(bitmap, len(f.bitmap)), uselessPerWord*len(f.bitmap)
	for _, t := range tables {
		err := pebbledb.ScanKeys(s.db, r.key(t), r.key(t+1), func(key []byte, _ int) bool {
			found.set(readgate.ID(key[2:]))
			room--
			return room > 0
		})
		if err != nil {
			return err
		}
	}
	_ = r.with(func() { // if it has gone, nothing asks
		for i, word := range found {
			if f.bitmap[i] |= word; room <= 0 {
				f.bitmap[i] = math.MaxUint64
			}
		}
		f.complete, f.former = true, nil
	})
	return nil
}
