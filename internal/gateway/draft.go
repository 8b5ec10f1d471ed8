package gateway

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/part"
	"readgate/internal/storage/delta"
)

// A draft is a copy of a shard's content that writes change in place. It keeps what has been worked out about
// that content, such as its checksum and where its numbers are. The writes of a convoy share one draft, so an
// append or an add need not go through the rest of the content again, and a take goes through little of it.
type draft struct {
	content  []byte
	checksum delta.Checksum
	survey   charset.Survey
	numbers  part.Numbers
	series   *part.Series // nil until a question is asked
	changes  int
}

// text returns the content, ready for questions. shared is the text of the version that the draft began as, or nil.
func (d *draft) text(doc readgate.Document, shared *part.Text) *part.Series {
	if d.series == nil {
		if doc.Content = d.content; shared == nil || d.changes > 0 {
			doc.Content = bytes.Clone(d.content)
			shared = part.Of(doc)
		}
		if d.series = shared.Follow(d.content); charset.Foreign(doc.ContentType) { // a take then converts it
			d.series = shared.Follow(shared.Content())
		}
	}
	return d.series
}

// replace gives the draft other content, which nothing else may change.
func (d *draft) replace(content []byte) { *d = draft{content: content, changes: d.changes + 1} }

// openDraft gives the write a draft of its base, unless it has one.
func (t *target) openDraft() {
	if t.draft != nil {
		return
	}
	more := len(t.Content)
	for _, e := range t.Edits {
		more += len(e.New)
	}
	t.draft = &draft{content: t.buffer.copyOf(t.base.Content, more), checksum: t.base.Checksum}
}

// splice makes the write's content, and its delta, by one change to its draft.
func (t *target) splice(s delta.Splice) {
	d := t.draft
	if len(d.content)+len(s.Text)-(s.To-s.From) > readgate.MaxShardBytes {
		t.failure, d.numbers = shardTooLarge(t.Shard), part.Numbers{}
		return
	}
	apply := func() []byte {
		d.content, d.checksum, t.delta = s.Apply(d.content, d.checksum)
		t.content, d.changes = d.content, d.changes+1
		return d.content
	}
	if d.series != nil && d.series.IsText() && utf8.Valid(s.Text) && !charset.Foreign(t.base.ContentType) && !charset.Foreign(t.givenType()) {
		d.series.Splice(s, apply)
	} else {
		d.series = nil
		apply()
	}
}

// append composes an append.
func (t *target) append() {
	text, converted, refusal := t.baseText()
	switch {
	case refusal != nil:
		t.failure = refusal
	case converted:
		t.content = append(text, t.Content...)
		t.draft.replace(t.content)
	default:
		t.draft.numbers = part.Numbers{}
		t.splice(delta.Splice{From: len(text), To: len(text), Text: t.Content})
	}
}

// insert composes an insert. A shard that does not exist has no lines.
func (t *target) insert() {
	text, converted, refusal := t.baseText()
	var s delta.Splice
	if refusal == nil {
		s.From, s.Text, refusal = edit.Insert(t.Shard, text, t.Line, t.Content)
	}
	switch s.To = s.From; {
	case refusal != nil:
		t.failure = refusal
	case converted:
		t.content = slices.Insert(text, s.From, s.Text...)
	default:
		t.splice(s)
	}
}

// add composes an add.
func (t *target) add() {
	t.openDraft()
	doc := t.base.Document
	doc.Content = t.draft.content
	switch change, refusal := t.draft.numbers.Add(t.Shard, doc, t.Add); {
	case refusal != nil:
		t.failure = refusal
	case change == nil:
		t.failure = errOutOfBounds
	default:
		t.draft.survey = charset.Survey{}
		t.splice(*change)
	}
}
