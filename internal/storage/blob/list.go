package blob

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// A Cursor is a place among the blobs, in the order in which they lie on the disk. Zero is the start.
type Cursor uint32

// List returns the blobs of the first segment after a cursor, and the cursor to go on from, which is zero at the end.
//
// The store goes on serving. A walk to the end lists every blob that was stored throughout, since
// a blob only ever moves to a later segment. One that has moved may be listed twice.
func (s *Store) List(after Cursor) (ids []ID, next Cursor) {
	var seg *segment
	s.mu.Lock()
	for _, other := range s.segments {
		if s.err == nil && Cursor(other.number) > after && other.liveBytes > 0 && (seg == nil || other.number < seg.number) {
			seg = other
		}
	}
	if seg == nil {
		s.mu.Unlock()
		return nil, 0
	}
	s.enter(seg)
	s.mu.Unlock()
	defer s.leave(seg)
	for _, e := range s.liveEntries(seg) {
		ids = append(ids, e.id)
	}
	return ids, Cursor(seg.number)
}

// Anywhere returns the cursor before a random segment, and that of the last.
func (s *Store) Anywhere() (before, last Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := 0
	for number := range s.segments {
		last = max(last, Cursor(number))
		if seen++; rand.N(seen) == 0 {
			before = Cursor(number - 1)
		}
	}
	return before, last
}

// IDs returns all that List does, once each. It is for a store that is known to be small.
func (s *Store) IDs() (all []ID) {
	seen := map[ID]bool{}
	for ids, at := s.List(0); at != 0; ids, at = s.List(at) {
		for _, id := range ids {
			if !seen[id] {
				all, seen[id] = append(all, id), true
			}
		}
	}
	return all
}

// liveEntries lists the blobs that the table places in seg, by their offsets.
func (s *Store) liveEntries(seg *segment) (live []entry) {
	s.mu.Lock()
	entries := seg.entries
	s.mu.Unlock()
	if entries == nil {
		var err error
		if entries, _, err = s.dir.readIndex(seg.name); err != nil {
			entries = s.recall(seg)
		}
	}
	for _, e := range entries {
		if s.blobs.get(digestOf(e.id)).location() == (location{seg.number, e.extent}) {
			live = append(live, e)
		}
	}
	return live
}

// recall lists a segment whose index file has failed, from the table and the records themselves.
// That takes a walk of the whole table, so the segment keeps the result if that is whole.
func (s *Store) recall(seg *segment) (entries []entry) {
	type held struct {
		key digest
		extent
	}
	var all []held
	s.blobs.eachStripe(func(slots map[digest]slot) {
		for key, found := range slots {
			if found.segment == seg.number {
				all = append(all, held{key, found.location().extent})
			}
		}
	})
	slices.SortFunc(all, func(a, b held) int { return cmp.Compare(a.offset, b.offset) })
	var buf []byte
	lost := false
	for _, h := range all {
		buf = slices.Grow(buf[:0], int(h.recordBytes()))[:h.recordBytes()]
		id, _, err := s.readRecord(seg, h.extent, buf, waiting)
		if err == nil && digestOf(id) == h.key {
			entries = append(entries, entry{id, h.extent})
		} else if s.condemn(h.key, seg, h.extent, cmp.Or(err, errDamaged)) {
			lost = true
		}
	}
	if lost && s.opts.LostUnknown != nil {
		s.opts.LostUnknown()
	}
	if len(entries) == len(all) {
		s.mu.Lock()
		seg.entries = entries
		s.mu.Unlock()
	}
	return entries
}
