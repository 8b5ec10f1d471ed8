package gateway

// In scope session an append, an add and a take need no read, since each makes sense on any version. Such a write is
// blind if its session has not fetched the whole shard. Its commit is still checked against all of the session's reads.
//
//   - A blind write does not count as a read of its result, or the session could overwrite text that it has never seen.
//   - A commit is no decision under rule 4 if one of its writes is blind and none of them needs a read.
//     Suppose an agent reads the budget, plans, and appends a line to a progress log. If that were a
//     decision, the agent's next fetch of the budget would replace the read that its plan still rests on.
//   - A fact is what a failed add or take tells the session: that the sum breaks a bound, or that
//     there is nothing to take. It counts as a read once the session has been told, even by a replay.
//     A commit that repeats the add or take asks afresh, and so is not checked against the old fact.

import (
	"context"
	"errors"
	"slices"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/part"
)

// needsNoRead reports whether rule 6 is waived for a write.
func (c *commit) needsNoRead(t *target) bool {
	return (t.Kind == readgate.Append || t.Kind == readgate.Add || t.Kind == readgate.TakeLine || c.Take != nil) && c.scope() == readgate.ScopeSession && !c.Forced
}

// toRead returns the shards that an agent must fetch after an unread_target. It leaves out those
// that are absent or whose writes need no read, which the outcome has if it came from rejectUnproved.
func (c *commit) toRead(o *event.Outcome, absent []string) []string {
	if o.Verdict != readgate.UnreadTarget || c.Take != nil {
		return nil
	}
	waived := map[string]bool{}
	for i := range c.Writes {
		waived[c.Writes[i].Shard] = c.needsNoRead(&target{Write: &c.Writes[i]})
	}
	for _, shard := range absent {
		waived[shard] = true
	}
	return slices.DeleteFunc(slices.Clone(o.Shards), func(shard string) bool { return waived[shard] })
}

// rejectForFact returns the judgement of a composed commit that found nothing to take, or that breaks a bound. Otherwise it returns nil.
func (c *commit) rejectForFact() *judgement {
	if c.Take != nil && len(c.targets) == 0 {
		if c.taking.refused != nil {
			return c.taking.refused
		}
		return &judgement{outcome: event.Outcome{Verdict: readgate.NothingToTake, Fact: &event.Fact{Subject: folder(c.Take.From)}}}
	}
	for _, t := range c.targets {
		if errors.Is(t.made.Mismatch, compose.ErrNoLine) {
			return &judgement{outcome: t.noLine()}
		}
		if t.made.Mismatch != nil { // compose has already returned every other kind of failure
			fact := &event.Fact{Subject: boundsOf(t.Write), Version: t.base.Version, Answer: (&part.Answer{Status: part.OutOfBounds}).Digest()}
			return &judgement{outcome: event.Outcome{Verdict: readgate.OutOfBounds, Shards: []string{t.Shard}, Fact: fact}}
		}
	}
	return nil
}

func folder(prefix string) readgate.Subject { return readgate.Subject{Name: prefix, Listing: true} }

func boundsOf(w *readgate.Write) readgate.Subject {
	return readgate.Subject{Name: w.Shard, Question: part.BoundsOf(w.Add)}
}

// setAsideRepeats takes the facts that the commit asks for again out of its view.
func (w *witness) setAsideRepeats() {
	if w.repeated = nil; w.intent.Take != nil {
		w.toldOf, w.beforeChoice = nil, nil
	}
	if !slices.ContainsFunc(w.view.Reads, func(r session.Counted) bool { return r.Fact }) {
		return
	}
	asked := map[readgate.Subject]bool{}
	if w.intent.Take != nil {
		asked[folder(w.intent.Take.From)] = true
	}
	for i := range w.intent.Writes {
		if write := &w.intent.Writes[i]; write.Add != nil {
			asked[boundsOf(write)] = true
		} else if write.Kind == readgate.TakeLine {
			asked[freeLines(write)] = true
		}
	}
	w.view.Reads = slices.DeleteFunc(slices.Clone(w.view.Reads), func(r session.Counted) bool {
		if !r.Fact || !asked[r.Subject] {
			return false
		}
		w.repeated = slices.Compact(append(w.repeated, r.Subject))
		return true
	})
}

// blindEffects returns what a decision must say of the commit's blind operations, or nil.
func (c *commit) blindEffects(j *judgement, d *event.Decision) *event.Blind {
	accepted := j.outcome.Verdict == readgate.Accepted
	if !accepted && j.outcome.Fact == nil {
		return nil
	}
	var b event.Blind
	someBlind, allCouldBe := j.outcome.Verdict == readgate.NothingToTake, true
	for _, t := range c.targets {
		someBlind, allCouldBe = someBlind || t.blind, allCouldBe && c.needsNoRead(t)
		if base := c.sequelTo(t, j.seat); accepted && base != 0 {
			b.Sequels = append(b.Sequels, event.Sequel{Shard: t.Shard, Base: base})
		}
	}
	//sim:plant blind-commit-decides false
	b.Undecided = someBlind && allCouldBe
	if d.Effect == event.Accepted {
		b.Ends = c.appendAnswered(c.appendChosen(slices.Clip(c.repeated)))
		// If the session's own write changes whether an add would fit, nothing shows it the new answer. So
		// its read of the old fact ends, and is not advanced.
		d.Advanced = slices.DeleteFunc(d.Advanced, func(a event.Advance) bool {
			kind, _ := a.Subject.Question.Split()
			if kind == readgate.Bounds {
				b.Ends = append(b.Ends, a.Subject)
			}
			return kind == readgate.Bounds
		})
	}
	if !b.Undecided && b.Ends == nil && b.Sequels == nil {
		return nil
	}
	return new(b)
}

// sequelTo returns the base of a blind write as an event.Sequel has it, if a parallel commit of its session may have made that.
// Otherwise it returns 0. A convoy does not know who made its bases, but the session's replicas do.
func (c *commit) sequelTo(t *target, seat int) readgate.Position {
	switch base := t.base.Version; {
	case !t.blind || !t.changesBase() && t.Kind != readgate.Delete: // only a take deletes blindly
	case !t.subject.rides:
		if t.subject.head.Own {
			return base
		}
	case c.precedesReset() || base <= max(c.judgedFrom(), c.view.Inherited):
	case base < bundle.ByRider(0):
		return base
	default:
		return event.Behind(bundle.ByRider(seat) - base)
	}
	return 0
}

// tell records that the session is about to learn the fact of an outcome.
// It fails with a 503, whose retry is a replay and comes here again.
func (c *commit) tell(ctx context.Context, read event.Read) error {
	//sim:plant unrecorded-fact insert return nil
	read.Receipt, read.FirstHand = event.Receipt{Subject: read.Fact.Subject, RequestID: newRequestID()}, c.firstHand()
	answer, err := c.Sequencer.Submit(ctx, &sequencer.Op{Events: []event.Event{event.New(event.KindRead, c.session, &read)}}, nil)
	if err != nil || answer.Status != sequencer.Placed {
		return errUnavailable
	}
	if read.Fact.Subject.Listing && c.Take != nil && c.toldOf != nil {
		return c.revealOfTake(ctx, nil, read.Outcome, false)
	}
	return nil
}

// isNews reports whether the fact in the commit's outcome must be recorded as a read. It need not be if the session
// has a current read of the whole shard, which implies the fact. But a commit with a blind write always records it:
// such a commit may be no decision, and the fact must still count after a later fetch has replaced that read.
func (c *commit) isNews(fact *event.Fact) bool {
	isBlind := func(t *target) bool { return t.blind }
	shows := func(t *target) bool { return t.Shard == fact.Subject.Name && t.subject.counted && !t.subject.moved() }
	return fact != nil && (slices.ContainsFunc(c.targets, isBlind) || !slices.ContainsFunc(c.targets, shows))
}
