package gateway

import (
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/replica"
)

var errNotMended = &readgate.Refusal{
	Code:   readgate.SessionPruned,
	Detail: "This session is still unusable, because it has lost reads that may have come after this request; stop its agent, send this request again with a new Idempotency-Key if it had one, and then start again with empty memory.",
}

// Reset ends a session's memory. Unless it keeps some reads, it succeeds only if it leaves the session usable.
func (g *Gateway) Reset(ctx context.Context, request ResetRequest) (replayed bool, err error) {
	o := newOrder(event.Reset, request.Keep)
	if request.Keep != nil {
		o.effect = event.Compacted
	}
	c, outcome, err := g.obey(ctx, &request, o)
	if err == nil && c.mends() {
		err = c.checkMended(ctx, outcome.Position)
	}
	return err == nil && outcome.Replayed, refusal(err)
}

// mends reports whether the request is a reset that keeps nothing. Only that can make a pruned session usable.
func (c *commit) mends() bool { return c.order != nil && c.order.effect == event.Reset }

// judgeReset accepts a reset, unless the session has lost a read that the reset might not end.
func (c *commit) judgeReset() *judgement {
	if c.view.Pruned && c.view.Lost > c.resetsThrough() {
		return &judgement{refusal: errNotMended}
	}
	return &judgement{outcome: event.Outcome{Verdict: readgate.Accepted}}
}

// resetsThrough returns the position up to which a reset ends reads. For a session that has been quiet, the
// view's position would end the same reads. But a commit in flight may have arrived between the two.
func (c *commit) resetsThrough() readgate.Position { return min(c.judgedFrom(), c.span.From()) }

// checkMended fails if a reset has left its session pruned after all. That happens if an agent reads
// so much between the reset's judgement and its position that the session drops one of those reads.
func (c *commit) checkMended(ctx context.Context, at readgate.Position) (err error) {
	view := c.view
	if view.KeyAt < at {
		if c.attempt != nil && c.attempt.answer.Link.Previous <= view.KeyAt {
			return nil // the session had no event in between
		}
		view, err = c.Partitions.View(ctx, replica.ViewRequest{Session: c.session, AtLeast: at})
	}
	if err == nil && view.Unmended {
		return errNotMended
	}
	return err
}
