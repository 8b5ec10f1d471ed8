package merge

import (
	"iter"
	"math/bits"
)

// A span's place is its key, and how many spans with that key come before it. So two texts have
// the same entries if they have the same places, and each span has at most one match in another text.
func (s *span) place() uint64 { return s.key + uint64(s.nth)*0x9e3779b97f4a7c15 }

// index numbers the spans that share a key, and makes the table that finds a span by its place.
// The places are hashes already, and with a Go map a merge would take three times as long.
func (t *Text) index() {
	t.table = make([]int32, 1<<bits.Len(uint(2*len(t.spans))))
	for i := range t.spans {
		s := &t.spans[i]
		s.nth, s.repeats = 0, 0
		slot := t.slot(s.key)
		if *slot != 0 {
			first := &t.spans[*slot-1]
			first.repeats++
			s.nth = first.repeats
			slot = t.slot(s.place())
		}
		if *slot = int32(i + 1); s.frame {
			t.frame += s.place()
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
	} else if first := t.parsed().find(key); first >= 0 {
		return 1 + int(t.spans[first].repeats)
	}
	return 0
}

// matches returns, for each span of the text, the index of the span with its place in another, or -1.
func (t *Text) matches(other *Text) []int {
	found := make([]int, len(t.spans))
	for i, likely := 0, 0; i < len(t.spans); i++ {
		found[i], likely = other.findAt(t.spans[i].place(), likely)
	}
	return found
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
