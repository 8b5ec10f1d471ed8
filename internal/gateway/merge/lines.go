package merge

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// These keep apart the keys of things with the same text.
const (
	frameSeed = iota + 1
	stampSeed
)

// A lineParser finds the entries of Markdown, plain text or JSON Lines.
//
// It takes one look at each line, where a full parser of Markdown would cost more than all the rest of a commit.
// What it does not know becomes frame, or a larger entry, all of which is compared in its order.
type lineParser struct {
	*Text
	above   labels
	open    bool   // the last span is an entry that may go on
	fence   []byte // that has opened a block of code
	plain   bool   // no line has any layout to leave out
	scratch []byte
}

// labels are what an entry lies under: the key of the heading in force at each level, and last
// one for all the frame since the nearest. People also group entries by lines such as "Done:", or in several tables.
type labels [8]uint64

// A heading has the labels that are in force from an offset on.
type heading struct {
	at    int
	above labels
}

// aboveAt returns the headings before an offset, and the keys that are in force there.
func (t *Text) aboveAt(at int) (before []heading, above labels) {
	n, _ := slices.BinarySearchFunc(t.headings, at, func(h heading, at int) int { return h.at - at })
	if n > 0 {
		above = t.headings[n-1].above
	}
	return slices.Clip(t.headings[:n]), above
}

// parseLines takes from a like text, if it has one, the entries before and after the bytes in which they differ.
// An entry is outside any code, and nothing that follows its first line can change what comes before it.
func (t *Text) parseLines() {
	p, like, lead, at := lineParser{Text: t}, t.like, t.top, t.top
	t.spans = make([]span, 0, t.items+1)
	head, tail := 0, 0
	if like != nil && like.parsed().format == lines {
		head, tail = commonEnds(like.content, t.content)
		n, _ := slices.BinarySearchFunc(like.spans, head, func(s span, head int) int { return s.end - head })
		for n--; n > 0 && like.spans[n].frame; {
			n--
		}
		if n > 0 {
			t.spans, lead, at = append(t.spans, like.spans[:n]...), like.spans[n].lead, like.spans[n].start
			t.headings, p.above = like.aboveAt(at)
		}
	}
	p.plain = like == nil && !hasLayout(t.content)
	for line := range bytes.Lines(t.content[at:]) {
		if at += len(line); len(trim(line)) == 0 {
			continue
		}
		s := span{lead: lead, start: at - len(line), end: at}
		if len(t.content)-s.start <= tail && p.resume(like, s, line) {
			return
		}
		p.add(s, line)
		lead = at
	}
}

// resume takes all the remaining spans from a like text, if that had an entry at the next line, under the same headings.
func (p *lineParser) resume(like *Text, next span, line []byte) bool {
	shift := len(p.content) - len(like.content)
	i, found := slices.BinarySearchFunc(like.spans, next.start-shift, func(s span, start int) int { return s.start - start })
	if !found || like.spans[i].frame || p.fence != nil || p.open && isBlank(line[0]) {
		return false
	}
	before, above := like.aboveAt(next.start - shift)
	if above != p.above {
		return false
	}
	first := len(p.spans)
	p.spans = append(p.spans, like.spans[i:]...)
	for i := first; i < len(p.spans); i++ {
		s := &p.spans[i]
		s.lead, s.start, s.end = s.lead+shift, s.start+shift, s.end+shift
	}
	p.spans[first].lead, p.spans[first].exact = next.lead, 0
	for _, h := range like.headings[len(before):] {
		p.headings = append(p.headings, heading{h.at + shift, h.above})
	}
	return true
}

// commonEnds returns how many bytes two texts share at their start, and how many at their end. It may give less.
func commonEnds(a, b []byte) (head, tail int) {
	const step = 64
	most := min(len(a), len(b))
	for head+step <= most && bytes.Equal(a[head:head+step], b[head:head+step]) {
		head += step
	}
	for tail+step <= most && bytes.Equal(a[len(a)-tail-step:len(a)-tail], b[len(b)-tail-step:len(b)-tail]) {
		tail += step
	}
	return head, tail
}

func (p *lineParser) add(s span, line []byte) {
	under, marker := p.above[6], markerLength(line)
	code, level := p.Kind != Log && p.inCode(line), headingLevel(line)
	goesOn := p.open && (p.Kind == Sections || line[0] == ' ' || line[0] == '\t')
	isItem := p.Kind == List && !code && (marker > 0 || line[0] == '|' || line[0] == '{')
	isSection := p.Kind == Sections && !code && level > 1
	p.open, s.code = false, code
	switch {
	case p.Kind == Log:
		s.key = p.digest(0, line[marker:])
	case p.stamped(line) && !goesOn && !isItem && !isSection: // it may be a stamp, so nothing lies under it
		s.key, s.frame = under+stampSeed, true
	case level > 0 && !code:
		s.under = p.above[level-1]
		s.key, s.frame = p.digest(s.under, line), !isSection
		for i := level; i < len(p.above); i++ {
			p.above[i] = s.key
		}
		p.open, p.headings = !s.frame, append(p.headings, heading{s.start, p.above})
	case goesOn:
		last := &p.spans[len(p.spans)-1]
		if last.end, p.open = s.end, true; !p.stamped(line) {
			last.key = p.digest(last.key, line)
		}
		if p.Kind != Sections {
			last.head = last.key
		}
		return
	case isItem && isTableRule(line):
		if s.key, s.frame = p.digest(under, line), true; len(p.spans) > 0 && p.content[p.spans[len(p.spans)-1].start] == '|' {
			header := &p.spans[len(p.spans)-1]
			if p.stamped(p.textOf(header)) { // as in version 9
				header.key = under + stampSeed
			}
			header.frame, p.above[7] = true, mix(p.above[7], header.key)
		}
		p.label(s)
	case isItem:
		s.under = p.above[7]
		s.key, p.open = p.digest(s.under, line[marker:]), true
	default:
		s.key, s.frame = p.digest(under+frameSeed, line), true
		p.label(s)
	}
	s.head = s.key
	p.spans = append(p.spans, s)
}

// label has the entries that follow lie under a line of the frame.
func (p *lineParser) label(s span) {
	p.above[7] = mix(p.above[7], s.key)
	p.headings = append(p.headings, heading{s.start, p.above})
}

// inCode reports whether a line is in a fenced block of code that begins at the margin, or is one of its fences.
func (p *lineParser) inCode(line []byte) bool {
	if p.fence != nil {
		if bytes.HasPrefix(line, p.fence) && len(bytes.Trim(line, "`~ \t\r\n")) == 0 {
			p.fence = nil
		}
		return true
	}
	if bytes.HasPrefix(line, []byte("```")) || bytes.HasPrefix(line, []byte("~~~")) {
		if rest := bytes.TrimLeft(line, string(line[0])); bytes.IndexByte(rest, '`') < 0 {
			p.fence = line[:len(line)-len(rest)]
		}
	}
	return p.fence != nil
}

// digest hashes a line without its layout: the length of runs of white space, any beside a table's bars, and the length of its rules.
func (p *lineParser) digest(seed uint64, line []byte) uint64 {
	if line = trim(line); p.plain || !hasLayout(line) {
		return xxh3.HashSeed(line, seed)
	}
	out, space, rule := p.scratch[:0], false, isTableRule(line)
	for _, c := range line {
		switch {
		case c == ' ' || c == '\t' || c == '\r':
			space = true
		case !rule || c == '|':
			if space && c != '|' && out[len(out)-1] != '|' {
				out = append(out, ' ')
			}
			out, space = append(out, c), false
		}
	}
	p.scratch = out
	return xxh3.HashSeed(out, seed)
}

func isTableRule(line []byte) bool {
	return len(line) > 0 && line[0] == '|' && len(bytes.Trim(line, "|-: \t\r\n")) == 0 && bytes.IndexByte(line, '-') >= 0
}

// markerLength returns that of a list item's bullet or number, with the blank after it, or 0.
func markerLength(line []byte) int {
	digits := 0
	for digits < len(line) && '0' <= line[digits] && line[digits] <= '9' {
		digits++
	}
	if digits+1 < len(line) && isBlank(line[digits+1]) {
		if c := line[digits]; digits == 0 && (c == '-' || c == '*' || c == '+') || digits > 0 && (c == '.' || c == ')') {
			return digits + 2
		}
	}
	return 0
}

func headingLevel(line []byte) int {
	if line[0] != '#' {
		return 0
	} else if level := len(line) - len(bytes.TrimLeft(line, "#")); level <= 6 && level < len(line) && isBlank(line[level]) {
		return level
	}
	return 0
}

func isBlank(c byte) bool { return c == ' ' || c == '\t' }

// trim is bytes.Trim for white space, which would build its set of bytes anew for each line.
func trim(line []byte) []byte {
	for n := len(line); n > 0 && (isBlank(line[n-1]) || line[n-1] == '\n' || line[n-1] == '\r'); n-- {
		line = line[:n-1]
	}
	for len(line) > 0 && (isBlank(line[0]) || line[0] == '\r') {
		line = line[1:]
	}
	return line
}

func hasLayout(text []byte) bool {
	return bytes.IndexByte(text, '|') >= 0 || bytes.IndexByte(text, '\t') >= 0 || bytes.IndexByte(text, '\r') >= 0 || bytes.Contains(text, []byte("  "))
}
