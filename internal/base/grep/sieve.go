package grep

import (
	"math"
	"math/bits"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// A sieve finds the places at which a regular expression may match, with one lookup in a table for each character.
//
// Every match contains one of a few runs, in which each character is from a set: for `(?i)todo|\d+ EUR` those are
// [tT][oO][dD][oO] and [0-9][ ][eE][uU][rR]. Each place in a run has a bit, which is set while the text so far ends with the run up to there.
// That is the shift-and algorithm. It may find a place that is no match, and never misses one.
type sieve struct {
	allows      [256]uint64 // by code, the places that a character fits
	first, last uint64      // of each run
}

// A sieve has room for maxRuns of maxRunLength.
const maxRuns, maxRunLength = 8, 8

// code returns the last byte of a character in UTF-8.
func code(r rune) byte {
	if r < utf8.RuneSelf {
		return byte(r)
	}
	return 0x80 | byte(r)&0x3f
}

// find returns the offset at which the first run ends, or -1. It is right only for valid UTF-8.
func (s *sieve) find(text []byte) int {
	var state uint64
	allows, first, last := &s.allows, s.first, s.last
	for i := 0; i < len(text); i++ {
		c := text[i]
		if c >= utf8.RuneSelf {
			i = min(i+bits.LeadingZeros8(^c), len(text)) - 1
			c = text[i]
		}
		if state = (state<<1 | first) & allows[c]; state&last != 0 {
			return i
		}
	}
	return -1
}

// sieveFor returns nil if a match need contain nothing in particular. The expression must have been simplified.
func sieveFor(re *syntax.Regexp) *sieve {
	runs := needsOf(re).some
	if runs == nil {
		return nil
	}
	s, place := new(sieve), uint64(1)
	for _, r := range runs {
		s.first, s.last = s.first|place, s.last|place<<(len(r)-1)
		for _, set := range r {
			for c := range s.allows {
				if set.has(byte(c)) {
					s.allows[c] |= place
				}
			}
			place <<= 1
		}
	}
	return s
}

// loosen changes each long repeat to an endless one. That only adds matches, and spares sieveFor its copies, of which a run has room for few.
func loosen(re *syntax.Regexp) *syntax.Regexp {
	if re.Op == syntax.OpRepeat && max(re.Min, re.Max) > maxRunLength {
		re.Min, re.Max = min(re.Min, maxRunLength), -1
	}
	for _, sub := range re.Sub {
		loosen(sub)
	}
	return re
}

// A codeSet is a set of characters, by their codes.
type codeSet [4]uint64

func (s *codeSet) add(c byte)      { s[c/64] |= 1 << (c % 64) }
func (s *codeSet) has(c byte) bool { return s[c/64]&(1<<(c%64)) != 0 }

// chance guesses how much of a text is in the set. Prose is mostly small letters and spaces.
func (s *codeSet) chance() float64 {
	const space, letters = 1 << ' ', (1<<26 - 1) << ('a' - 64)
	all := bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2])
	return 0.002*float64(all) + 0.1*float64(bits.OnesCount64(s[0]&space)) + 0.02*float64(bits.OnesCount64(s[1]&letters))
}

// runs are alternatives, each of some characters in a row.
type runs [][]codeSet

// emptyRun is what matches no character.
var emptyRun = runs{nil}

// chance guesses at how many places of a text one of the runs ends.
func (rs runs) chance() (sum float64) {
	for _, r := range rs {
		product := 1.0
		for i := range r {
			product *= r[i].chance()
		}
		sum += product
	}
	return sum
}

// then returns each run followed by each of some others, or nil if either is nil or those would be too many.
func (rs runs) then(others runs) (joined runs) {
	if len(rs)*len(others) > maxRuns {
		return nil
	}
	for _, r := range rs {
		for _, other := range others {
			joined = append(joined, slices.Concat(r, other))
		}
	}
	return joined
}

// or returns the runs of both, or nil if either is nil or those would be too many.
func (rs runs) or(others runs) runs {
	if rs == nil || others == nil || len(rs)+len(others) > maxRuns {
		return nil
	}
	return slices.Concat(rs, others)
}

// needs says what an expression's matches are like. Each is one of exact, and contains one of some. Either is nil if no such runs are known.
type needs struct{ exact, some runs }

// consider takes the rarest stretch of each of some runs, if those tell more than what is known. Every match contains one of the runs.
func (n *needs) consider(candidate runs) {
	var cut runs
	for _, r := range candidate {
		if len(r) == 0 {
			return
		}
		rarest := runs{r[:min(len(r), maxRunLength)]}
		for ; len(r) >= maxRunLength; r = r[1:] {
			if stretch := (runs{r[:maxRunLength]}); stretch.chance() < rarest.chance() {
				rarest = stretch
			}
		}
		cut = append(cut, rarest...)
	}
	if cut != nil && (n.some == nil || cut.chance() < n.some.chance()) {
		n.some = cut
	}
}

func needsOf(re *syntax.Regexp) (n needs) {
	switch re.Op {
	case syntax.OpLiteral:
		n.exact = runs{literalRun(re)}
	case syntax.OpCharClass:
		n.exact = runs{{setOf(re.Rune)}}
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		n.exact = runs{{setOf([]rune{0, unicode.MaxRune})}}
	case syntax.OpEmptyMatch, syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		n.exact = emptyRun
	case syntax.OpCapture:
		return needsOf(re.Sub[0])
	case syntax.OpQuest:
		n.exact = needsOf(re.Sub[0]).exact.or(emptyRun)
	case syntax.OpPlus:
		n.some = needsOf(re.Sub[0]).some
	case syntax.OpAlternate:
		n = needsOf(re.Sub[0])
		for _, sub := range re.Sub[1:] {
			other := needsOf(sub)
			n = needs{n.exact.or(other.exact), n.some.or(other.some)}
		}
	case syntax.OpConcat:
		n = needsOfAll(re.Sub)
	default:
	}
	n.consider(n.exact)
	return n
}

// needsOfAll is for expressions that follow one another.
func needsOfAll(subs []*syntax.Regexp) (n needs) {
	tail, unbroken := emptyRun, true // what a match ends with so far, and whether that is all of it
	for _, sub := range subs {
		repeats := sub.Op == syntax.OpPlus // its first match follows what is before it, and its last is followed by the rest
		if repeats {
			sub = sub.Sub[0]
		}
		next := needsOf(sub)
		n.consider(next.some)
		joined := tail.then(next.exact)
		if joined != nil && !repeats {
			tail = joined
			continue
		}
		n.consider(tail)
		n.consider(joined)
		if tail, unbroken = next.exact, false; tail == nil {
			tail = emptyRun
		}
	}
	if n.consider(tail); unbroken {
		n.exact = tail
	}
	return n
}

func literalRun(re *syntax.Regexp) []codeSet {
	run := make([]codeSet, len(re.Rune))
	for i, r := range re.Rune {
		run[i].add(code(r))
		for other := unicode.SimpleFold(r); other != r && re.Flags&syntax.FoldCase != 0; other = unicode.SimpleFold(other) {
			run[i].add(code(other))
		}
	}
	return run
}

// setOf takes the first and the last character of each of some ranges.
func setOf(ranges []rune) (set codeSet) {
	for r := range slices.Chunk(ranges, 2) {
		if set[2] == math.MaxUint64 { // it has every code beyond ASCII, and the ranges are in order
			break
		}
		for c := r[0]; c <= min(r[1], max(r[0], utf8.RuneSelf)+0x3f); c++ { // further ones have the same codes
			set.add(code(c))
		}
	}
	return set
}
