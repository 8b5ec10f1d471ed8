package gateway

// In scope session an append, an add and a take need no read, since each makes sense on any version. One whose
// session has no whole fetch of the shard is blind. Its commit is still checked against all that session's reads.
//
//   - A blind write grants no read, or its session could overwrite text that it has never seen.
//   - A commit that has a blind write, and only writes that could be, is no decision under rule 4. Otherwise
//     a line of progress would let the next fetch replace a read that a plan still rests on.
//   - A broken bound and an empty folder are facts. The session has read one once it is told, by a replay too.
//     A commit that repeats the operation asks afresh, and so is not checked against the old answer.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/gateway/part"
)

// needsNoRead reports whether rule 6 is waived for a write.
func (c *commit) needsNoRead(t *target) bool {
	return (t.Kind == readgate.Append || t.Kind == readgate.Add || t.Kind == readgate.TakeLine || c.Take != nil) && c.scope() == readgate.ScopeSession && !c.Forced
}

// toRead returns those shards of an unread_target whose writes need a read. rejectUnproved names the others too.
func (c *commit) toRead(o *event.Outcome) []string {
	if o.Verdict != readgate.UnreadTarget || c.Take != nil {
		return nil
	}
	waived := map[string]bool{}
	for i := range c.Writes {
		waived[c.Writes[i].Shard] = c.needsNoRead(&target{Write: &c.Writes[i]})
	}
	return slices.DeleteFunc(slices.Clone(o.Shards), func(shard string) bool { return waived[shard] })
}

// errOutOfBounds is the failure of an add that fits its shard, and not its bounds.
var errOutOfBounds = errors.New("the sum breaks a bound")

// spoilsJSON refuses a blind append, which has been composed, to a JSON document.
func (t *target) spoilsJSON() *readgate.Refusal {
	if !t.blind || t.Kind != readgate.Append ||
		!part.BreaksJSON(mediaType(t.base.ContentType), t.content[:len(t.content)-len(t.Content)], t.Content) {
		return nil
	}
	return &readgate.Refusal{Code: readgate.WrongFormat, Detail: fmt.Sprintf(
		`Nothing was written, because %q is a JSON document, which text at its end would break: use "add" for a number, or read it and send edits.`, t.Shard)}
}

// rejectForFact returns the judgement of a composed commit that found nothing to take, or that breaks a bound. Otherwise it returns nil.
func (c *commit) rejectForFact() *judgement {
	if c.Take != nil && len(c.targets) == 0 {
		return &judgement{outcome: event.Outcome{Verdict: readgate.NothingToTake, Fact: &event.Fact{Subject: folder(c.Take.From)}}}
	}
	for _, t := range c.targets {
		if errors.Is(t.failure, errNoLine) {
			return &judgement{outcome: t.noLine()}
		}
		if t.failure != nil { // compose has returned every other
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
func (c *commit) setAsideRepeats() {
	c.repeated = nil
	if !slices.ContainsFunc(c.view.Reads, func(r session.Counted) bool { return r.Fact }) {
		return
	}
	asked := map[readgate.Subject]bool{}
	if c.Take != nil {
		asked[folder(c.Take.From)] = true
	}
	for i := range c.Writes {
		if w := &c.Writes[i]; w.Add != nil {
			asked[boundsOf(w)] = true
		} else if w.Kind == readgate.TakeLine {
			asked[freeLines(w)] = true
		}
	}
	c.view.Reads = slices.DeleteFunc(slices.Clone(c.view.Reads), func(r session.Counted) bool {
		if !r.Fact || !asked[r.Subject] {
			return false
		}
		c.repeated = slices.Compact(append(c.repeated, r.Subject))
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
		if accepted && !t.subject.rides && t.blind && t.changesBase() && t.subject.head.Own {
			b.Sequels = append(b.Sequels, event.Sequel{Shard: t.Shard, Base: t.base.Version})
		}
	}
	//sim:plant blind-commit-decides false
	b.Undecided = someBlind && allCouldBe
	if d.Effect == event.Accepted {
		b.Ends = slices.Clip(c.repeated)
		// A session whose own write has made room for an add is not told so, and rests on nothing.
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

// tell records that the session is about to learn the fact of an outcome.
// It fails with a 503, whose retry is a replay and comes here again.
func (c *commit) tell(ctx context.Context, read event.Read) error {
	//sim:plant unrecorded-fact insert return nil
	read.Receipt = event.Receipt{Subject: read.Fact.Subject, RequestID: newRequestID()}
	answer, err := c.Sequencer.Submit(ctx, &sequencer.Op{Events: []event.Event{event.New(event.KindRead, c.session, &read)}}, nil)
	if err != nil || answer.Status != sequencer.Placed {
		return errUnavailable
	}
	return nil
}

// isNews reports whether the fact of the commit's own judgement says more than a whole fetch that counts already.
// A commit with any blind write may be no decision. Its fact must then outlive that fetch, which the next one may replace.
func (c *commit) isNews(fact *event.Fact) bool {
	isBlind := func(t *target) bool { return t.blind }
	shows := func(t *target) bool { return t.Shard == fact.Subject.Name && t.subject.counted && !t.subject.moved() }
	return fact != nil && (slices.ContainsFunc(c.targets, isBlind) || !slices.ContainsFunc(c.targets, shows))
}
