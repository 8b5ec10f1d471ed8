package replica

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"readgate"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

const (
	// sampleSessions is how many of the tables' sessions a cutoff is chosen from, but minSampled for each partition.
	sampleSessions, minSampled = 1024, 16
	// For each sampledPerPage of those, one page of sessions is read too.
	sampledPerPage = 4
)

// A sampled is one session of a sample. It stands for number sessions like it.
type sampled struct {
	active        readgate.Position
	bytes, number float64
}

// A sampling is the sessions that have been drawn from one place of a replica's.
type sampling struct {
	cutoff readgate.Position
	drawn  []sampled
	bytes  float64
}

func (s *sampling) add(record []byte) {
	var stored cachedSession
	_ = stored.read(record, nowhere) // damage is reported by whatever needs the record
	// One that the cutoff covers may have been shrunk, for the next checkpoint.
	if active := stored.Active().Position; active > s.cutoff {
		s.drawn, s.bytes = append(s.drawn, sampled{active: active, bytes: float64(stored.storedBytes)}), s.bytes+float64(stored.storedBytes)
	}
}

// standingFor returns the drawn sessions, weighted so that together they stand for a number of bytes.
func (s *sampling) standingFor(bytes int64) []sampled {
	for i := range s.drawn {
		s.drawn[i].number = float64(bytes) / s.bytes
	}
	return s.drawn
}

// sample draws sessions that no cutoff covers. The caller does not hold mu.
func (r *replica) sample(size int) ([]sampled, error) {
	var at checkpoint
	var first, end uint64
	t := &r.pages.sessions
	if r.with(func() { at = r.at; first, end = t.Saved() }) != nil {
		return nil, nil // a replica that has gone counts for nothing
	}
	table, pages := sampling{cutoff: r.shrinking.cutoff.Position}, sampling{cutoff: r.shrinking.cutoff.Position}
	step := (end-first)*sampledPerPage/uint64(size) + 1
	for number := first + rand.N(step); number < end; number += step {
		page, err := r.readPage(t.PageKey(number))
		if err != nil {
			return nil, nil // it has gone, or has reported the failure
		}
		var current [][]byte
		_ = r.with(func() {
			for record := range paged.Page(page).Records() {
				if t.Current(number, record) {
					current = append(current, record.Value)
				}
			}
		})
		for _, record := range current {
			pages.add(record)
		}
	}
	// IDs are hashes, so the first few are a fair sample.
	err := pebbledb.Scan(r.store.db, r.key(sessions), r.key(sessions+1), func(_, record []byte) bool {
		table.add(record)
		return len(table.drawn) < size
	})
	return append(pages.standingFor(at.pagedSessionBytes), table.standingFor(at.sessionBytes-at.pagedSessionBytes)...), err
}

// chooseCutoff returns a position that prunes about a fraction of some replicas' sessions' bytes, or 0.
func (s *Store) chooseCutoff(replicas []*replica, fraction float64) (readgate.Position, error) {
	var all []sampled
	for _, r := range replicas {
		drawn, err := r.sample(max(minSampled, sampleSessions/len(replicas)))
		if err != nil {
			return 0, err
		}
		all = append(all, drawn...)
	}
	slices.SortFunc(all, func(a, b sampled) int { return cmp.Compare(a.active, b.active) })
	var bytes, number float64 // that are still to be pruned
	for _, one := range all {
		bytes, number = bytes+fraction*one.number*one.bytes, number+fraction*one.number
	}
	var idle readgate.Position
	// One large session can outweigh the rest of a sample, so the fraction bounds their number too.
	for ; len(all) > 0 && bytes > 0 && number >= 0; all = all[1:] {
		idle, bytes, number = all[0].active, bytes-all[0].number*all[0].bytes, number-all[0].number
	}
	return idle, nil
}
