package audit

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// A sort is what a line's first characters say of it.
type sort uint8

const (
	blank sort = iota
	prose
	item
	row
	indented
	quote
	heading
	underline
	fence
)

func sortOf(line []byte) sort {
	switch rest := bytes.TrimLeft(line, "0123456789"); {
	case len(line) == 0:
		return blank
	case line[0] == ' ' || line[0] == '\t':
		return indented
	case line[0] == '>':
		return quote
	case line[0] == '|':
		return row
	case len(line) > 2 && (line[0] == '=' || line[0] == '-') && bytes.Count(line, line[:1]) == len(line):
		return underline
	case line[0] == '#' && spaced(bytes.TrimLeft(line, "#")):
		return heading
	case line[0] == '{', (line[0] == '-' || line[0] == '*' || line[0] == '+') && spaced(line[1:]):
		return item
	case len(rest) > 0 && len(rest) < len(line) && (rest[0] == '.' || rest[0] == ')') && spaced(rest[1:]):
		return item
	case bytes.HasPrefix(line, []byte("~~~")), bytes.HasPrefix(line, []byte("```")) && bytes.IndexByte(bytes.TrimLeft(line, "`"), '`') < 0:
		return fence
	}
	return prose
}

func spaced(rest []byte) bool { return len(rest) == 0 || rest[0] == ' ' || rest[0] == '\t' }

func bare(line []byte) []byte {
	for n := len(line); n > 0 && (line[n-1] == '\n' || line[n-1] == '\r' || line[n-1] == ' ' || line[n-1] == '\t'); n-- {
		line = line[:n-1]
	}
	return line
}

// An outline is the lines that a next one could lie under.
type outline struct {
	headings []parent
	indents  []parent
	// label is the last prose, and table the rule above the rows that have come since. code is the fence of an open block.
	label, table uint64
	code         []byte
	// entry is the last prose, item or heading of a log. Quotes and blocks of code belong to that.
	entry uint64
}

type parent struct {
	depth int
	fact  uint64
}

// under leaves those of some parents that are less deep than a line, and returns the nearest.
func under(parents *[]parent, depth int) uint64 {
	for n := len(*parents); n > 0; n-- {
		if last := (*parents)[n-1]; last.depth < depth {
			return last.fact
		}
		*parents = (*parents)[:n-1]
	}
	return 0
}

// add returns the fact of a line that is not blank, and that of the line which it lies under. level is that of a heading.
func (o *outline) add(line []byte, is sort, level int) (fact, above uint64) {
	const deepest = 1 << 30
	switch {
	case o.code != nil:
		if bytes.HasPrefix(line, o.code) && len(bytes.Trim(line, "`~")) == 0 {
			o.code = nil
		}
		return xxh3.HashSeed(line, o.label+1), o.label
	case is == indented:
		depth := len(line) - len(bytes.TrimLeft(line, " \t"))
		above = under(&o.indents, depth)
		fact = xxh3.HashSeed(line, above)
		o.indents = append(o.indents, parent{depth, fact})
		return fact, above
	case is == heading:
		above = under(&o.headings, level)
		fact = xxh3.HashSeed(line, above)
		o.headings, o.label = append(o.headings, parent{level, fact}), fact
	case is == row && len(bytes.Trim(line, "|-: \t")) == 0 && bytes.IndexByte(line, '-') >= 0:
		above = under(&o.indents, 1)
		fact = xxh3.HashSeed([]byte("|"), above)
		o.table = fact
	case is == row:
		above = cmp.Or(o.table, o.label)
		fact = above
		for cell := range bytes.SplitSeq(line, []byte("|")) {
			fact = xxh3.HashSeed(bytes.TrimSpace(cell), fact)
		}
	case is == item:
		fact, above = xxh3.HashSeed(line, o.label), o.label
	default:
		if above = under(&o.headings, deepest); is != prose {
			above = cmp.Or(o.entry, above)
		}
		fact = xxh3.HashSeed(line, above)
		if o.label = fact; is == fence {
			o.code = line[:len(line)-len(bytes.TrimLeft(line, string(line[:1])))]
		}
	}
	o.indents = append(o.indents[:0], parent{0, fact})
	return fact, above
}

// readLines makes a fact of each line of a log. In a list, indented lines are part of the fact above them, and so is all the text of a section.
func (t *Text) readLines(content []byte) {
	t.facts = make([]uint64, 0, bytes.Count(content, []byte("\n"))+1)
	o, before := new(outline), blank
	for line := range bytes.Lines(content) {
		content, line = content[len(line):], bare(line)
		is, level := sortOf(line), len(line)-len(bytes.TrimLeft(line, "#"))
		if is == underline {
			is = prose
		} else if is == prose && t.kind == Log {
			is, level = underlined(line, content, before)
		}
		if is == blank && before != blank {
			t.breaks++
		}
		if before = is; is != row {
			o.table = 0
		}
		if is == blank {
			continue
		}
		inCode := o.code != nil
		fact, above := o.add(line, is, level)
		switch {
		case t.kind == Log:
			t.facts, t.parents, t.sorts = append(t.facts, fact), append(t.parents, above), append(t.sorts, is)
			if !inCode && (is == prose || is == item || is == heading) {
				o.entry = fact
			}
		case len(t.facts) > 0 && (t.kind == List && is == indented || t.kind == Sections && (is != heading || inCode)):
			t.facts[len(t.facts)-1] = t.facts[len(t.facts)-1]*31 + fact
		default:
			t.facts = append(t.facts, fact)
		}
	}
}

// underlined says whether a line of prose is a heading by the next line. A rule that ends a longer paragraph only separates entries.
func underlined(line, rest []byte, before sort) (_ sort, level int) {
	if len(rest) == 0 || rest[0] != '=' && rest[0] != '-' {
		return prose, 0
	}
	next, _, _ := bytes.Cut(rest, []byte("\n"))
	if next = bare(next); sortOf(next) != underline || before != blank && len(next) != len(line) {
		return prose, 0
	} else if next[0] == '=' {
		return heading, 1
	}
	return heading, 2
}

// keepsParents reports whether the lines that a PUT appends to a log lie under no line that another has written once more. Facts cannot tell those two apart.
func keepsParents(base, sent, current *Text) bool {
	n := len(base.facts)
	if n > len(sent.facts) || !slices.Equal(base.facts, sent.facts[:n]) {
		return true
	}
	own, more := map[uint64]bool{}, map[uint64]int{}
	for i, above := range sent.parents[n:] {
		if !own[above] {
			more[above] = 0
		}
		own[sent.facts[n+i]] = true
	}
	// Where every entry begins under the last part of the one before it, that part is no parent. An indented line begins none.
	isPattern := func(above uint64) bool {
		return own[above] && sent.sorts[n] != indented && len(current.parents) > n && current.parents[n] == above
	}
	for step, t := range map[int]*Text{-1: base, 1: current} {
		for _, fact := range t.facts {
			if _, isParent := more[fact]; isParent {
				more[fact] += step
			}
		}
	}
	return !slices.ContainsFunc(sent.parents[n:], func(above uint64) bool { return more[above] != 0 && !isPattern(above) })
}

// Commute reports whether two runs of lines at the end of a log mean the same in either order, whatever is above them.
// That is so if both are only prose, or only items, or only rows, with no blank line. It is so too if both
// begin alike, with an item or a quote, and end with prose. That prose closes an entry, as a rule or a signature does, and labels nothing.
func Commute(first, second []byte) bool {
	a, b := shapeOf(first), shapeOf(second)
	all := a.sorts | b.sorts
	isClosed := a.first == b.first && (a.first == item || a.first == quote) && a.last == prose && b.last == prose && all&(1<<heading|1<<fence) == 0 && !a.labels
	return isClosed || all == 1<<prose || all == 1<<item || all == 1<<row
}

// A shape has a bit for each sort of a run's lines, and the first and the last that are not blank.
type shape struct {
	sorts       uint
	first, last sort
	labels      bool // some prose ends with a colon
}

func shapeOf(run []byte) (s shape) {
	for line := range bytes.Lines(run) {
		is := sortOf(bare(line))
		if s.sorts |= 1 << is; is == underline {
			is = prose
		}
		s.labels = s.labels || is == prose && bytes.HasSuffix(bare(line), []byte(":"))
		s.first, s.last = cmp.Or(s.first, is), cmp.Or(is, s.last)
	}
	return s
}
