package event

import (
	"cmp"
	"slices"
	"sort"

	"readgate/internal/net/wire"
)

// A SentSet lists the fetches that one incarnation of one gateway has accounted for: it
// was about to complete each one's answer, or the log already says that it failed.
//
// The gateway numbers its fetches from a random first request ID, and mostly accounts
// for them in that order, so a few runs hold them all. A sent set only grows.
type SentSet struct {
	First RequestID
	runs  []run // in order, with a gap between any two
}

// A run is the request IDs from one up to, and not including, another.
type run struct{ from, to RequestID }

// find returns the first run that ends at a request ID or after it.
func (l *SentSet) find(t RequestID) int {
	i, _ := slices.BinarySearchFunc(l.runs, t, func(r run, t RequestID) int { return cmp.Compare(r.to, t) })
	return i
}

// Has reports whether the sent set accounts for a request ID.
func (l *SentSet) Has(t RequestID) bool {
	i := l.find(t)
	return i < len(l.runs) && l.runs[i].from <= t && t < l.runs[i].to
}

// Add accounts for a request ID.
func (l *SentSet) Add(t RequestID) {
	switch i := l.find(t); {
	case i == len(l.runs) || t+1 < l.runs[i].from:
		l.runs = slices.Insert(l.runs, i, run{t, t + 1})
	case t+1 == l.runs[i].from:
		l.runs[i].from = t
	case t < l.runs[i].to:
	case i+1 < len(l.runs) && l.runs[i+1].from == t+1:
		l.runs[i].to = l.runs[i+1].to
		l.runs = slices.Delete(l.runs, i+1, i+2)
	default:
		l.runs[i].to++
	}
}

// Len returns the number of request IDs. Of two copies of a sent set, the later has more.
func (l *SentSet) Len() (n uint64) {
	for _, r := range l.runs {
		n += uint64(r.to - r.from)
	}
	return n
}

// Clone returns a copy that later additions leave alone.
func (l *SentSet) Clone() SentSet { return SentSet{l.First, slices.Clone(l.runs)} }

// Fields implements wire.Message.
func (l *SentSet) Fields(c *wire.Codec) {
	l.First.Fields(c)
	end := l.First
	for i := range wire.Len(c, &l.runs) {
		r := &l.runs[i]
		gap, length := r.from-end, r.to-r.from
		gap.Fields(c)
		if length.Fields(c); c.Reading() {
			*r = run{end + gap, end + gap + length}
		}
		end = r.to
	}
}

// maxSentSets bounds the incarnations of gateways that are remembered, which is eighteen rolling restarts of 224.
// A fetch from one that has been forgotten still counts, but no longer lets its session write.
const maxSentSets = 4096

// SentSets is the latest sent set of each gateway's incarnation. The zero value has none.
type SentSets struct {
	all   []heardSet // by First
	heard uint64     // how many it has taken
}

type heardSet struct {
	SentSet
	number uint64 // in the order in which they were taken
}

// upTo returns how many sent sets begin at a request ID or before it.
func (ls *SentSets) upTo(t RequestID) int {
	return sort.Search(len(ls.all), func(i int) bool { return ls.all[i].First > t })
}

// Add takes over a sent set, which must not be changed afterwards, and reports whether it says anything new.
func (ls *SentSets) Add(l SentSet) bool {
	i := ls.upTo(l.First)
	known := i > 0 && ls.all[i-1].First == l.First
	if l.Len() == 0 || known && ls.all[i-1].Len() >= l.Len() {
		return false
	}
	if ls.heard++; known {
		ls.all[i-1] = heardSet{l, ls.heard}
		return true
	}
	ls.all = slices.Insert(ls.all, i, heardSet{l, ls.heard})
	ls.Keep(maxSentSets)
	return true
}

// Keep forgets all but the last few that were heard.
func (ls *SentSets) Keep(most int) {
	for len(ls.all) > most {
		quietest := slices.MinFunc(ls.all, byNumber).number
		ls.all = slices.DeleteFunc(ls.all, func(h heardSet) bool { return h.number == quietest })
	}
}

func byNumber(a, b heardSet) int { return cmp.Compare(a.number, b.number) }

// Has reports whether any sent set accounts for a request ID.
func (ls *SentSets) Has(t RequestID) bool {
	// No gateway numbers this many fetches, so it is nearly always one sent set that can have it.
	const maxRequestIDs = 1 << 52
	for i := ls.upTo(t) - 1; i >= 0 && t-ls.all[i].First < maxRequestIDs; i-- {
		if ls.all[i].Has(t) {
			return true
		}
	}
	return false
}

// Len returns the number of sent sets.
func (ls *SentSets) Len() int { return len(ls.all) }

// List returns the sent sets, the last heard first.
func (ls *SentSets) List() []SentSet {
	sorted, list := slices.Clone(ls.all), make([]SentSet, len(ls.all))
	slices.SortFunc(sorted, byNumber)
	for i, h := range sorted {
		list[len(list)-1-i] = h.SentSet
	}
	return list
}

// Clone returns a copy that later additions leave alone.
func (ls *SentSets) Clone() SentSets { return SentSets{slices.Clone(ls.all), ls.heard} }

// Fields implements wire.Message.
func (ls *SentSets) Fields(c *wire.Codec) {
	list := ls.List()
	if wire.Slice(c, &list); !c.Reading() {
		return
	}
	*ls = SentSets{}
	for _, l := range slices.Backward(list) {
		ls.Add(l)
	}
}
