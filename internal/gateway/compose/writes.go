package compose

// This file has one function for each kind of write that changes its base. A patch's is in patch.go.

import (
	"context"
	"slices"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/core/event"
	"readgate/internal/gateway/edit"
	"readgate/internal/gateway/part"
	"readgate/internal/storage/delta"
)

func (d *Draft) append(w Write) Result {
	text, converted, refusal := d.utf8For(w)
	switch {
	case refusal != nil:
		return Result{Mismatch: refusal}
	case converted:
		return d.replace(slices.Concat(text, w.Content))
	}
	d.numbers = part.Numbers{}
	return d.splice(w, delta.Splice{From: len(text), To: len(text), Text: w.Content})
}

// insert adds lines. A shard that does not exist has none.
func (d *Draft) insert(w Write) Result {
	text, converted, refusal := d.utf8For(w)
	if refusal != nil {
		return Result{Mismatch: refusal}
	}
	at, lines, refusal := edit.Insert(w.Shard, text, w.Line, w.Content)
	switch {
	case refusal != nil:
		return Result{Mismatch: refusal}
	case converted:
		return d.replace(slices.Concat(text[:at], lines, text[at:]))
	}
	d.numbers, d.survey = part.Numbers{}, charset.Survey{}
	return d.splice(w, delta.Splice{From: at, To: at, Text: lines})
}

// Expect names the adds that will follow, so that one walk can find all their integers.
func (d *Draft) Expect(adds []*readgate.Addition) { d.numbers.Expect(adds) }

func (d *Draft) add(w Write) Result {
	change, refusal := d.numbers.Add(w.Shard, d.doc, w.Add)
	switch {
	case refusal != nil:
		return Result{Mismatch: refusal}
	case change == nil:
		return Result{Mismatch: ErrOutOfBounds}
	}
	d.survey = charset.Survey{}
	return d.splice(w, *change)
}

// takeLine makes the write's one edit in a line that has its old text.
func (d *Draft) takeLine(w Write) (r Result) {
	text := d.Text()
	change, question, answer, refusal := text.Take(w.Shard, w.Edits[0])
	line := &event.Fact{Subject: readgate.Subject{Name: w.Shard, Question: question}, Answer: answer}
	switch {
	case refusal != nil && question != "":
		return Result{Mismatch: refusal, Line: line}
	case refusal != nil:
		return Result{Mismatch: refusal}
	case change == nil:
		return Result{Mismatch: ErrNoLine}
	}
	//sim:plant line-left-open insert change.Text = []byte(w.Edits[0].Old)
	if before := text.Now().Content(); charset.Foreign(d.doc.ContentType) {
		r = d.replace(slices.Concat(before[:change.From], change.Text, before[change.To:]))
	} else if r = d.splice(w, *change); r.Mismatch != nil {
		return r
	} else {
		d.numbers, d.survey = part.Numbers{}, d.survey.Spliced(change.Text, len(before), len(d.doc.Content))
	}
	r.Line = line
	return r
}

func (d *Draft) edit(ctx context.Context, w Write) Result {
	text, _, refusal := d.utf8For(w)
	if refusal != nil {
		return Result{Mismatch: refusal}
	}
	more := 0
	for _, e := range w.Edits {
		more += len(e.New)
	}
	text, err := edit.Apply(ctx, w.Shard, d.copyOf(text, more), w.Edits)
	if err != nil {
		return Result{Mismatch: err}
	}
	d.replace(text)
	d.owned = true
	return Result{}
}

// editParts makes edits that must stay within some parts.
func (d *Draft) editParts(ctx context.Context, w Write) Result {
	edited, err := d.Text().Now().Expect(w.Asked).Edit(ctx, w.Shard, w.Within, w.Edits)
	if err != nil {
		return Result{Mismatch: err}
	}
	d.replace(edited.Content())
	d.series = edited.Follow(d.doc.Content)
	return Result{Intact: edited.Intact}
}
