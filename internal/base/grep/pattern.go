package grep

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"regexp/syntax"
	"slices"
)

const (
	// maxInstructions bounds a compiled pattern. Matching takes a step for each, for each byte, at worst.
	maxInstructions = 2048
	// maxSteps is about how many of those may pass before a search asks whether to go on: a millisecond's worth.
	maxSteps = 256 << 10
)

var errLineBreak = errors.New("a search matches within one line, so leave out the line break")

// A pattern finds the lines that match. Package regexp decides, but it takes up to 100 ns for a byte.
// So it is given only the lines in which something quicker has found a likely place.
type pattern struct {
	literal      []byte // set in place of the rest, if a line need only contain it
	regexp       *regexp.Regexp
	instructions int
	sieve        *sieve // or nil
}

func compilePattern(q *Query) (*pattern, error) {
	expression := cmp.Or(q.Regex, regexp.QuoteMeta(q.Text))
	if q.IgnoreCase {
		expression = "(?i)" + expression
	}
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf(`%.200s, so write "regex" in the syntax of RE2, which has no look-around and no back-references, or give "text"`, err.Error())
	}
	switch {
	case hasLineBreak(tree):
		return nil, errLineBreak
	case tree.Op == syntax.OpLiteral && tree.Flags&syntax.FoldCase == 0:
		return &pattern{literal: []byte(string(tree.Rune))}, nil
	case sizeOf(tree) > maxInstructions:
		return nil, errors.New(`"regex" repeats too much, so use smaller counts in its braces`)
	}
	p := &pattern{instructions: sizeOf(tree)}
	p.sieve = sieveFor(loosen(tree).Simplify())
	p.regexp, err = compile(expression)
	return p, err
}

// compile puts an empty group first, which changes no match. For an expression that begins with ^, package regexp
// would otherwise make a second program, with a copy of a class's ranges for each time that it is repeated: megabytes.
func compile(expression string) (*regexp.Regexp, error) { return regexp.Compile("()" + expression) }

// hasLineBreak reports whether every match would have one.
func hasLineBreak(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && slices.Contains(re.Rune, '\n') || re.Op == syntax.OpConcat && slices.ContainsFunc(re.Sub, hasLineBreak)
}

// sizeOf returns about how many instructions an expression has. Compiling it to find out could take megabytes.
func sizeOf(re *syntax.Regexp) int {
	size := 1
	if re.Op == syntax.OpLiteral {
		size = len(re.Rune)
	}
	for _, sub := range re.Sub {
		size += sizeOf(sub) * max(1, re.Min, re.Max)
	}
	return size
}

// A span is the bytes of a text from one offset up to another.
type span struct{ from, to int }

// A scan goes through one text.
type scan struct {
	*pattern
	goOn  func() error
	text  []byte
	steps int // since it last called goOn
}

// lineAround returns the line that has an offset, with its ending.
func (s *scan) lineAround(at int) span {
	line := span{bytes.LastIndexByte(s.text[:at], '\n') + 1, len(s.text)}
	if i := bytes.IndexByte(s.text[at:], '\n'); i >= 0 {
		line.to = at + i + 1
	}
	return line
}

// bare returns a line without its ending.
func (s *scan) bare(line span) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(s.text[line.from:line.to], []byte("\n")), []byte("\r"))
}

// next returns the first line that matches, from the start of some line on. It finds none once goOn has failed.
func (s *scan) next(from int) (line span, found bool) {
	for ; from < len(s.text); from = line.to {
		at := s.likely(s.text[from:])
		if at < 0 {
			break
		}
		line = s.lineAround(from + at)
		if s.steps += (line.to - line.from) * s.instructions; s.steps > maxSteps {
			if s.steps = 0; s.goOn() != nil {
				break
			}
		}
		if s.matches(s.bare(line)) {
			return line, true
		}
	}
	return span{}, false
}

// likely returns an offset in the first line that may match, or -1.
func (p *pattern) likely(text []byte) int {
	switch {
	case p.literal != nil:
		return bytes.Index(text, p.literal)
	case p.sieve != nil:
		return p.sieve.find(text)
	}
	return 0
}

func (s *scan) matches(line []byte) bool {
	if s.literal == nil && len(line)*s.instructions <= maxSteps {
		return s.regexp.Match(line)
	}
	return s.index(line) >= 0
}

// index returns the offset of a line's first match, or -1.
func (s *scan) index(line []byte) int {
	if s.literal != nil {
		return bytes.Index(line, s.literal)
	}
	if match := s.regexp.FindReaderIndex(&runes{bytes.NewReader(line), s.goOn}); match != nil {
		return match[0]
	}
	return -1
}

// runes is a line that ends early if goOn fails.
type runes struct {
	*bytes.Reader
	goOn func() error
}

func (r *runes) ReadRune() (rune, int, error) {
	if r.Len()%256 < 4 && r.goOn() != nil {
		return 0, 0, io.EOF
	}
	return r.Reader.ReadRune()
}
