package judge

// This file says what a decided commit does to its session (rules 4, 5 and 8).
//
// In scope session an append, an add and a take need no read. Such a write is blind if its session has not fetched the whole shard.
//
//   - A blind write does not count as a read of its result, or the session could overwrite text that it has never seen.
//   - A commit is no decision under rule 4 if one of its writes is blind and none of them needs a read.
//     Suppose an agent reads the budget, plans, and appends a line to a progress log. If that were a
//     decision, the agent's next fetch of the budget would replace the read that its plan still rests on.

import (
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// accept ends a trial that has passed every test.
func (t *trial) accept() {
	assert.That(t.policy != RejectOnly, "a commit that has had its 503 is never applied")
	assert.That(!t.View.Pruned && !t.Partial || t.policy != Enforce, "an accepted commit's reads are known in full")
	if t.policy == Observe && t.observe() || t.needsHoldings() || t.needsConvoy() || t.needsAdvances() {
		return
	}
	t.j.Kind, t.j.Outcome.Verdict = Accept, readgate.Accepted
	if t.in.Take != nil {
		t.j.Outcome.Taken = t.in.Writes[1].Shard
	} else if t.takesLine() {
		t.j.Outcome.Fact = t.Targets[0].Made.Fact
	}
}

func (t *trial) needsConvoy() bool {
	for i := range t.Subjects {
		if t.Subjects[i].Rides {
			return t.needs(NeedConvoy)
		}
	}
	return false
}

// knowsResult reports whether the session knows all the text that a write leaves, so that the write counts as a read of it (rule 5).
func (t *trial) knowsResult(write int) bool {
	p := &t.j.Permits[write]
	//sim:plant blind-write-widens true 3
	//sim:plant part-edit-widens true 2
	return !p.Unseen && p.Within == nil && !p.Blind && !t.SubjectOf(write).Vacant
}

// needsAdvances asks what the other writes make of the parts that the session has read.
func (t *trial) needsAdvances() bool {
	return t.scope == readgate.ScopeSession &&
		t.needsOf(NeedAdvances, len(t.Targets), func(i int) bool { return t.SubjectOf(i).Parts != nil && !t.knowsResult(i) })
}

// decide marks the outcome as this request's, and says what it does to the session.
func (t *trial) decide() {
	o, d := &t.j.Outcome, &t.j.Decision
	o.Internal, o.Digest, o.Hash, o.RequestID, o.Undelivered = t.in.Internal, t.in.Digest, event.Highway, t.in.RequestID, t.lacksDelivery()
	o.Cancelled = followsCancellation(t)
	d.View, d.Key, d.Version = t.JudgedFrom(), t.in.Key, t.Version
	assert.That(d.View <= t.At, "a decision validates no read that its commit was not judged by")
	// These two say nothing against the agent's plans, and ask for no fetch.
	d.Remembered = o.Verdict != readgate.NothingToTake && o.Verdict != readgate.OutOfBounds
	if t.in.Echo == t.View.Offer {
		d.Echoed = t.in.Echo
	}
	switch {
	case t.j.Kind == Reject:
		d.Effect = event.Rejected
	case t.scope == readgate.ScopeCommit:
		d.Effect, d.Refetched = event.AcceptedOnly, t.refetchedReads()
		if t.Span.InDoubt() {
			d.Doubted = t.Span.To()
		}
	default:
		d.Effect, d.Straddles = event.Accepted, t.PrecedesReset() && t.View.ResetFrom <= t.At
		d.SparesForgiven, d.BesideCopy, d.Unwitnessed = t.SparesForgiven, t.BesideCopy, t.Unwitnessed
		t.countWritesAsReads()
	}
	if t.j.Kind == Accept || o.Fact != nil {
		d.Blind = t.blindEffects()
	}
	if t.Rules.Merges.Any() {
		t.noteMerges()
	}
}

// countWritesAsReads applies rule 5. A write whose result the session does not know moves on only the reads that it had.
func (t *trial) countWritesAsReads() {
	d, m := &t.j.Decision, &t.j.memory
	for i, target := range t.Targets {
		w, s := &t.in.Writes[i], t.SubjectOf(i)
		if !t.knowsResult(i) {
			if (t.j.Permits[i].Within != nil || t.needsNoRead(i)) && s.Counted() && !s.Stale() { // a HEAD moves on too, and still permits nothing
				d.Advanced = append(d.Advanced, event.Advance{Subject: s.Subject})
			}
			if s.Parts != nil {
				d.Advanced = append(d.Advanced, target.Advances...)
			}
			continue
		}
		m.written = append(m.written, w.Shard)
		if madeFrom := w.From; madeFrom != "" || w.ChangesBase() && target.Base.Exists || s.Holds {
			if madeFrom == "" {
				madeFrom = w.Shard
			}
			d.Bases = append(append(d.Bases, make([]string, len(m.written)-1-len(d.Bases))...), madeFrom)
		}
		if s.writtenByOthersAfter(d.View) {
			d.Interrupted = append(d.Interrupted, w.Shard)
		}
	}
	d.Written = m.written
}

// refetchedReads returns the refetched shards whose marks would be lost if the commit retired its reads.
func (t *trial) refetchedReads() (shards event.ShardFilter) {
	for i := range t.View.Reads {
		if r := &t.View.Reads[i]; r.Refetched {
			shards |= event.FilterOf(r.ID())
		}
	}
	return (shards | t.View.Packed.Refetched()) &^ t.View.Refetched
}

// blindEffects returns what the decision must say of the commit's blind writes and of the reads that it ends, or nil.
func (t *trial) blindEffects() *event.Blind {
	var b event.Blind
	someBlind, allCouldBe := t.j.Outcome.Verdict == readgate.NothingToTake, true
	for i := range t.Targets {
		someBlind, allCouldBe = someBlind || t.j.Permits[i].Blind, allCouldBe && t.needsNoRead(i)
		if base := t.sequelTo(i); base != 0 && t.j.Kind == Accept {
			b.Sequels = append(b.Sequels, event.Sequel{Shard: t.in.Writes[i].Shard, Base: base})
		}
	}
	//sim:plant blind-commit-decides false
	b.Undecided = someBlind && allCouldBe
	if d := &t.j.Decision; d.Effect == event.Accepted {
		b.Ends = t.appendAnswered(slices.Clip(t.Repeated))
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
func (t *trial) sequelTo(write int) readgate.Position {
	w, s := &t.in.Writes[write], t.SubjectOf(write)
	switch base := t.Targets[write].Base.Version; {
	case !t.j.Permits[write].Blind || w.Kind == readgate.Put: // a take's new name had no text
	case !s.Rides:
		if s.Head.Own {
			return base
		}
	case t.PrecedesReset() || base <= max(t.JudgedFrom(), t.View.Inherited):
	case base < bundle.ByRider(0):
		return base
	default:
		return event.Behind(bundle.ByRider(t.Seat) - base)
	}
	return 0
}

// appendAnswered adds the subjects of the reads that the session's own writes have answered, which an accept ends. It leaves one that has
// been told of again since. It also leaves "no line to take", which a write only moves on, so that it counts once others write.
func (t *trial) appendAnswered(ends []readgate.Subject) []readgate.Subject {
	for i := range t.Subjects {
		s := &t.Subjects[i]
		if s.Streak == (Streak{}) {
			continue
		}
		stays := func(r session.Counted) bool {
			return r.Fact && r.Version >= s.Head.Version || r.Answer == readgate.NoLineToTake
		}
		if s.Counted() && s.conflicts(s.Version) && s.answered(s.Reads) && !slices.ContainsFunc(s.Reads, stays) {
			ends = append(ends, s.Subject)
		}
		for _, p := range s.CheckedParts() {
			if s.partIsAnswered(&p) && !slices.ContainsFunc(p.Reads, stays) {
				ends = append(ends, p.Reads[0].Subject)
			}
		}
	}
	return ends
}
