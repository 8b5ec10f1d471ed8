package lines

import (
	"slices"
	"strings"
	"unicode"
)

// A Change is a line that was added or removed, named so that it can be known again in other versions of the text. Line ends do not count.
type Change struct {
	Added bool
	Line  string
	// Unique is set if the line has a letter or a digit, and the two texts have it just once between them.
	Unique bool
	// below is the nearest line above that says where this one is.
	below string
}

// Keeps returns the share of another line's words that a change adds in that one's place.
func (c Change) Keeps(other Change) float64 {
	words := func(line string) []string {
		return strings.FieldsFunc(line, func(r rune) bool { return !isInWords(r) })
	}
	mine, theirs := words(c.Line), words(other.Line)
	if !c.Added || c.below != other.below || len(theirs) == 0 {
		return 0
	}
	all := len(theirs)
	return float64(len(slices.DeleteFunc(theirs, func(word string) bool { return !slices.Contains(mine, word) }))) / float64(all)
}

// HasWords reports whether the line has a letter or a digit.
func (c Change) HasWords() bool { return hasWords(c.Line) }

func hasWords(line string) bool { return strings.ContainsFunc(line, isInWords) }

func isInWords(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// Bare returns the lines of a text without their ends, and how often it has each.
func Bare(text []byte) (lines []string, counts map[string]int) {
	lines, counts = split(text), map[string]int{}
	for i, line := range lines {
		lines[i] = strings.TrimRight(line, "\r\n")
		counts[lines[i]]++
	}
	return lines, counts
}

// Changes returns what makes one text of another.
func Changes(from, to []byte) (changes []Change) {
	a, inA := Bare(from)
	b, inB := Bare(to)
	belowA, belowB := landmarks(a, inA), landmarks(b, inB)
	for _, h := range diff(a, b) {
		var some []Change
		for i := h.from; i < h.to; i++ {
			some = append(some, Change{Line: a[i], below: belowA[i]})
		}
		for j := h.start; j < h.end; j++ {
			some = append(some, Change{Added: true, Line: b[j], below: belowB[j]})
		}
		counts := map[Change]int{}
		for _, c := range some {
			counts[c]++
		}
		for _, c := range some {
			if counts[c] > counts[Change{Added: !c.Added, Line: c.Line, below: c.below}] { // or else it has only been paired loosely
				c.Unique = inA[c.Line]+inB[c.Line] == 1 && c.HasWords()
				changes = append(changes, c)
			}
		}
	}
	return changes
}

// landmarks returns, for each line, the nearest one above it that has words and occurs once.
func landmarks(lines []string, counts map[string]int) (below []string) {
	last := ""
	for _, line := range lines {
		if below = append(below, last); counts[line] == 1 && hasWords(line) {
			last = line
		}
	}
	return below
}

// A Set holds changes that have been made.
type Set map[Change]bool

// Add puts changes into the set, and returns it.
func (s Set) Add(changes []Change) Set {
	made := map[Change]bool{}
	for _, c := range changes {
		made[Change{Added: c.Added, Line: c.Line}] = true
	}
	for _, c := range changes {
		if isMove := made[Change{Added: !c.Added, Line: c.Line}]; !isMove {
			s[Change{Added: c.Added, Line: c.Line, Unique: true}] = true
		}
		s[Change{Added: c.Added, Line: c.Line, below: c.below}] = true
	}
	return s
}

// Has reports whether the set has a change: anywhere if that is unique, and otherwise at the same place.
func (s Set) Has(c Change) bool {
	if c.Unique {
		c.below = ""
	}
	return s[c]
}
