package tombstone

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A shelf has one partition's marks of one epoch. Its set's mutex guards it.
type shelf struct {
	epoch readgate.Epoch
	// runs has the old ones first, and then the young, oldest first. A list is never changed.
	runs []*run
	// holes are sorted and apart. Lookups fail in them.
	holes []Range

	// The pending marks are in sorted, whose elements never change, and in tail.
	sorted, tail Marks
	// Those in unsaved are in no record yet. The others are in the records that chunks numbers.
	unsaved Marks
	chunks  []uint64
}

// maxTail is about as many marks as can be searched in the time of a few cache misses.
const maxTail = 256

func (sh *shelf) Fields(c *wire.Codec) {
	wire.Int(c, &sh.epoch)
	for i := range wire.Len(c, &sh.runs) {
		if c.Reading() {
			sh.runs[i] = new(run)
		}
		sh.runs[i].Fields(c)
	}
	wire.Slice(c, &sh.holes)
}

func (sh *shelf) add(marks ...Mark) {
	sh.unsaved = append(sh.unsaved, marks...)
	if sh.tail = append(sh.tail, marks...); len(sh.tail) > maxTail {
		sh.pending()
	}
}

// pending returns the pending marks, sorted.
func (sh *shelf) pending() Marks {
	if len(sh.tail) > 0 {
		slices.Sort(sh.tail)
		sh.sorted = union(make(Marks, 0, sh.pendingCount()), sh.sorted, slices.Compact(sh.tail))
		if sh.tail = sh.tail[:0]; cap(sh.tail) > 2*maxTail {
			sh.tail = nil
		}
	}
	return sh.sorted
}

func (sh *shelf) pendingCount() int { return len(sh.sorted) + len(sh.tail) }

// young returns the runs that are not old.
func (sh *shelf) young() []*run {
	if i := slices.IndexFunc(sh.runs, func(r *run) bool { return !r.old }); i >= 0 {
		return sh.runs[i:]
	}
	return nil
}

func countOf(runs []*run) (marks int64) {
	for _, r := range runs {
		marks += r.count
	}
	return marks
}

// within returns the part of a sorted list that is in a range.
func (m Marks) within(r Range) Marks {
	from, _ := slices.BinarySearch(m, r.First)
	to, found := slices.BinarySearch(m[from:], r.Last)
	if found {
		to++
	}
	return m[from : from+to]
}

// without returns a sorted list less the marks of another.
func (m Marks) without(others Marks) Marks {
	return slices.DeleteFunc(slices.Clone(m), func(mark Mark) bool {
		for len(others) > 0 && others[0] < mark {
			others = others[1:]
		}
		return len(others) > 0 && others[0] == mark
	})
}

func (sh *shelf) hasHoleIn(r Range) bool { return slices.ContainsFunc(sh.holes, r.Overlaps) }

func (sh *shelf) addHoles(holes []Range) {
	holes = append(holes, sh.holes...)
	slices.SortFunc(holes, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	sh.holes = nil
	for _, h := range holes {
		if n := len(sh.holes); n > 0 && (h.First <= sh.holes[n-1].Last || h.First-1 == sh.holes[n-1].Last) {
			sh.holes[n-1].Last = max(sh.holes[n-1].Last, h.Last)
		} else {
			sh.holes = append(sh.holes, h)
		}
	}
}

// mend takes a range out of the holes.
func (sh *shelf) mend(whole Range) {
	var left []Range
	for _, h := range sh.holes {
		if h.First < whole.First {
			left = append(left, Range{h.First, min(h.Last, whole.First-1)})
		}
		if h.Last > whole.Last {
			left = append(left, Range{max(h.First, whole.Last+1), h.Last})
		}
	}
	sh.holes = left
}
