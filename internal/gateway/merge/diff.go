package merge

import "slices"

// A diff says which span of one text has become which of another. It pairs only what it can tell apart, so a span
// that it leaves unpaired may have been removed or changed.
type diff struct {
	from, to *Text
	// target has an index into to for each span of from, and source the reverse. Both have -1 for no pair.
	target, source []int
	// moved is by the spans of from. Where two have changed places, both have moved.
	moved []bool
	moves int
}

func diffOf(from, to *Text) *diff {
	n, m := len(from.parsed().spans), len(to.parsed().spans)
	indexes := slices.Repeat([]int{-1}, n+m)
	d := &diff{from: from, to: to, target: indexes[:n], source: indexes[n:], moved: make([]bool, n)}
	d.pairSingles()
	d.pairChanged()
	d.pairRepeated()
	sources := d.withLikelyPairs()
	for _, r := range to.runs() {
		d.findMoves(sources[r.from:r.end])
	}
	return d
}

func (d *diff) pair(from, to int) { d.target[from], d.source[to] = to, from }

// pairSingles pairs the spans that each text has once.
func (d *diff) pairSingles() {
	for i, found, likely := 0, 0, 0; i < len(d.to.spans); i++ {
		s := &d.to.spans[i]
		if found, likely = d.from.findAt(s.place(), likely); found >= 0 && !s.isRepeated() && !d.from.spans[found].isRepeated() {
			d.pair(found, i)
		}
	}
}

// pairChanged pairs the entries that have changed under one parent, if no other that is left has their id or, without one, their head.
func (d *diff) pairChanged() {
	const several = -1
	unpaired := func(t *Text, pairs []int) map[uint64]int {
		byName := map[uint64]int{}
		for i := 0; i < len(pairs); i++ {
			s := &t.spans[i]
			if pairs[i] >= 0 || s.frame {
				continue
			} else if len(byName) > maxChanged {
				return nil
			}
			name, at := s.head, i
			if id := t.ownID(s); id != 0 {
				name = s.under + id
			}
			if _, seen := byName[name]; seen || s.isRepeated() {
				at = several
			}
			byName[name] = at
		}
		return byName
	}
	if !slices.Contains(d.target, -1) {
		return
	}
	before := unpaired(d.from, d.target)
	for name, to := range unpaired(d.to, d.source) {
		if from, found := before[name]; found && from != several && to != several {
			d.pair(from, to)
		}
	}
}

// pairRepeated pairs the spans that are the same and have a paired neighbour, or an end of the text, on the same side.
func (d *diff) pairRepeated() {
	extend := func(to, step, from int) {
		for ; 0 <= to && to < len(d.source); to, from = to+step, from+step {
			switch {
			case d.source[to] >= 0:
				from = d.source[to]
			case 0 <= from && from < len(d.target) && d.target[from] < 0 && d.from.spans[from].exact == d.to.spans[to].exact:
				d.pair(from, to)
			default:
				from = -1 - step // until the next pair
			}
		}
	}
	extend(0, 1, 0)
	extend(len(d.source)-1, -1, len(d.target)-1)
}

// withLikelyPairs returns source with the identical spans that are left paired in their order. That is a guess,
// so it serves only to find the spans that have moved past them.
func (d *diff) withLikelyPairs() []int {
	left := map[uint64][]int{}
	for i, to := range d.target {
		if s := &d.from.spans[i]; to < 0 && (s.isRepeated() || d.to.find(s.exact) >= 0) {
			left[s.exact] = append(left[s.exact], i)
		}
	}
	if len(left) == 0 {
		return d.source
	}
	sources := slices.Clone(d.source)
	for i, from := range sources {
		if exact := d.to.spans[i].exact; from < 0 && len(left[exact]) > 0 {
			sources[i], left[exact] = left[exact][0], left[exact][1:]
		}
	}
	return sources
}

// findMoves takes the sources of a run. A span has stayed only if every shortest list of moves leaves it alone.
func (d *diff) findMoves(sources []int) {
	last, rises := -1, true
	for _, from := range sources {
		rises, last = rises && (from < 0 || from > last), max(last, from)
	}
	if rises {
		return
	}
	paired := slices.DeleteFunc(slices.Clone(sources), func(from int) bool { return from < 0 })
	mirrored := make([]int, len(paired))
	for i, from := range paired {
		mirrored[len(paired)-1-i] = -from
	}
	ending, starting := riseLengths(paired), riseLengths(mirrored)
	slices.Reverse(starting)
	longest := slices.Max(ending)
	rivals := make([]int, longest+1) // how many could be the nth of a longest rising series
	for i := range paired {
		if ending[i]+starting[i]-1 == longest {
			rivals[ending[i]]++
		}
	}
	for i, from := range paired {
		if ending[i]+starting[i]-1 < longest || rivals[ending[i]] > 1 {
			d.moved[from] = true
			d.moves++
		}
	}
}

// riseLengths returns for each number the length of the longest rising series that ends with it.
func riseLengths(numbers []int) []int {
	var ends []int // the least end of a series of each length
	lengths := make([]int, len(numbers))
	for i, n := range numbers {
		at, _ := slices.BinarySearch(ends, n)
		if at == len(ends) {
			ends = append(ends, n)
		}
		ends[at], lengths[i] = n, at+1
	}
	return lengths
}

// stays reports whether a span of from is known to be at its place, changed or not.
func (d *diff) stays(from int) bool { return d.target[from] >= 0 && !d.moved[from] }

// intact reports whether it is unchanged too.
func (d *diff) intact(from int) bool {
	return d.stays(from) && d.from.spans[from].exact == d.to.spans[d.target[from]].exact
}

// concerns reports whether one of some entries, or one with its words, has been added, changed, moved or removed.
func (d *diff) concerns(held []Entry) bool {
	keys := map[uint64]bool{}
	for _, e := range held {
		keys[e.Key] = true
	}
	for i := range d.target {
		if !d.intact(i) && keys[d.from.spans[i].key] {
			return true
		}
	}
	for i, from := range d.source {
		if (from < 0 || !d.intact(from)) && keys[d.to.spans[i].key] {
			return true
		}
	}
	return false
}

// A run is a range of spans whose order counts. That is a whole text, or one member of an object of JSON.
type run struct {
	name      uint64
	from, end int
}

func (t *Text) runs() (all []run) {
	if !t.isObject {
		return []run{{0, 0, len(t.spans)}}
	}
	for i := 1; i < len(t.spans)-1; i++ {
		if name := t.spans[i].under; len(all) == 0 || all[len(all)-1].name != name {
			all = append(all, run{name, i, i})
		}
		all[len(all)-1].end++
	}
	return all
}
