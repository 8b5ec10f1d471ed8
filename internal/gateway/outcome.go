package gateway

import (
	"cmp"
	"context"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// finish answers with a judgement that the sequencer has placed.
func (c *commit) finish(ctx context.Context, j *judgement, at readgate.Position) (readgate.Outcome, error) {
	if j.refusal != nil {
		return readgate.Outcome{}, cmp.Or[error](c.reveal(ctx, j.reveals, at), j.refusal)
	}
	absent, err := c.revealUnread(ctx, &j.outcome, at, false)
	if err := cmp.Or(err, c.revealMismatches(ctx, &j.outcome)); err != nil {
		return readgate.Outcome{}, err
	}
	if j.outcome.Verdict == readgate.Accepted {
		for _, t := range c.targets {
			if t.base.Release(); !t.subject.rides { // so that it can be changed in place
				c.cache.NoteWrite(t.subject.id, at, t.revision, t.made.Content)
			}
		}
	}
	if j.outcome.Verdict != readgate.Accepted && c.isNews(j.outcome.Fact) {
		if err := c.tell(ctx, event.Read{Fact: j.outcome.Fact, Outcome: at}); err != nil {
			return readgate.Outcome{}, err
		}
	} else if j.outcome.Verdict != readgate.Accepted && j.outcome.Fact != nil {
		// As a refusal's read, it is replaced by the same fetch as the read that implies it.
		if err := c.reveal(ctx, []event.Fact{*j.outcome.Fact}, at); err != nil {
			return readgate.Outcome{}, err
		}
	}
	outcome := c.outcome(&j.outcome, at, absent)
	if outcome.Verdict == readgate.Accepted {
		outcome.Crowd = c.crowd()
	}
	return outcome, nil
}

// finishRejected answers with the decision that the sequencer has placed instead of the judgement's.
func (c *commit) finishRejected(body []byte, at readgate.Position) (readgate.Outcome, error) {
	var decision event.Decision
	var outcome event.Outcome
	if wire.Unmarshal(body, &decision) != nil || wire.Unmarshal(decision.Outcome, &outcome) != nil {
		return readgate.Outcome{}, errUnavailable
	}
	return c.outcome(&outcome, at, nil), nil
}

var (
	errKeyExpired = &readgate.Refusal{
		Code:   readgate.KeyExpired,
		Detail: "The outcome of this Idempotency-Key is no longer held and this request applied nothing; stop, and start again with empty memory.",
	}
	errKeyReused = &readgate.Refusal{
		Code:   readgate.KeyReused,
		Detail: "This Idempotency-Key was used for a different request and nothing was applied; send this one with a new key.",
	}
)

// replay answers from the key's outcome, which may be this very request's: an
// earlier round whose result was lost.
func (c *commit) replay(ctx context.Context) (readgate.Outcome, error) {
	if err := c.lookBeforeReplay(ctx); err != nil {
		return readgate.Outcome{}, err
	}
	c.gatherIfRenewed(ctx)
	switch held := c.view.Outcome; {
	case held == nil:
		return readgate.Outcome{}, errKeyExpired
	case !c.matches(held):
		return readgate.Outcome{}, errKeyReused
	default:
		if err := c.fetchAttached(ctx, held); err != nil {
			return readgate.Outcome{}, err
		}
		if held.Verdict != readgate.Accepted && held.Fact != nil && !c.onlyRejects {
			if err := c.tellAgain(ctx, held.Fact, c.view.Decided); err != nil {
				return readgate.Outcome{}, err
			}
		}
		absent, err := c.revealUnread(ctx, held, c.view.Decided, true)
		if err := cmp.Or(err, c.revealMismatches(ctx, held)); err != nil {
			return readgate.Outcome{}, err
		}
		return c.outcome(held, c.view.Decided, absent), nil
	}
}

// lookBeforeReplay brings the view up to date if a replay may tell of a shard. What it must record depends on
// the reads that count, and no round at the sequencer confirms the view of a replay.
func (c *commit) lookBeforeReplay(ctx context.Context) error {
	if o := c.view.Outcome; o == nil || o.Verdict != readgate.UnreadTarget && (o.Verdict != readgate.StaleRead || !c.namesVersions()) {
		return nil
	}
	c.beforeWaiting()
	now, err := c.Gateway.barrier(ctx)
	if err != nil {
		return err
	}
	return c.look(ctx, now)
}

func (c *commit) namesVersions() bool {
	return slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.RestsOn != nil })
}

func (c *commit) outcome(o *event.Outcome, at readgate.Position, absent []string) readgate.Outcome {
	taken := o.Taken
	if o.Verdict == readgate.Accepted && o.Fact != nil {
		c.line = o.Fact
		_, taken = o.Fact.Subject.Question.Split()
	}
	return readgate.Outcome{
		Verdict: o.Verdict, Position: at, Stale: c.shownReads(o.Stale, at), Shards: o.Shards, ToRead: c.toRead(o, absent), Taken: taken,
		Replayed: o.RequestID != c.requestID, Undelivered: o.Undelivered, Observed: o.Observed,
	}
}
