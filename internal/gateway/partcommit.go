package gateway

// This file has the steps of a commit that concern the parts which its session has read.
// A shard's parts share its subject, and so one claim that the sequencer checks.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// partReads are the counted reads of one shard's parts.
type partReads struct {
	reads  []session.Counted
	oldest readgate.Position // of their versions

	// These are set once the questions have been asked of a version. The text is kept only for a shard that is edited; see keepText.
	version readgate.Position
	checked []checkedPart
	text    *part.Text
	dropped bool // the text, by a judgement that was too large; the next may need it
}

// addParts gives a subject the reads of its parts.
func (s *subject) addParts(reads []session.Counted) {
	s.parts = &partReads{reads: reads, oldest: oldestVersion(reads)}
	for i := range reads {
		if r := &reads[i]; r.AsOf > s.head.AsOf {
			s.head = replica.Head{Version: r.Version, AsOf: r.AsOf}
		}
	}
}

func oldestVersion(reads []session.Counted) readgate.Position {
	oldest := reads[0].Version
	for i := 1; i < len(reads); i++ {
		oldest = min(oldest, reads[i].Version)
	}
	return oldest
}

// partsMoved reports whether the shard is known to have been written since some part of it was read.
func (s *subject) partsMoved() bool { return s.parts != nil && s.head.Version > s.parts.oldest }

func (s *subject) checkedParts() []checkedPart {
	if s.parts == nil {
		return nil
	}
	return s.parts.checked
}

// appendStale adds the subject's stale reads: the whole, since fetching that replaces the parts too, or else each stale part.
func (s *subject) appendStale(stale []readgate.Stale) []readgate.Stale {
	if s.stale() {
		return append(stale, readgate.Stale{Read: s.Read, Current: s.head.Version, By: s.head.By})
	}
	for _, p := range s.checkedParts() {
		if p.stale != nil {
			stale = append(stale, readgate.Stale{Read: p.stale.Read, Current: s.head.Version, By: s.head.By})
		}
	}
	return stale
}

// checkParts asks the questions again of each shard that has moved, or that the commit changes.
func (c *commit) checkParts(ctx context.Context) error {
	in := inquiry{g: c.Gateway, pay: func(ctx context.Context, work int) error {
		c.beforeWaiting()
		c.bill.parts = work
		return c.pay(ctx)
	}}
	kept := 0
	for _, t := range c.targets { // first, since the inquiry may not afford all
		if t.subject.parts != nil && (t.changesBase() || c.Take != nil) {
			if err := c.checkPartsOf(ctx, &in, t.subject, t); err != nil {
				return err
			}
			kept = t.keepText(kept)
		}
	}
	for i := range c.subjects {
		if s := &c.subjects[i]; s.partsMoved() {
			if err := c.checkPartsOf(ctx, &in, s, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepText lets go of the text of the write's base if the write has no use for it, or if the commit is sure to be too large.
// It is given the least that the earlier writes leave in their shards, and returns that with its own added.
func (t *target) keepText(kept int) int {
	parts := t.subject.parts
	if parts.text == nil || t.Kind != readgate.Edit && t.Kind != readgate.TakeLine {
		parts.text = nil
		return kept
	}
	if kept += compose.LeastLeft(t.Write, len(parts.text.Content())); kept > readgate.MaxCommitBytes {
		parts.text, parts.dropped = nil, true
	}
	return kept
}

// checkPartsOf asks the questions about one shard again. t is the write that changes the shard, or nil.
func (c *commit) checkPartsOf(ctx context.Context, in *inquiry, s *subject, t *target) (err error) {
	parts := s.parts
	if parts.checked != nil && parts.version == s.head.Version && (t == nil || !parts.dropped) {
		return nil
	}
	c.beforeAsking()
	parts.version, parts.dropped = s.head.Version, false
	if parts.checked, parts.text, err = in.check(ctx, parts.reads, parts.version); errors.Is(err, replica.ErrGone) {
		parts.checked = nil
		return c.overtake(ctx, s)
	}
	if t == nil {
		parts.text = nil
	}
	if err != nil || !s.head.Own || s.replaced {
		return err
	}
	return c.excuseParallel(ctx, in, s, t)
}

// confine is for an edit whose session has not fetched the whole shard. It limits the edit to the
// parts that the session has been sent, and reports whether there are any.
func (c *commit) confine(t *target) bool {
	//sim:plant part-permits-whole insert if t.subject.parts != nil && t.subject.replaced { return true }
	var within []readgate.Question
	for _, p := range t.subject.checkedParts() {
		if t.Kind == readgate.Edit && p.editable && c.claimFetch(p.reads) {
			within = append(within, p.reads[0].Question)
		}
	}
	t.keepWithin(within)
	return within != nil
}

// keepWithin sets the parts that the write may change, or nil for all, and forgets what was worked out for others.
func (t *target) keepWithin(parts []readgate.Question) {
	if !slices.Equal(parts, t.within) {
		t.forget()
		t.within, t.blind = parts, false
	}
}

// searchedInParts returns about how much text a confined write goes through: each edit searches all of its
// parts, which may overlap, and their questions are then asked of what the edits have added.
func (t *target) searchedInParts() (searched int) {
	for _, p := range t.subject.checkedParts() {
		searched += p.searched * len(t.Edits)
	}
	passes := part.Work(t.within...)
	for _, e := range t.Edits {
		searched += passes * len(e.New)
	}
	return searched
}

// questions returns those that the session has asked of the shard.
func (s *subject) questions() (questions []readgate.Question) {
	if s.parts != nil {
		for reads := range bySubject(s.parts.reads) {
			questions = append(questions, reads[0].Question)
		}
	}
	return questions
}

// partsRestOn reports whether a confined write's parts are as they were in the version that it names.
func (c *commit) partsRestOn(ctx context.Context, t *target) bool {
	in := inquiry{g: c.Gateway, pay: func(context.Context, int) error { return nil }} // checkParts has paid for as much
	if t.within == nil || *t.RestsOn >= t.base.Version {
		return false
	}
	named, err := c.stored(ctx, t.Shard, *t.RestsOn)
	if err != nil {
		return false
	}
	text, _ := in.text(ctx, t.subject.id, named, t.within...) // in doubt they have changed
	return text != nil && !slices.ContainsFunc(t.subject.checkedParts(), func(p checkedPart) bool {
		if !slices.Contains(t.within, p.reads[0].Question) {
			return false
		}
		then, err := ask(ctx, text, p.reads[0].Question)
		return err != nil || then.Digest() != p.answer
	})
}

// resultWork returns that of asking the session's questions of a composed write's result.
func (t *target) resultWork() int {
	if t.subject.parts == nil || !t.changesBase() && t.From == "" {
		return 0
	}
	return part.WorkOn(t.made.Content, t.subject.questions()...)
}

// payForAdvances charges a composed commit for what advances may do.
func (c *commit) payForAdvances(ctx context.Context) error {
	work := 0
	for _, t := range c.targets {
		if more := t.resultWork(); work+more <= maxInquiryWork {
			work += more
		}
	}
	if work <= max(c.bill.parts, admission.SmallBytes) {
		return nil
	}
	c.beforeWaiting()
	c.bill.parts = work
	return c.pay(ctx)
}

// advances applies rule 5 to the parts of a shard whose new content the session has not seen whole. It adds to
// the work that the commit has spent on that. A part that it cannot afford to ask, or has no time for, keeps its old answer.
func (c *commit) advances(ctx context.Context, t *target, spent *int) (advances []event.Advance) {
	if (t.within != nil || c.needsNoRead(t)) && t.subject.counted && !t.subject.stale() { // a HEAD moves on too, and still permits nothing
		advances = append(advances, event.Advance{Subject: t.subject.Subject})
	}
	work := t.resultWork()
	if *spent+work > maxInquiryWork {
		return advances
	}
	*spent += work
	_ = pure.Do(func() { advances = t.appendChangedParts(ctx, advances) }) // after a panic they keep their old answers too
	return advances
}

func (t *target) appendChangedParts(ctx context.Context, advances []event.Advance) []event.Advance {
	questions := t.subject.questions()
	for _, p := range t.subject.checkedParts() {
		if p.stale != nil || p.answer == "" || ctx.Err() != nil {
			continue
		}
		subject := p.reads[0].Subject
		if digest := t.draft.Text().Digest(subject.Question, questions); digest != p.answer {
			permits := slices.Contains(t.made.Intact, subject.Question)
			advances = append(advances, event.Advance{Subject: subject, Before: p.answer, Answer: digest, Permits: permits})
		}
	}
	return advances
}
