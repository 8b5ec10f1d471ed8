package event

import (
	"cmp"
	"slices"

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

// maxSentSets bounds the incarnations of gateways that are remembered. A fetch from one
// that has been forgotten still counts, but no longer lets its session write.
const maxSentSets = 1024

// SentSets is the latest sent set of each gateway's incarnation, the last heard first.
// Its sent sets are never changed, so a shallow copy is a snapshot.
type SentSets []SentSet

// Add takes over a sent set, and reports whether it says anything new.
func (ls *SentSets) Add(l SentSet) bool {
	i := slices.IndexFunc(*ls, func(old SentSet) bool { return old.First == l.First })
	switch {
	case l.Len() == 0, i >= 0 && (*ls)[i].Len() >= l.Len():
		return false
	case i < 0:
		i = min(len(*ls), maxSentSets-1)
		*ls = append((*ls)[:i], l)
	}
	copy((*ls)[1:], (*ls)[:i])
	(*ls)[0] = l
	return true
}

// Has reports whether any sent set accounts for a request ID.
func (ls SentSets) Has(t RequestID) bool {
	// No gateway numbers this many fetches, so most sent sets are passed over without a look at their runs.
	const maxRequestIDs = 1 << 52
	return slices.ContainsFunc(ls, func(l SentSet) bool { return t-l.First < maxRequestIDs && l.Has(t) })
}
