package compose

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/gateway/merge"
	"readgate/internal/gateway/part"
	"readgate/internal/storage/delta"
)

// A Draft is a version of a shard on which writes are made, one after another. It keeps what has been worked out about
// its content, such as its checksum and where its numbers are. So a further append or add need not go through
// the rest of the content again, and the take of a line goes through little of it.
//
// The zero value is a shard that does not exist. Release a draft after its last use.
type Draft struct {
	doc readgate.Document
	// owned is set if the content may be changed in place. Until then it is the base's, or a write's.
	owned   bool
	buffer  *[]byte
	changes int

	// All of these are worked out when they are first needed.
	checksum delta.Checksum
	survey   charset.Survey
	numbers  part.Numbers
	series   *part.Series
	isText   *bool
	declared *merge.Text
}

// On returns a draft of a version, whose checksum is 0 if that is not known. It reads the content, and never changes it.
func On(base readgate.Document, checksum delta.Checksum) Draft {
	return Draft{doc: base, checksum: checksum}
}

// Own copies the content of a new draft, so that it can outlast its base.
func (d *Draft) Own() { d.own(len(d.doc.Content) / 16) }

// DropContent lets go of a base that is to be replaced whole. It first notes all that such a write asks of the content.
func (d *Draft) DropContent() {
	d.baseIsText()
	d.doc.Content = nil
}

// Content returns the present content, which is good until the next write.
func (d *Draft) Content() []byte { return d.doc.Content }

// Changes counts the writes that have changed the draft.
func (d *Draft) Changes() int { return d.changes }

// Share gives the draft a parsed text of its present content, so that it need not parse that again.
func (d *Draft) Share(text *part.Text) {
	if d.series = text.Follow(d.doc.Content); charset.Foreign(d.doc.ContentType) { // the text is in UTF-8
		d.series = text.Follow(text.Content())
	}
}

// Text returns the present content, ready for questions. It is good until the next write.
func (d *Draft) Text() *part.Series {
	if d.series == nil {
		doc := d.doc
		if d.owned {
			doc.Content = bytes.Clone(doc.Content)
		}
		d.Share(part.Of(doc))
	}
	return d.series
}

// replace gives the draft other content, which it will not change.
func (d *Draft) replace(content []byte) Result {
	*d = Draft{doc: readgate.Document{Exists: true, Content: content}, buffer: d.buffer, changes: d.changes + 1}
	return Result{}
}

func (d *Draft) delete() Result {
	d.replace(nil)
	d.doc.Exists = false
	return Result{}
}

// splice changes the content in place. Its caller resets the survey and the numbers, unless it can keep them true.
func (d *Draft) splice(w Write, s delta.Splice) (r Result) {
	if len(d.doc.Content)+len(s.Text)-(s.To-s.From) > readgate.MaxShardBytes {
		d.numbers = part.Numbers{}
		return Result{Mismatch: shardTooLarge(w.Shard)}
	}
	d.own(len(s.Text))
	apply := func() []byte {
		d.doc.Content, d.checksum, r.Delta = s.Apply(d.doc.Content, d.checksum)
		return d.doc.Content
	}
	if d.series != nil && d.series.IsText() && utf8.Valid(s.Text) && !charset.Foreign(d.doc.ContentType) && !charset.Foreign(givenType(w, &d.doc)) {
		d.series.Splice(s, apply)
	} else {
		d.series = nil
		apply()
	}
	d.doc.Exists, d.isText, d.declared, d.changes = true, nil, nil, d.changes+1
	return r
}

// own makes the content the draft's to change, with room for so many more bytes.
func (d *Draft) own(more int) {
	if !d.owned {
		d.doc.Content, d.owned = d.copyOf(d.doc.Content, more), true
	}
}

// Content is composed in pooled memory, which needs no clearing and is mostly in the processor's cache.
// Small content has its own pool, or in time every buffer would have the size of the largest shard.
var smallBuffers, largeBuffers sync.Pool

const maxSmallBytes = 64 << 10

func poolFor(size int) *sync.Pool {
	if size <= maxSmallBytes {
		return &smallBuffers
	}
	return &largeBuffers
}

// copyOf returns a copy of some text, with room for so many more bytes. It leaves the present content as it is.
func (d *Draft) copyOf(text []byte, more int) []byte {
	size := max(1, len(text)+more)
	if d.owned { // the buffer may be in use
		return append(make([]byte, 0, size), text...)
	}
	if d.buffer == nil {
		if d.buffer, _ = poolFor(size).Get().(*[]byte); d.buffer == nil {
			d.buffer = new([]byte)
		}
	}
	*d.buffer = append(slices.Grow((*d.buffer)[:0], size), text...)
	return *d.buffer
}

// Release gives back the draft's memory, and so ends its results' content.
func (d *Draft) Release() {
	if d.buffer != nil {
		poolFor(len(*d.buffer)).Put(d.buffer)
	}
	*d = Draft{}
}
