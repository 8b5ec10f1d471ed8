package merge

import (
	"bytes"
	"maps"
	"slices"
)

// A plan is the changes that a merge makes to the current text, by the indexes of its spans.
type plan struct {
	current   *Text
	cut       map[int]bool
	inserted  map[int][]piece // before a span, or at the end
	rewritten map[int][]byte  // in place of a span's text
	leads     map[int][]byte  // in place of its lead, or of what follows the last
}

// A piece is a span to insert.
type piece struct {
	lead, text []byte
	*span
}

func newPlan(current *Text) *plan {
	return &plan{current.parsed(), map[int]bool{}, map[int][]piece{}, map[int][]byte{}, map[int][]byte{}}
}

// respace gives a span the lead that the PUT has for it, if that has other blank lines than the base.
// So the gap beneath a heading stays there when the first item goes, or gets another before it.
func (p *plan) respace(at int, base *Text, was *span, sent *Text, is *span) {
	if lead := sent.leadOf(is); breaks(lead) != breaks(base.leadOf(was)) {
		p.leads[at] = lead
	}
}

func breaks(blanks []byte) int { return bytes.Count(blanks, []byte("\n")) }

// relayout gives a span that the PUT has kept its blank lines and padding. They have no meaning, so they yield to another's change.
func (p *plan) relayout(at int, base *Text, was *span, sent *Text, is *span) {
	p.respace(at, base, was, sent, is)
	if old := base.textOf(was); base.format == lines && !sameLines(old, sent.textOf(is)) && sameLines(old, p.current.textOf(&p.current.spans[at])) {
		p.rewritten[at] = sent.textOf(is)
	}
}

func (p *plan) insert(at int, from *Text, s *span) {
	p.inserted[at] = append(p.inserted[at], piece{from.leadOf(s), from.textOf(s), s})
}

func (p *plan) render() *Text {
	t := p.current
	w := newWriter(t)
	w.keep(0, t.top)
	end, first := t.top, true // first: no comma may come next
	// separate ends the span before, and returns a lead with the comma that its span now needs.
	separate := func(lead []byte, s *span) []byte {
		if t.format == lines {
			w.endLine()
			return lead
		}
		needsComma, hasComma := !first && !s.closes, bytes.IndexByte(lead, ',') >= 0
		switch first = s.opens; {
		case needsComma && !hasComma:
			return slices.Concat([]byte(","), lead)
		case hasComma && !needsComma:
			return bytes.Replace(lead, []byte(","), nil, 1)
		}
		return lead
	}
	touched := slices.Concat(slices.Collect(maps.Keys(p.cut)), slices.Collect(maps.Keys(p.inserted)), slices.Collect(maps.Keys(p.rewritten)), slices.Collect(maps.Keys(p.leads)))
	slices.Sort(touched)
	for i := 0; ; i++ {
		for _, piece := range p.inserted[i] {
			w.insert(separate(piece.lead, piece.span))
			w.insert(piece.text)
		}
		if i == len(t.spans) {
			break
		}
		s := &t.spans[i]
		if end = s.end; p.cut[i] {
			continue
		}
		lead, respaced := p.leads[i]
		if !respaced {
			lead = t.leadOf(s)
		}
		w.put(s.lead, s.start, separate(lead, s))
		if text, ok := p.rewritten[i]; ok {
			w.insert(text)
			continue
		}
		// Nothing changes up to the next span that the plan touches.
		until := len(t.spans)
		if at, _ := slices.BinarySearch(touched, i+1); at < len(touched) {
			until = touched[at]
		}
		i, end, first = until-1, t.spans[until-1].end, t.spans[until-1].opens
		w.keep(s.start, end)
	}
	tail, respaced := p.leads[len(t.spans)]
	if !respaced {
		tail = t.content[end:]
	}
	if len(tail) > 0 && t.format == lines {
		w.endLine()
	}
	w.put(end, len(t.content), tail)
	return w.finish()
}
