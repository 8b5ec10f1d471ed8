package audit

import (
	"bytes"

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

// add returns the fact of a line that is not blank.
func (o *outline) add(line []byte, is sort) (fact uint64) {
	const deepest = 1 << 30
	switch {
	case o.code != nil:
		if bytes.HasPrefix(line, o.code) && len(bytes.Trim(line, "`~")) == 0 {
			o.code = nil
		}
		return xxh3.HashSeed(line, o.label+1)
	case is == indented:
		depth := len(line) - len(bytes.TrimLeft(line, " \t"))
		fact = xxh3.HashSeed(line, under(&o.indents, depth))
		o.indents = append(o.indents, parent{depth, fact})
		return fact
	case is == heading:
		depth := len(line) - len(bytes.TrimLeft(line, "#"))
		fact = xxh3.HashSeed(line, under(&o.headings, depth))
		o.headings, o.label = append(o.headings, parent{depth, fact}), fact
	case is == row && len(bytes.Trim(line, "|-: \t")) == 0 && bytes.IndexByte(line, '-') >= 0:
		o.table = xxh3.HashSeed([]byte("|"), o.indentedUnder())
		fact = o.table
	case is == row:
		fact = o.table + o.label
		for cell := range bytes.SplitSeq(line, []byte("|")) {
			fact = xxh3.HashSeed(bytes.TrimSpace(cell), fact)
		}
	case is == item:
		fact = xxh3.HashSeed(line, o.label)
	default:
		seed := under(&o.headings, deepest)
		if is != prose {
			seed += o.entry
		}
		fact = xxh3.HashSeed(line, seed)
		if o.label = fact; is == fence {
			o.code = line[:len(line)-len(bytes.TrimLeft(line, string(line[:1])))]
		}
	}
	o.indents = append(o.indents[:0], parent{0, fact})
	return fact
}

// indentedUnder returns the fact of the last line at the margin.
func (o *outline) indentedUnder() uint64 { return under(&o.indents, 1) }

// lineFacts has one for each line of a log. In a list, indented lines are part of the fact above them, and so is all the text of a section.
func lineFacts(kind Kind, content []byte) []uint64 {
	facts, o := make([]uint64, 0, bytes.Count(content, []byte("\n"))+1), new(outline)
	for line := range bytes.Lines(content) {
		line = bare(line)
		is := sortOf(line)
		if is != row {
			o.table = 0
		}
		if is == blank {
			continue
		}
		goesOn := kind == List && is == indented || kind == Sections && (is != heading || o.code != nil)
		inCode := o.code != nil
		fact := o.add(line, is)
		if kind == Log && !inCode && (is == prose || is == item || is == heading) {
			o.entry = fact
		}
		if goesOn && len(facts) > 0 {
			facts[len(facts)-1] = facts[len(facts)-1]*31 + fact
		} else {
			facts = append(facts, fact)
		}
	}
	return facts
}

// Commute reports whether two runs of lines at the end of a log mean the same in either order, whatever is above them.
// That is so if both are only prose, or only items, or only rows, with no blank line.
func Commute(first, second []byte) bool {
	all := blank
	for _, run := range [][]byte{first, second} {
		for line := range bytes.Lines(run) {
			is := sortOf(bare(line))
			if is == blank || is > row || all != blank && is != all {
				return false
			}
			all = is
		}
	}
	return true
}
