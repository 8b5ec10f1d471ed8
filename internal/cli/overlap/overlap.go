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
			text = append(text, pieceOf(sum, longLine))
		} else if len(words) > 0 {
			text = append(text, pieceOf(sum, shortLine))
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
