package merge

import (
	"bytes"
	"slices"
)

// addRun adds the one run of lines that the PUT has added. One at the end goes to the current end, and any other keeps its distance from the top.
func (p *plan) addRun(base, sent *Text) error {
	b, s, c := base.spans, sent.spans, p.current.spans
	sameKey := func(x, y span) bool { return x.key == y.key }
	// A new line may differ from an old one only in its marker, as "2. ran" and "1. ran" do.
	from, found := findRun(b, s, func(x, y span) bool {
		return sameKey(x, y) && (x.stamp || bytes.Equal(trim(base.textOf(&x)), trim(sent.textOf(&y))))
	})
	if !found {
		from, found = findRun(b, s, sameKey)
	}
	at, added := len(c), len(s)-len(b)
	if !found {
		return errNotAdded
	} else if from < len(b) {
		if at = from; !slices.EqualFunc(b[:from], c[:from], sameKey) {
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

// findRun returns where some lines have been added to others. That is the end if it fits, and else the earliest place, which splits no entry of several lines.
func findRun(base, sent []span, same func(x, y span) bool) (from int, found bool) {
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
