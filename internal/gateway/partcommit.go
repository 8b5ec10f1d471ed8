package gateway

// This file has the surveyor ask a session's questions again. A shard's parts share its subject, and so one claim that the sequencer checks.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/core/judge"
	"readgate/internal/replica"
)

// checkParts does so of each shard that has moved, or that the commit changes.
func (v *surveyor) checkParts(ctx context.Context) error {
	in := inquiry{g: v.g, pay: func(ctx context.Context, work int) error {
		v.request.beforeWaiting()
		v.request.bill.parts = work
		return v.request.pay(ctx)
	}}
	for i, t := range v.f.Targets { // first, since the inquiry may not afford all
		if w := &v.in.Writes[i]; v.f.SubjectOf(i).Parts != nil && (w.ChangesBase() || v.in.Take != nil) {
			if err := v.checkPartsOf(ctx, &in, t.Subject, w); err != nil {
				return err
			}
		}
	}
	for i := range v.f.Subjects {
		if v.f.Subjects[i].PartsMoved() {
			if err := v.checkPartsOf(ctx, &in, i, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPartsOf asks the questions about one subject again, unless that has been done of its version. w is the write that changes it, or nil.
func (v *surveyor) checkPartsOf(ctx context.Context, in *inquiry, subject int, w *readgate.Write) error {
	s := &v.f.Subjects[subject]
	if s.Parts.Checked != nil && s.Parts.Version == s.Head.Version {
		return nil
	}
	v.request.beforeAsking()
	checked, text, err := in.check(ctx, s.Parts.Reads, s.Head.Version)
	if errors.Is(err, replica.ErrGone) {
		return v.overtake(ctx, subject)
	}
	if s.Parts.Checked, s.Parts.Version = checked, s.Head.Version; err == nil && s.Head.Own && !s.Replaced {
		err = in.excuseParallel(ctx, s, text, w, v.f.At)
	}
	if err == nil {
		traceParts(v.g, s.Parts.Checked, s.Head.Version)
	}
	return err
}

// checkNamed finds out whether the parts that permit some writes are as they were in the versions that those name.
func (v *surveyor) checkNamed(ctx context.Context, writes []int, permits []judge.Permit) {
	for _, i := range writes {
		v.f.Targets[i].PartsAsNamed = v.g.hasSameParts(ctx, v.f.SubjectOf(i), permits[i].Within, *v.in.Writes[i].RestsOn)
	}
}

// hasSameParts reports whether some checked parts of a subject had their present answers in a version that an agent names. In doubt they had not.
func (g *Gateway) hasSameParts(ctx context.Context, s *judge.Subject, questions []readgate.Question, shown readgate.Position) bool {
	named, err := g.stored(ctx, s.Name, shown)
	if err != nil {
		return false
	}
	in := inquiry{g: g, pay: func(context.Context, int) error { return nil }} // checkParts has paid for as much
	text, _ := in.text(ctx, s.ID, named, questions...)
	return text != nil && !slices.ContainsFunc(s.CheckedParts(), func(p judge.Part) bool {
		if !slices.Contains(questions, p.Question()) {
			return false
		}
		then, err := ask(ctx, text, p.Question())
		return err != nil || then.Digest() != p.Answer
	})
}
