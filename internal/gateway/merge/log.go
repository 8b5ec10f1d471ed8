package merge

import (
	"bytes"
	"slices"
)

// addRun adds the one run of lines that the PUT has added. One at the end goes to the current end, and any other keeps its distance from the top.
func (p *plan) addRun(base, sent *Text) error {
	b, s, c := base.spans, sent.spans, p.current.spans
	same := func(x, y span) bool { return x.key == y.key }
	added := len(s) - len(b)
	if added < 0 {
		return errNotAdded
	}
	from, at := len(b), len(c)
	if !slices.EqualFunc(b, s[:len(b)], same) {
		// Of the places that fit, the earliest splits no entry of several lines.
		for from > 0 && same(b[from-1], s[from-1+added]) {
			from--
		}
		if at = from; !slices.EqualFunc(b[:from], s[:from], same) {
			return errNotAdded
		} else if !slices.EqualFunc(b[:from], c[:from], same) {
			return ErrMoved
		}
	}
	for i := range added {
		p.inserted[at] = append(p.inserted[at], piece{sent.leadOf(&s[from+i]), sent.textOf(&s[from+i]), &s[from+i]})
	}
	if from < len(b) {
		p.respace(at, base, &b[from], sent, &s[from+added])
	}
	return nil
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
