package tombstone

import (
	"math"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A Span is a range of one epoch's marks.
type Span struct {
	Epoch readgate.Epoch
	Range
}

// Fields implements wire.Message.
func (s *Span) Fields(c *wire.Codec) {
	wire.Int(c, &s.Epoch)
	s.Range.Fields(c)
}

// From returns the first span that may have marks, at or after a mark of an epoch.
func (s *Set) From(epoch readgate.Epoch, first Mark) (_ Span, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, same := s.shelfFrom(epoch)
	switch {
	case same:
		return Span{epoch, Range{first, everything.Last}}, true
	case i < len(s.shelves):
		return Span{s.shelves[i].epoch, everything}, true
	}
	return Span{}, false
}

// FirstPart returns the start of a span that has about limit marks.
func (s *Set) FirstPart(span Span, limit int) Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, found := s.shelfFrom(span.Epoch); found {
		span.Range = span.firstPart(countOf(s.shelves[i].runs)+int64(s.shelves[i].pendingCount()), limit)
	}
	return span
}

// Read returns all the marks in a span, sorted. It reads files. It fails with ErrDamaged if they have been dropped, too.
func (s *Set) Read(span Span) (Marks, error) {
	var marks Marks
	var runs []*run
	s.mu.Lock()
	lost := s.closed || s.refusesKeys(span.Epoch)
	if i, found := s.shelfFrom(span.Epoch); found {
		sh := s.shelves[i]
		marks, runs, lost = slices.Clone(sh.pending().within(span.Range)), sh.runs, lost || sh.hasHoleIn(span.Range)
	}
	s.mu.Unlock()
	if lost {
		return nil, ErrDamaged
	}
	for _, r := range slices.Backward(runs) {
		more, err := s.readWhole(nil, r, span.Range)
		if err != nil {
			return nil, err
		}
		marks = union(nil, marks, more)
	}
	return marks, nil
}

// firstPart returns the start of a range that has about limit marks, if there are so many in all.
func (r Range) firstPart(all int64, limit int) Range {
	if width := Mark(math.MaxUint64 / uint64(all/int64(limit)+1)); width < r.Last-r.First {
		r.Last = r.First + width
	}
	return r
}

// A Hole is a span in which a set has lost marks.
type Hole struct {
	Span
	losses int // the set's, when it was reported
}

// Holes returns the set's holes.
func (s *Set) Holes() (holes []Hole) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.shelves {
		for _, h := range sh.holes {
			holes = append(holes, Hole{Span{sh.epoch, h}, s.losses})
		}
	}
	return holes
}

// Whole reports whether the set has no hole. It takes no lock.
func (s *Set) Whole() bool { return !s.holed.Load() }

func (s *Set) noteHoles() {
	s.holed.Store(slices.ContainsFunc(s.shelves, func(sh *shelf) bool { return len(sh.holes) > 0 }))
}

// Mend fills a part of a hole with what Read has given at another replica. That must include every mark
// that this set had been given when it reported the hole. It does nothing if the set has lost more since.
func (s *Set) Mend(hole Hole, part Range, marks Marks) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh := s.shelf(hole.Epoch); sh != nil && hole.losses == s.losses {
		//sim:probe tombstones mended
		//sim:plant hole-closed-unfilled skip
		sh.add(marks...)
		sh.mend(part)
		s.noteHoles()
		s.changed = true
		s.store.wake()
	}
}
