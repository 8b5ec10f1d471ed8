package gateway

// This file applies rule 12 to parts.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// excuseParallel spares the parts that only the session's parallel commits have changed, unless this commit replaces all of one.
// That must hold wherever in its span the commit arrived: before all of those commits, or after any that lies in the span.
// If they have made a part grow to include other text, it permits no edit, since the session may never have seen that text.
// text is the subject's present one, w is the write that changes it or nil, and the commit's view is as of viewAt.
func (in *inquiry) excuseParallel(ctx context.Context, s *judge.Subject, text *part.Text, w *readgate.Write, viewAt readgate.Position) error {
	e := excuseFor(s, w)
	earlier, err := e.holdTo(ctx, in, s.Head.Before, func(session.Counted) bool { return true })
	for _, write := range s.Head.OwnWrites {
		if err == nil && write <= viewAt {
			_, err = e.holdTo(ctx, in, write, func(r session.Counted) bool { return judge.Outlasts(r, write) })
		}
	}
	for i := 0; i < len(e.parts) && err == nil; i++ {
		p := e.parts[i]
		p.Changed = nil
		if p.Editable = p.Editable && w != nil && w.Kind == readgate.Edit; p.Editable {
			p.Editable, err = in.spend(ctx, text.TookInWork(earlier))
		}
		if p.Editable {
			err = pure.Do(func() { p.Editable = !text.TookIn(earlier, p.Reads[0].Question) })
		}
	}
	return err
}

// An excuse has the changed parts of one shard that may yet be spared.
type excuse struct {
	shard readgate.ID
	parts []*judge.Part
	olds  map[readgate.Digest]bool // the answers of which the commit has an edit that replaces all
}

func excuseFor(s *judge.Subject, w *readgate.Write) excuse {
	e := excuse{shard: s.ID}
	for i := range s.Parts.Checked {
		if p := &s.Parts.Checked[i]; p.Changed != nil {
			e.parts = append(e.parts, p)
		}
	}
	if e.parts == nil || w == nil {
		return e
	}
	e.olds = make(map[readgate.Digest]bool, len(w.Edits))
	for _, edit := range w.Edits {
		e.olds[(&part.Answer{Status: part.Found, Text: []byte(edit.Old)}).Digest()] = true
	}
	// What a write in the span made of a part is among its reads (rule 5).
	e.parts = slices.DeleteFunc(e.parts, func(p *judge.Part) bool {
		return slices.ContainsFunc(p.Reads, func(r session.Counted) bool { return e.olds[r.Answer] && r.Answer != p.Answer })
	})
	return e
}

// holdTo keeps a part only if those of its reads that count were current at a version, and the commit does not replace all of its answer there.
// It returns the version's text, or nil if that was not needed or is out of reach.
func (e *excuse) holdTo(ctx context.Context, in *inquiry, version readgate.Position, counts func(session.Counted) bool) (*part.Text, error) {
	var questions []readgate.Question
	for _, p := range e.parts {
		if slices.ContainsFunc(p.Reads, counts) {
			questions = append(questions, p.Reads[0].Question)
		}
	}
	if questions == nil {
		return nil, nil
	}
	text, err := in.text(ctx, e.shard, version, questions...)
	if errors.Is(err, replica.ErrGone) {
		err = nil
	}
	e.parts = slices.DeleteFunc(e.parts, func(p *judge.Part) bool {
		reads := slices.DeleteFunc(slices.Clone(p.Reads), func(r session.Counted) bool { return !counts(r) })
		if len(reads) == 0 {
			return false
		} else if text == nil || err != nil {
			return true
		}
		var answer part.Answer
		if answer, err = ask(ctx, text, reads[0].Question); err != nil {
			return true
		}
		var changed *session.Counted
		then := answer.Digest()
		changed, err = in.firstChanged(ctx, reads, version, then)
		return err != nil || changed != nil || e.olds[then]
	})
	return text, err
}
