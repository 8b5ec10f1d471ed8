package protocol

import (
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
)

const (
	// Past maxMarks the older half is thinned. The newer half outlasts a request on the busiest cluster.
	maxMarks = 1 << 15
	// Thinning leaves marks about 1/resolution of their age apart, which is a few thousand for a century.
	resolution = 32
	// maxUnthinnedMarks is how many go into a message as they are. A thinned message may have about as many.
	maxUnthinnedMarks = 512
	// So do those of the last exactFor. A node that wakes from a pause dates by them the requests that lay in its sockets.
	exactFor = 10 * time.Second
	// MaxExactMarks bounds those, for all the verdicts that leave together.
	MaxExactMarks = maxMarks / 2
)

// A Timeline says how far the order had come at past times, on one clock. Each mark is a position
// that had been given out by its time. It forgets detail with age, which only makes it name earlier positions.
// A leader dates its own positions by when a majority had stored them, since no answer can be earlier.
type Timeline []cluster.Stamp

// Add appends a mark, unless its position is no news.
func (l *Timeline) Add(mark cluster.Stamp) {
	if mark.Position <= l.End() {
		return
	}
	marks := *l
	for len(marks) > 0 && marks[len(marks)-1].Time >= mark.Time {
		marks = marks[:len(marks)-1] // the new mark says more
	}
	if *l = append(marks, mark); len(*l) > maxMarks {
		*l = append((*l)[:maxMarks/2].thinned(), (*l)[maxMarks/2:]...)
	}
}

// Backdate makes all marks earlier, for a clock that has stood still since the last of them.
func (l Timeline) Backdate(by time.Duration) {
	for i := range l {
		l[i].Time -= by
	}
}

// End returns the last position, or 0.
func (l Timeline) End() readgate.Position {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Position
}

// ReachedBy returns the last position that is known to have been given out by a time, or 0.
func (l Timeline) ReachedBy(t time.Duration) readgate.Position {
	return l.until(t).End()
}

func (l Timeline) until(t time.Duration) Timeline {
	return l[:l.search(func(mark cluster.Stamp) bool { return mark.Time > t })]
}

// search returns the index of the first mark that is later than something. That is mostly one of
// the last few, and a binary search of all would wait for memory a dozen times.
func (l Timeline) search(later func(cluster.Stamp) bool) int {
	from, to := len(l), len(l)
	for step := 1; from > 0 && later(l[from-1]); step *= 4 {
		from, to = max(0, from-step), from-1
	}
	return from + sort.Search(to-from, func(i int) bool { return later(l[from+i]) })
}

// After returns a copy of what follows a position, short enough for a message. It spares up to some number of recent marks.
// The copy may take the memory of room.
func (l Timeline) After(p readgate.Position, spared int, room Timeline) Timeline {
	later := l[l.search(func(mark cluster.Stamp) bool { return mark.Position > p }):]
	if len(later) <= maxUnthinnedMarks {
		return append(room[:0], later...)
	}
	old := max(1, len(later)-spared, len(later.until(later[len(later)-1].Time-exactFor)))
	return append(later[:old].thinned(), later[old:]...)
}

func (l Timeline) thinned() (kept Timeline) {
	for now := l[len(l)-1].Time; len(l) > 0; {
		mark := l[len(l)-1]
		kept, l = append(kept, mark), l[:len(l)-1].until(mark.Time-(now-mark.Time)/resolution)
	}
	slices.Reverse(kept)
	return kept
}
