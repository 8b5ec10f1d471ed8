// Package edit applies the edits of one write to a text, and explains an edit that does not fit.
//
// Each edit must find its passage exactly once, in the text that the edits before it have left.
//
// Searching the whole text for each edit takes the product of the two sizes: half a minute, for
// 1,000 edits in each of four large and repetitive shards. So for many edits the original text is
// indexed once, and the result is kept as a list of pieces, each either new or a slice of the
// original. An occurrence then lies within one original piece, where the index finds it, or
// else it touches a seam between pieces. Only the text around the seams has to be searched.
package edit

import (
	"bytes"
	"context"
	"fmt"
	"index/suffixarray"
	"slices"
	"strconv"

	"readgate"
)

const (
	// MaxSearchedBytes bounds the text that one commit's edits go through. Repetitive text is
	// searched at 500 MB/s, so this is two seconds at worst.
	MaxSearchedBytes = 1 << 30
	// indexCost is how many searches of a text take as long as indexing it, at worst.
	indexCost = 32
)

// SearchedBytes returns the most text that some edits go through, and whether that is with an index.
func SearchedBytes(size int, edits []readgate.Replacement) (searched int, indexed bool) {
	plain, withIndex, added := 0, indexCost*size, 0
	for i, e := range edits {
		plain += size + added
		withIndex += min(size+added, added+2*i*len(e.Old)+i*indexCost)
		added += len(e.New)
	}
	return min(plain, withIndex), withIndex < plain
}

// A Draft is a text that is being edited.
type Draft interface {
	// Find returns where a passage begins: nowhere, in one place, or in two of its places.
	Find(passage []byte) []int
	Replace(from, to int, text []byte)
	Bytes() []byte
	// Searched returns how much text Find has gone through, where that may be more than could be told beforehand.
	Searched() int
}

// Apply returns the result of some edits, and may change content. It fails with a *readgate.Refusal, or when ctx ends.
func Apply(ctx context.Context, shard string, content []byte, edits []readgate.Replacement) ([]byte, error) {
	d := &wholeText{byteDraft: (*plainDraft)(&content)}
	if _, indexed := SearchedBytes(len(content), edits); indexed {
		d.byteDraft = newIndexedDraft(content)
	}
	if err := ApplyTo(ctx, strconv.Quote(shard), d, edits); err != nil {
		return nil, err
	}
	return d.Bytes(), nil
}

// ApplyTo makes some edits in a draft, which its errors call where.
func ApplyTo(ctx context.Context, where string, d Draft, edits []readgate.Replacement) error {
	mismatch := func(i int, how string) *readgate.Refusal {
		return &readgate.Refusal{
			Code:   readgate.EditMismatch,
			Detail: fmt.Sprintf("The old text of edit %d %s in %s; quote a passage that occurs exactly once.", i+1, how, where),
		}
	}
	for i, e := range edits {
		if err := ctx.Err(); err != nil {
			return err
		}
		if d.Searched() > MaxSearchedBytes {
			return &readgate.Refusal{Code: readgate.TooLarge, Detail: fmt.Sprintf(
				"The edits would have to search over %d MiB of text in %s; send fewer in one commit, or the shard's whole content.", MaxSearchedBytes>>20, where)}
		}
		if e.Old == "" {
			return mismatch(i, "is empty, and so marks no place")
		}
		switch places := d.Find([]byte(e.Old)); len(places) {
		case 0:
			refusal := mismatch(i, "does not occur")
			if near := describeNearMatch(ctx, d.Bytes(), []byte(e.Old)); near != "" {
				refusal.Detail = fmt.Sprintf("The old text of edit %d does not occur in %s, %s; quote the passage exactly as the shard has it.", i+1, where, near)
			}
			return refusal
		case 1:
			if text, ok := d.(*wholeText); ok && text.maySplitCharacter(places[0]) {
				return &readgate.Refusal{Code: readgate.EditMismatch, Detail: fmt.Sprintf(
					"The old text of edit %d may begin in the middle of a character of %s, whose charset is not known; begin the passage at a space or at the start of a line, or write the whole content.", i+1, where)}
			}
			d.Replace(places[0], places[0]+len(e.Old), []byte(e.New))
		default:
			return mismatch(i, "occurs more than once")
		}
	}
	return nil
}

// Search adds to places, until there are two, the occurrences in a text that begins at offset. They may overlap.
func Search(places []int, text, passage []byte, offset int) []int {
	for len(places) < 2 {
		at := bytes.Index(text, passage)
		if at < 0 {
			break
		}
		places = append(places, offset+at)
		text, offset = text[at+1:], offset+at+1
	}
	return places
}

type plainDraft []byte

func (d *plainDraft) Find(passage []byte) []int         { return Search(nil, *d, passage, 0) }
func (d *plainDraft) Replace(from, to int, text []byte) { *d = slices.Replace(*d, from, to, text...) }
func (d *plainDraft) Bytes() []byte                     { return *d }
func (d *plainDraft) Searched() int                     { return 0 }

type indexedDraft struct {
	index    *suffixarray.Index
	pieces   []piece
	seam     []byte // room for find
	searched int    // without the index
}

func (d *indexedDraft) Searched() int { return d.searched }

type piece struct {
	text   []byte
	origin int // where it begins in the original, or isNew
}

const isNew = -1

func (p piece) slice(from, to int) piece {
	if p.origin != isNew {
		p.origin += from
	}
	return piece{p.text[from:to], p.origin}
}

func newIndexedDraft(content []byte) *indexedDraft {
	return &indexedDraft{index: suffixarray.New(content), pieces: []piece{{content, 0}}}
}

func (d *indexedDraft) Find(passage []byte) (places []int) {
	// Most occurrences in the original may have been edited away. If it has many, the index
	// cannot say cheaply which are left, and the text is searched without it.
	const maxOrigins = 256
	origins := d.index.Lookup(passage, maxOrigins)
	useIndex := len(origins) < maxOrigins
	slices.Sort(origins)

	// seam gathers the text from near the end of one long original piece to near the start of the next.
	seam, seamAt, at, margin := d.seam[:0], 0, 0, len(passage)-1
	for _, p := range d.pieces {
		if !useIndex || p.origin == isNew || len(p.text) <= 2*margin {
			seam, at = append(seam, p.text...), at+len(p.text)
			continue
		}
		places = Search(places, append(seam, p.text[:margin]...), passage, seamAt)
		for ; len(origins) > 0 && origins[0]+len(passage) <= p.origin+len(p.text); origins = origins[1:] {
			if origins[0] >= p.origin {
				places = append(places, at+origins[0]-p.origin)
			}
		}
		at += len(p.text)
		seam, seamAt = append(seam[:0], p.text[len(p.text)-margin:]...), at-margin
	}
	if d.seam = seam; !useIndex {
		d.searched += len(seam)
	}
	return Search(places, seam, passage, seamAt)
}

// locate returns the piece that holds a byte, and the byte's place in it.
func (d *indexedDraft) locate(at int) (i, within int) {
	for ; at >= len(d.pieces[i].text); i++ {
		at -= len(d.pieces[i].text)
	}
	return i, at
}

func (d *indexedDraft) Replace(from, to int, text []byte) {
	first, start := d.locate(from)
	last, end := d.locate(to - 1)
	before, after := d.pieces[first].slice(0, start), d.pieces[last].slice(end+1, len(d.pieces[last].text))
	d.pieces = slices.Replace(d.pieces, first, last+1, before, piece{text, isNew}, after)
}

func (d *indexedDraft) Bytes() []byte {
	texts := make([][]byte, len(d.pieces))
	for i, p := range d.pieces {
		texts[i] = p.text
	}
	return bytes.Join(texts, nil)
}
