// Package overlap finds where text has gone: which documents have gained what another has lost.
//
// Agents are black boxes. They move text by a copy, a fetch and a write, or a cut and a paste, in any number
// of commits, and may change it on the way. Only the text itself shows all of those.
package overlap

import (
	"bytes"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
)

// A piece is the hash of two words in a row, of a line, or of a whole document. Its lowest bits say which.
type piece uint64

const (
	pair piece = iota
	shortLine
	longLine
	whole
	kindMask = 3
)

// longLineWords is the length from which two documents are unlikely to share a line by chance.
const longLineWords = 5

func pieceOf(hash uint64, kind piece) piece { return piece(hash)&^kindMask | kind }

// labelMask has the bits of a line's piece that stand for its first word.
const labelMask piece = 1<<64 - 1<<40

func lineOf(label []byte, hash uint64, kind piece) piece {
	return piece(xxh3.Hash(label))&labelMask | pieceOf(hash, kind)&^labelMask
}

// Text is a set of pieces, in ascending order.
type Text []piece

// word matches a run of letters and digits, or one letter of a script that puts no spaces between words.
var word = regexp.MustCompile(`[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}]|[^\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}\p{P}\p{S}\p{Z}\p{C}]+`)

// Of returns the pieces of some content. Only words count, so they outlast a change of layout.
func Of(content []byte) Text {
	text := Text{pieceOf(xxh3.Hash(content), whole)}
	var previous uint64
	for line := range bytes.Lines(content) {
		var sum uint64
		words := word.FindAll(line, -1)
		for _, w := range words {
			if previous != 0 {
				text = append(text, pieceOf(xxh3.HashSeed(w, previous), pair))
			}
			previous, sum = xxh3.Hash(w), xxh3.HashSeed(w, sum)
		}
		if len(words) >= longLineWords {
			text = append(text, lineOf(words[0], sum, longLine))
		} else if len(words) > 0 {
			text = append(text, lineOf(words[0], sum, shortLine))
		}
	}
	return Union(text)
}

// Union returns the pieces that any of the texts has.
func Union(texts ...Text) Text {
	all := slices.Concat(texts...)
	slices.Sort(all)
	return slices.Clone(slices.Compact(all))
}

func (t Text) has(p piece) bool {
	_, found := slices.BinarySearch(t, p)
	return found
}

// Without returns the pieces that another text lacks.
func (t Text) Without(other Text) Text {
	return slices.Clone(slices.DeleteFunc(slices.Clone(t), other.has))
}

// OldValues returns the short lines that look like fields to which a later text gives another value, as "status: open" does
// beside "status: done". The later text has just one line that begins with the same word, and that line is new.
func (t Text) OldValues(later Text) Text {
	labelled := map[piece][]piece{}
	for _, p := range later {
		if kind := p & kindMask; kind == shortLine || kind == longLine {
			labelled[p&labelMask] = append(labelled[p&labelMask], p)
		}
	}
	return slices.Clone(slices.DeleteFunc(slices.Clone(t), func(p piece) bool {
		values := labelled[p&labelMask]
		return p&kindMask != shortLine || len(values) != 1 || t.has(values[0])
	}))
}
