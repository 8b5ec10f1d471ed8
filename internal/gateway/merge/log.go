package merge

import (
	"bytes"
	"slices"
)

// addRun adds the one run of lines that the PUT has added. One at the end goes to the current end, and any other keeps its distance from the top.
func (p *plan) addRun(base, sent *Text, withLayout bool) error {
	b, s, c := base.spans, sent.spans, p.current.spans
	from, found := findRun(b, s)
	at, added := len(c), len(s)-len(b)
	if !found {
		return errNotAdded
	} else if from < len(b) {
		if at = from; len(c) < from || !slices.EqualFunc(b[:from], c[:from], same) {
			return ErrMoved
		}
	}
	for i := range added {
		p.insert(at, sent, &s[from+i])
	}
	if added > 0 {
		p.keepApart(at, breaks(base.blanksBefore(from)), sent.blanksBefore(from+added))
	}
	for i, in := 0, 0; withLayout && i < len(b); i, in = i+1, in+1 {
		is := &s[i]
		if i >= from {
			is = &s[i+added]
		}
		if in = p.current.nextLike(&b[i], in); in == len(c) {
			return ErrMoved
		} else if i != from || added == 0 || in == at { // else the lead that the PUT has for it is its run's
			p.relayout(in, base, &b[i], sent, is)
		}
	}
	return nil
}

// keepApart keeps the blank lines with which the PUT or another has ended a record. The base had so many where the run is, and the PUT has some after it.
func (p *plan) keepApart(at, had int, after []byte) {
	first, there := &p.inserted[at][0], p.current.blanksBefore(at)
	endsRecord := breaks(after) > breaks(there) && (breaks(after) > had || len(first.lead) > 0)
	takesOver := at < len(p.current.spans) && breaks(after) < had && breaks(there) == had // the blank lines that were there are now above the run
	if endsRecord || takesOver {
		p.leads[at] = after
	}
	if at == len(p.current.spans) && breaks(there) > max(had, breaks(first.lead)) {
		first.lead = there
	}
}

// blanksBefore returns the lead of a span, or what follows the last.
func (t *Text) blanksBefore(i int) []byte {
	switch {
	case i < len(t.spans):
		return t.leadOf(&t.spans[i])
	case i > 0:
		return t.content[t.spans[i-1].end:]
	}
	return t.content[t.top:]
}

func same(x, y span) bool { return x.exact == y.exact }

// nextLike returns the index of the first span from some index on that is the same as one of another text, or that of the end.
func (t *Text) nextLike(s *span, from int) int {
	for from < len(t.spans) && t.spans[from].exact != s.exact {
		from++
	}
	return from
}

// hasLinesOf reports whether a log has all the lines of another, in their order.
func (t *Text) hasLinesOf(other *Text) bool {
	for i, at := 0, 0; i < len(other.spans); i, at = i+1, at+1 {
		if at = t.nextLike(&other.spans[i], at); at == len(t.spans) {
			return false
		}
	}
	return true
}

// findRun returns where some lines have been added to others. That is the end if it fits, and else the earliest place, which splits no entry of several lines.
func findRun(base, sent []span) (from int, found bool) {
	added, from := len(sent)-len(base), len(base)
	if added < 0 || slices.EqualFunc(base, sent[:from], same) {
		return from, added >= 0
	}
	for from > 0 && same(base[from-1], sent[from-1+added]) {
		from--
	}
	return from, slices.EqualFunc(base[:from], sent[:from], same)
}

// appendTo adds some lines at the end of a text, and parses neither.
func appendTo(current *Text, added []byte) *Text {
	w := newWriter(current)
	w.keep(0, len(current.content))
	if len(bytes.TrimSpace(added)) > 0 {
		w.endLine()
		w.insert(added)
	}
	return w.finish()
}
