// Package overlap finds where text has gone: which documents have gained what another has lost.
//
// Agents are black boxes. They move text by a copy, a fetch and a write, or a cut and a paste, in any number
// of commits, and may change it on the way. Only the text itself shows all of those.
package overlap

import (
	"bytes"
	"slices"
	"unicode"

	"github.com/zeebo/xxh3"
)

// A piece is the hash of two words in a row, of a line, or of a whole document. Its lowest bits say which.
type piece uint64

const (
	pair piece = iota + 1
	line
	whole
	kindMask = 3
)

const (
	// lineWords is the length from which two documents are unlikely to share a line by chance.
	lineWords = 5
	// maxHolders bounds the work for a piece that many documents have. Such a piece is boilerplate, or else it is safe in the first of them.
	maxHolders = 64
)

// Text is a set of pieces, in ascending order.
type Text []piece

// Of returns the pieces of some content. Only words count, so they outlast a change of layout.
func Of(content []byte) Text {
	text := Text{piece(xxh3.Hash(content))&^kindMask | whole}
	var previous uint64
	for l := range bytes.Lines(content) {
		var sum uint64
		words := 0
		for word := range bytes.FieldsFuncSeq(l, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			if previous != 0 {
				text = append(text, piece(xxh3.HashSeed(word, previous))&^kindMask|pair)
			}
			previous, sum, words = xxh3.Hash(word), xxh3.HashSeed(word, sum), words+1
		}
		if words > 0 && words < lineWords { // a short line is a pair too, so that it counts wherever it stands
			text = append(text, piece(sum)&^kindMask|pair)
		} else if words > 0 {
			text = append(text, piece(sum)&^kindMask|line)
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

// Without returns the pieces that another text lacks.
func (t Text) Without(other Text) Text {
	return slices.Clone(slices.DeleteFunc(slices.Clone(t), func(p piece) bool {
		_, found := slices.BinarySearch(other, p)
		return found
	}))
}

// An Index has what each of some documents has gained.
type Index[D comparable] struct {
	holders map[piece][]D
	sizes   map[D]int
}

// NewIndex returns an empty index.
func NewIndex[D comparable]() *Index[D] { return &Index[D]{map[piece][]D{}, map[D]int{}} }

// Add is called once for each document.
func (x *Index[D]) Add(doc D, gained Text) {
	x.sizes[doc] = len(gained)
	for _, p := range gained {
		if p&kindMask == whole || len(x.holders[p]) < maxHolders {
			x.holders[p] = append(x.holders[p], doc)
		}
	}
}

// Holders returns the documents that have some lost text: all of it, a long line of it, or a third of the pieces of whichever has fewer.
// Each has a likeness from 0 to 1, where 1 means that it has gained just that text.
func (x *Index[D]) Holders(lost Text) map[D]float64 {
	shared, certain := map[D]int{}, map[D]bool{}
	for _, p := range lost {
		for _, doc := range x.holders[p] {
			shared[doc]++
			certain[doc] = certain[doc] || p&kindMask != pair
		}
	}
	found := map[D]float64{}
	for doc, n := range shared {
		if gained := x.sizes[doc]; certain[doc] || 3*n >= min(len(lost), gained) {
			found[doc] = float64(n) / float64(len(lost)+gained-n)
		}
	}
	return found
}
