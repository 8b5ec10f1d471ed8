package overlap

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// maxRare is the most documents that may have lost a piece which is to tell them apart. A piece that more have lost is boilerplate.
	maxRare = 64
	// alwaysCompared is how many of the likeliest sources may be compared in vain, however few rare pieces they share.
	alwaysCompared = 8
)

// A Loss is the text that has left a document.
type Loss struct {
	Text Text
	// Of, if not 0, is the number of pieces that the document had. Only a line, or a third of those, then shows where its text went.
	Of int
	// OldValues are the lines that do not show it by themselves.
	OldValues Text
}

// An Index has what each of some documents has lost.
type Index[D comparable] struct {
	losers map[piece][]D
	losses map[D]Loss
	barred []D
}

// NewIndex returns an empty index.
func NewIndex[D comparable]() *Index[D] { return &Index[D]{map[piece][]D{}, map[D]Loss{}, nil} }

// Add is called once for each document.
func (x *Index[D]) Add(doc D, loss Loss) {
	x.losses[doc] = loss
	for _, p := range loss.Text {
		x.losers[p] = append(x.losers[p], doc)
	}
}

// Besides returns a view of the index in which a document is no source.
func (x *Index[D]) Besides(doc D) *Index[D] {
	return &Index[D]{x.losers, x.losses, append(slices.Clip(x.barred), doc)}
}

// A Source is a document whose lost text has turned up in another. Mostly is set if a third of that text has, or more.
type Source[D comparable] struct {
	Doc    D
	Mostly bool
}

// Sources explains what a document has gained by as few sources as it can, the likeliest first, and returns what they leave unexplained.
// Text that one source accounts for links no other, so documents of one form are told apart. Among equals, the least by prefer goes first.
func (x *Index[D]) Sources(gained Text, prefer func(a, b D) int) (sources []Source[D], rest Text) {
	rest = gained
	try := func(doc D) {
		if slices.Contains(x.barred, doc) {
			return
		}
		loss := x.losses[doc]
		shared, explained, certain := 0, 0, false
		for _, p := range loss.Text {
			if rest.has(p) {
				shared, certain = shared+1, certain || p&kindMask != pair && !loss.OldValues.has(p)
			} else if gained.has(p) {
				explained++ // by an earlier source, so it speaks neither for this one nor against it
			}
		}
		if certain || shared > 0 && 3*shared >= cmp.Or(loss.Of, min(len(loss.Text), len(gained)))-explained {
			sources, rest = append(sources, Source[D]{doc, 3*shared >= len(loss.Text)-explained}), rest.Without(loss.Text)
		}
	}
	counts, sharesLine := map[D]int{}, map[D]bool{}
	for _, p := range gained {
		if len(x.losers[p]) > maxRare {
			continue
		}
		for _, doc := range x.losers[p] {
			counts[doc], sharesLine[doc] = counts[doc]+1, sharesLine[doc] || p&kindMask != pair
		}
	}
	likeliest := slices.SortedFunc(maps.Keys(counts), func(a, b D) int { return cmp.Or(counts[b]-counts[a], prefer(a, b)) })
	for i, doc := range likeliest {
		if i < len(sources)+alwaysCompared || sharesLine[doc] || 3*counts[doc] >= min(len(x.losses[doc].Text), len(gained)) {
			try(doc)
		}
	}
	for kind := whole; kind > pair; kind-- {
		for _, p := range gained {
			if p&kindMask == kind && len(x.losers[p]) > maxRare && rest.has(p) {
				try(slices.MinFunc(x.losers[p], prefer))
			}
		}
	}
	return sources, rest
}
