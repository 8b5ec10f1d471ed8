package merge

import (
	"iter"
	"math/bits"
)

// A span's place is its exact digest, and how many spans with that come before it. So two texts have
// the same entries if they have the same places.
func (s *span) place() uint64 { return s.exact + uint64(s.nth)*0x9e3779b97f4a7c15 }

func (s *span) isRepeated() bool { return s.nth+s.repeats > 0 }

// index numbers the spans that are the same, and makes the table that finds a span by its place.
// The places are hashes already, and with a Go map a merge would take three times as long.
func (t *Text) index() {
	t.table = make([]int32, 1<<bits.Len(uint(2*len(t.spans))))
	for i := range t.spans {
		s := &t.spans[i]
		s.nth, s.repeats = 0, 0
		slot := t.slot(s.exact)
		if *slot != 0 {
			first := &t.spans[*slot-1]
			first.repeats++
			s.nth = first.repeats
			slot = t.slot(s.place())
		}
		if *slot = int32(i + 1); s.frame && t.isObject {
			t.frame += s.exact
		} else if s.frame {
			t.frame = mix(t.frame, s.exact)
		}
	}
}

// slot returns where the table has a place, or would have it. It holds one more than the span's index.
func (t *Text) slot(place uint64) *int32 {
	for at := place; ; at++ {
		if slot := &t.table[at&uint64(len(t.table)-1)]; *slot == 0 || t.spans[*slot-1].place() == place {
			return slot
		}
	}
}

// find returns the index of the span at a place of a parsed text, or -1.
func (t *Text) find(place uint64) int { return int(*t.slot(place)) - 1 }

// findAt is find, but first tries where the place is likely to be. It returns where the next is.
func (t *Text) findAt(place uint64, likely int) (found, next int) {
	if found = likely; likely >= len(t.spans) || t.spans[likely].place() != place {
		found = t.find(place)
	}
	if found < 0 {
		return found, likely + 1
	}
	return found, found + 1
}

// times counts the spans with some key in a text, which may be nil.
func (t *Text) times(key uint64) int {
	if t == nil {
		return 0
	}
	t.counting.Do(func() {
		t.keys = make(map[uint64]int, len(t.parsed().spans))
		for i := range t.spans {
			t.keys[t.spans[i].key]++
		}
	})
	return t.keys[key]
}

// beyond yields the spans that a text has more often than another. Either may be nil.
func (t *Text) beyond(other *Text) iter.Seq[*span] {
	return func(yield func(*span) bool) {
		if t == nil {
			return
		} else if t.parsed(); other != nil {
			other.parsed()
		}
		for i, found, likely := 0, -1, 0; i < len(t.spans); i++ {
			if other != nil {
				found, likely = other.findAt(t.spans[i].place(), likely)
			}
			if found < 0 && !yield(&t.spans[i]) {
				return
			}
		}
	}
}
