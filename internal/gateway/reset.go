package gateway

import (
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

var errNotMended = &readgate.Refusal{
	Code:   readgate.SessionPruned,
	Detail: "This session is still unusable, because it has lost reads that may have come after this request; stop its agent, send this request again with a new Idempotency-Key if it had one, and then start again with empty memory.",
}

var errNothingToReset = &readgate.Refusal{Code: readgate.NotRead, Detail: "No read counts for this session, so there is nothing to reset."}

// Reset ends a session's memory. Unless it keeps some reads, it succeeds only if it leaves the session usable.
func (g *Gateway) Reset(ctx context.Context, request ResetRequest) (replayed bool, err error) {
	admission.From(ctx).Resetting()
	if request.Keep != nil {
		outcome, err := g.newObeying(&request, compaction{namesOf(request.Keep)}).run(ctx)
		return outcome.Replayed, refusal(err)
	}
	b := g.newObeying(&request, reset{request.MustHaveRead})
	outcome, err := b.run(ctx)
	if err == nil {
		err = b.checkMended(ctx, outcome.Position)
	}
	return err == nil && outcome.Replayed, refusal(err)
}

// A reset is the order that keeps no read. Only it can make a pruned session usable.
type reset struct{ mustHaveRead bool }

func (reset) digestBy(h hasher) [16]byte { return h.hash(nil) }

// judge accepts the reset, unless the session has lost a read that the reset might not end.
func (r reset) judge(ctx context.Context, k *keyed) (ruling, error) {
	if o, err := k.adoptRules(ctx); o != nil {
		return ruling{objection: o}, err
	} else if k.view.Pruned && k.view.Lost > k.resetsThrough() {
		return refused(errNotMended), nil
	} else if r.mustHaveRead && len(k.view.Reads) == 0 && !k.view.Pruned && !k.view.Partial {
		return refused(errNothingToReset), nil
	}
	return ruling{effect: event.Reset}, nil
}

// A compaction is a reset that keeps some reads.
type compaction struct{ kept names }

func (c compaction) digestBy(h hasher) [16]byte {
	return c.kept.digestBy(h, event.Compacted, readgate.ID{})
}

func (c compaction) judge(ctx context.Context, k *keyed) (ruling, error) {
	if o, err := k.objectToReads(ctx); o != nil {
		return ruling{objection: o}, err
	} else if refusal := refuseUnread(c.kept, k.view.Reads, func(r *session.Counted) readgate.Subject { return r.Subject }); refusal != nil && !k.view.Partial {
		return refused(refusal), nil
	}
	return ruling{effect: event.Compacted, handoff: &event.Handoff{Kept: c.kept}}, nil
}

// resetsThrough returns the position up to which a reset ends reads. For a session that has been quiet, the
// view's position would end the same reads. But a commit in flight may have arrived between the two.
func (k *keyed) resetsThrough() readgate.Position { return min(k.judgedFrom(), k.span.From()) }

// checkMended fails if a reset has left its session pruned after all. That happens if an agent reads
// so much between the reset's judgement and its position that the session drops one of those reads.
func (b *obeying) checkMended(ctx context.Context, at readgate.Position) (err error) {
	view := b.view
	if view.KeyAt < at {
		if b.previous != nil && *b.previous <= view.KeyAt {
			return nil // the session had no event in between
		}
		view, err = b.g.Partitions.View(ctx, replica.ViewRequest{Session: b.session, AtLeast: at})
	}
	if err == nil && view.Unmended {
		return errNotMended
	}
	return err
}
