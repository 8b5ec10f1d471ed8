package merge

// This file says which differences between lines can have no meaning. All others count: indentation, markers, numbers and inner white space.

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// digestLines gives each span its exact digest, unless it has that from a like text.
func (t *Text) digestLines() {
	var scratch []byte
	for i := range t.spans {
		s := &t.spans[i]
		if s.exact != 0 {
			continue
		}
		text, seed := t.textOf(s), s.under
		if s.frame {
			seed = s.key
		}
		if s.stamp {
			text = t.replaceStamps(s.start, s.end, func(stamp) []byte { return nil })
		}
		if t.isVerbatim(s) {
			seed += uint64(bytes.Count(t.leadOf(s), []byte("\n")))
		} else if s.lead < s.start && (text[0] == '|' || s.frame && headingLevel(text) == 0) { // a blank line ends a table or a paragraph
			seed++
		}
		text = withoutLineEnds(text)
		switch {
		case t.isVerbatim(s) || bytes.IndexByte(text, '\n') >= 0:
		case text[0] == '|':
			scratch = appendUnpadded(scratch[:0], text)
			text = scratch
		case !s.frame || headingLevel(text) > 0: // at the end of prose, spaces break the line
			text = bytes.TrimRight(text, " ")
		}
		s.exact = xxh3.HashSeed(text, seed)
	}
}

// isVerbatim reports whether a span may be code, in which even blank lines count.
func (t *Text) isVerbatim(s *span) bool { return s.code || isBlank(t.content[s.start]) }

// withoutLineEnds returns some lines with LF between them, and nothing after the last.
func withoutLineEnds(text []byte) []byte {
	if last := len(text) - 1; last > 0 && text[last] == '\n' {
		text = text[:last]
	}
	if bytes.IndexByte(text, '\r') < 0 {
		return text
	} else if text = bytes.TrimSuffix(text, []byte("\r")); bytes.IndexByte(text, '\r') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
}

func sameLines(a, b []byte) bool {
	return bytes.Equal(a, b) || bytes.Equal(withoutLineEnds(a), withoutLineEnds(b))
}

// appendUnpadded appends a table's row without the white space around its cells, and a rule with one dash in each.
func appendUnpadded(out, row []byte) []byte {
	rule := isTableRule(row)
	for cell := range bytes.SplitSeq(row[1:], []byte("|")) {
		escaped := bytes.HasSuffix(out, []byte(`\`))
		if out = append(out, '|'); escaped || bytes.HasSuffix(cell, []byte(`\`)) {
			out = append(out, cell...)
		} else if cell = trim(cell); rule && len(cell) > 0 {
			out = append(out, cell[0], cell[len(cell)-1])
		} else {
			out = append(out, cell...)
		}
	}
	return out
}
