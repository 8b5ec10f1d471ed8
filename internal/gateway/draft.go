package gateway

import (
	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/gateway/part"
	"readgate/internal/storage/delta"
)

// A draft is a copy of a shard's content that writes change in place, with what has been found out about it.
// So in a convoy, whose writes share one, an append or an add takes no time for the content that it keeps.
type draft struct {
	content  []byte
	checksum delta.Checksum
	survey   charset.Survey
	numbers  part.Numbers
}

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
	d.content, d.checksum, t.delta = s.Apply(d.content, d.checksum)
	t.content = d.content
}

// append composes an append.
func (t *target) append() {
	text, converted, refusal := t.baseText()
	switch {
	case refusal != nil:
		t.failure = refusal
	case converted:
		t.content = append(text, t.Content...)
		*t.draft = draft{content: t.content}
	default:
		t.draft.numbers = part.Numbers{}
		t.splice(delta.Splice{From: len(text), To: len(text), Text: t.Content})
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
