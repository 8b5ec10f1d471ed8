package gateway

import (
	"context"
	"math"
	"slices"

	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/event"
	"readgate/internal/core/record"
	"readgate/internal/core/sequencer"
)

// newAttempt makes the operation that orders a judgement, if all that it rests on holds.
func (c *commit) newAttempt(ctx context.Context, j *judgement) *attempt {
	a := c.room.attempts.New()
	evidence, decision := &a.evidence, &a.decision
	a.judgement, a.op.Commit = j, evidence
	if c.giveEvidence(j, evidence); j.refusal != nil || j.deferred {
		return a // it decides nothing, but must rest on the truth too
	} else if j.rides {
		return a // its convoy makes another
	}
	if j.outcome.Verdict == readgate.Accepted {
		assert.That(!c.onlyRejects, "a commit that has had its 503 is never applied")
		assert.That(!c.view.Pruned && !c.view.Partial || c.Forced || c.isObserved(), "an accepted commit's reads are known in full")
	} else {
		assert.That(len(j.events) == 0, "a rejected commit writes nothing")
	}
	c.decide(ctx, j, decision)
	assert.That(decision.View <= c.view.At, "a decision validates no read that its commit was not judged by")
	// The leader's own rejection would tell the versions unrecorded, and is remembered only if this decision is.
	if evidence.Revokes = c.Revokes; c.toldVersions(&j.outcome) == nil && decision.Remembered {
		evidence.Seen = c.seen(evidence)
	}
	evidence.Retires = decision.Effect == event.AcceptedOnly && decision.View == c.view.At && !c.view.TakenBack
	evidence.Divides = c.precedesReset()
	if j.attached.Bytes > 0 {
		j.events = append(j.events, event.New(event.KindAttachment, c.session, &j.attached))
	}
	a.op.Events = append(c.room.events.Make(len(j.events) + 2)[:0], j.events...)
	if j.outcome.Verdict == readgate.Accepted {
		described := c.describe(j)
		_, readSet := record.SplitBody(described.Body)
		a.op.Events, a.readSetBytes = append(a.op.Events, described), len(readSet)
	}
	a.op.Events = append(a.op.Events, c.room.event(event.KindDecision, c.session, decision))
	return a
}

// giveEvidence makes the claims that a judgement rests on.
func (c *commit) giveEvidence(j *judgement, evidence *sequencer.Commit) {
	*evidence = c.claims()
	evidence.Fenced, evidence.Fetches, evidence.Staged, evidence.Insists = evidence.Fenced || c.Forced, c.fetches, j.staged, c.insists
	// A stale read stays stale. So a rejection is checked only once, to find any other stale reads that it should name.
	if j.outcome.Verdict != readgate.StaleRead || !c.checked {
		evidence.ReadSet, evidence.Folders, evidence.Checks = c.readSet, c.folders(), c.room.checks.Make(len(c.subjects))
		for i := range c.subjects {
			evidence.Checks[i] = sequencer.Check{Subject: c.subjects[i].id, AsOf: c.subjects[i].head.AsOf}
		}
		if c.checked && c.isObserved() {
			c.waiveChecks(evidence)
		}
	}
}

// seen returns the versions of the counted reads, so that the leader can reject the commit by itself if one
// has moved. It returns nil where the rules are not that simple, as in observe mode or with a wide span.
func (c *commit) seen(evidence *sequencer.Commit) []sequencer.Seen {
	if evidence.Checks == nil || evidence.ReadSet != nil || c.span.Wide() || c.view.Partial || c.isObserved() {
		return nil
	}
	seen := c.room.seen.Make(len(c.subjects))[:0]
	for i := range c.subjects {
		if s := &c.subjects[i]; s.counted && s.parts == nil { // counted ones come first
			seen = append(seen, sequencer.Seen{Version: s.Version, Carried: s.Carried})
		} else if s.parts != nil { // only a gateway can tell whether a write has changed them
			seen = append(seen, sequencer.Seen{Version: math.MaxInt64})
			//sim:plant leader-rejects-parts insert seen[i].Version = s.parts.oldest
		}
	}
	return seen
}

// decide marks the judgement's outcome as this request's, and says what it does to the session.
func (c *commit) decide(ctx context.Context, j *judgement, decision *event.Decision) {
	j.outcome.Internal, j.outcome.Digest, j.outcome.RequestID = c.intent.Internal, c.digest, c.requestID
	j.outcome.Hash, j.outcome.Undelivered = event.Highway, c.lacksDelivery(j.outcome.Verdict)
	*decision = event.Decision{View: c.judgedFrom(), Key: c.key, Outcome: j.loggedOutcome(c.room)}
	// These two say nothing against the agent's plans, and ask for no fetch.
	decision.Remembered = j.outcome.Verdict != readgate.NothingToTake && j.outcome.Verdict != readgate.OutOfBounds
	if c.Echo == c.view.Offer {
		decision.Echoed = c.Echo
	}
	switch {
	case j.outcome.Verdict != readgate.Accepted:
		decision.Effect = event.Rejected
	case c.scope() == readgate.ScopeCommit:
		decision.Effect, decision.Refetched = event.AcceptedOnly, c.refetchedReads()
		if c.span.InDoubt() {
			decision.Doubted = c.span.To()
		}
	default:
		decision.Effect, decision.Straddles = event.Accepted, c.precedesReset() && c.view.ResetFrom <= c.view.At
		spent := 0
		for _, t := range c.targets {
			//sim:plant blind-write-widens false 3
			//sim:plant part-edit-widens false 2
			if slices.Contains(j.unseen, t) || t.within != nil || t.blind || t.Shard == j.outcome.Taken {
				decision.Advanced = append(decision.Advanced, c.advances(ctx, t, &spent)...)
				continue
			}
			decision.Written = append(decision.Written, t.Shard)
			c.noteBase(decision, t)
			if t.subject.writtenByOthersAfter(decision.View) {
				decision.Interrupted = append(decision.Interrupted, t.Shard)
			}
		}
	}
	decision.Blind = c.blindEffects(j, decision)
	c.noteWitnesses(decision)
}
