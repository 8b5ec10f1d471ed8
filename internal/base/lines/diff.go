// Package lines compares and merges texts line by line, for readgate sync.
//
// Equal lines can often be paired in several ways, and a merge that picks one way for each side can invent or drop a line.
// So this package pairs two lines only if every shortest diff does, and counts all that lies between such pairs as changed.
package lines

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// A hunk replaces the lines from..to of an old text with the lines start..end of a new one.
type hunk struct{ from, to, start, end int }

func split(text []byte) (lines []string) {
	for line := range bytes.Lines(text) {
		lines = append(lines, string(line))
	}
	return lines
}

// diff returns the hunks that make b of a, in order.
func diff(a, b []string) []hunk { return refine(nil, a, b, hunk{0, len(a), 0, len(b)}) }

// refine appends the parts of a hunk that have changed.
func refine(hunks []hunk, a, b []string, h hunk) []hunk {
	for h.from < h.to && h.start < h.end && a[h.from] == b[h.start] {
		h.from, h.start = h.from+1, h.start+1
	}
	for h.from < h.to && h.start < h.end && a[h.to-1] == b[h.end-1] {
		h.to, h.end = h.to-1, h.end-1
	}
	if h.from == h.to && h.start == h.end {
		return hunks
	}
	pairs, whole := candidates(a[h.from:h.to], b[h.start:h.end])
	sure := surePairs(pairs)
	rest := h
	for _, p := range append(sure, pair{int32(h.to - h.from), int32(h.end - h.start)}) {
		gap := hunk{rest.from, h.from + int(p.a), rest.start, h.start + int(p.b)}
		if !whole && len(sure) > 0 {
			hunks = refine(hunks, a, b, gap)
		} else if gap.from < gap.to || gap.start < gap.end {
			hunks = append(hunks, gap)
		}
		rest.from, rest.start = gap.to+1, gap.end+1
	}
	return hunks
}

// A pair is the numbers of two equal lines.
type pair struct{ a, b int32 }

// candidates returns the pairs, by a rising and then by b falling. If they are too many, it leaves out the commonest lines, and whole is false.
func candidates(a, b []string) (pairs []pair, whole bool) {
	places := map[string][]int32{}
	for j := len(b) - 1; j >= 0; j-- {
		places[b[j]] = append(places[b[j]], int32(j))
	}
	counts := map[string]int{}
	for _, line := range a {
		counts[line] += len(places[line])
	}
	room := 1<<20 + len(a)
	for _, line := range slices.SortedFunc(maps.Keys(counts), func(x, y string) int { return cmp.Or(counts[x]-counts[y], cmp.Compare(x, y)) }) {
		if room -= counts[line]; room < 0 {
			delete(places, line)
		}
	}
	for i, line := range a {
		for _, j := range places[line] {
			pairs = append(pairs, pair{int32(i), j})
		}
	}
	return pairs, room >= 0
}

// surePairs returns those that are in every longest common subsequence.
func surePairs(pairs []pair) (sure []pair) {
	before, after := make([]int32, len(pairs)), make([]int32, len(pairs))
	var ends []int32
	// extend returns the length of the longest rising sequence that a value can follow.
	extend := func(value int32) int32 {
		n, _ := slices.BinarySearch(ends, value)
		if n == len(ends) {
			ends = append(ends, 0)
		}
		ends[n] = value
		return int32(n)
	}
	for i, p := range pairs {
		before[i] = extend(p.b)
	}
	longest := len(ends)
	ends = nil
	for i, p := range slices.Backward(pairs) {
		after[i] = extend(-p.b)
	}
	rivals, last := make([]int, longest), make([]pair, longest) // for each place in such a subsequence
	for i, p := range pairs {
		if int(before[i]+after[i])+1 == longest {
			rivals[before[i]]++
			last[before[i]] = p
		}
	}
	for place, n := range rivals {
		if n == 1 {
			sure = append(sure, last[place])
		}
	}
	return sure
}
