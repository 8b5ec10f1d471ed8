package partition

import (
	"encoding/binary"
	"errors"

	"readgate"
	"readgate/internal/pebbledb"
)

// A filter is a Bloom filter of IDs. Nearly every key, and with a name per task
// nearly every session, is new; this says so without a trip to the database.
// Its size is fixed, so after very many IDs it just stops helping.
type filter struct {
	words []uint64
	// complete is set once it has every ID that the database had when it was made.
	complete bool
}

func newFilter(bytes int64) filter { return filter{words: make([]uint64, max(1, bytes/8))} }

// bits returns four bits in one word. An ID is a hash already.
func (f *filter) bits(id readgate.ID) (word *uint64, mask uint64) {
	mask = 1<<(id[4]%64) | 1<<(id[5]%64) | 1<<(id[6]%64) | 1<<(id[7]%64)
	return &f.words[binary.LittleEndian.Uint64(id[8:])%uint64(len(f.words))], mask
}

func (f *filter) add(id readgate.ID) {
	word, mask := f.bits(id)
	*word |= mask
}

func (f *filter) mayHave(id readgate.ID) bool {
	word, mask := f.bits(id)
	return !f.complete || *word&mask == mask
}

// decisionOf returns what stands in a filter for a session's having had a decision.
func decisionOf(session readgate.ID) readgate.ID {
	binary.LittleEndian.PutUint32(session[4:], ^binary.LittleEndian.Uint32(session[4:]))
	return session
}

// fillFilter completes a replica's filter, unless that has been done. The replica
// serves meanwhile. It reads one snapshot, so no ID can slip from one table to another.
func (s *Store) fillFilter(r *replica) error {
	if r.known.complete { // only this goroutine sets it
		return nil
	}
	found := filter{words: make([]uint64, len(r.known.words))}
	snapshot := s.db.NewSnapshot()
	for _, t := range []table{sessions, prunedNames, outcomes, expiredKeys} {
		err := pebbledb.Scan(snapshot, r.key(t), r.key(t+1), func(key, _ []byte) bool {
			found.add(readgate.ID(key[2:]))
			return true
		})
		if err != nil {
			return errors.Join(err, snapshot.Close())
		}
	}
	_ = r.with(func() { // if it has gone, nothing asks
		for i, word := range found.words {
			r.known.words[i] |= word
		}
		r.known.complete = true
	})
	return snapshot.Close()
}
