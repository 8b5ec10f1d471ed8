package gateway

import (
	"context"
	"sort"
	"time"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/turns"
)

const (
	// dateHeldFetchAfter is how long a fetch is held before its node asks the leader how far the order has come.
	dateHeldFetchAfter = 5 * time.Millisecond
	// keepDateAfter is how long a fetch is held before it notes the position of its arrival, since the
	// node's timeline forgets detail with age.
	keepDateAfter = time.Second
)

// HotShards returns the cluster's contended shards and their queues, longest first.
func (g *Gateway) HotShards(ctx context.Context) ([]turns.HotShard, error) {
	hot, err := g.Turns.HotShards(ctx)
	return hot, refusal(err)
}

// awaitTurnToRead holds a fetch by a session that keeps losing on the shard. It fails if the
// client leaves meanwhile: a read that nobody takes would count, and spoil the session's turn.
func (g *Gateway) awaitTurnToRead(ctx context.Context, r *Receipt, request *ReadRequest) error {
	if g.rules().NoTurns || request.Head || request.Question != "" || !g.Turns.MayHold(request.Session, request.Shard) {
		return nil
	}
	GoAlone(request.Sharer)
	defer request.Trail.End(trail.Turn)
	admission.From(ctx).Rest()
	// Settle needs to know where the order stood when the fetch came. So an idle node sends a barrier early in the
	// hold. If it asked only afterwards it would learn that position only roughly, and the fetch might replace nothing.
	dating := time.AfterFunc(dateHeldFetchAfter, func() { g.Sequencer.Post(&sequencer.Op{}) })
	defer dating.Stop()
	arrived, reached := r.arrived, make(chan readgate.Position, 1)
	keeping := time.AfterFunc(keepDateAfter, func() { reached <- g.Sequencer.ReachedBy(arrived) })
	answer := g.Turns.AwaitRead(ctx, request.Session, request.Shard, uint64(request.Call))
	if !keeping.Stop() {
		r.reached = <-reached
	}
	if answer.Abandoned {
		return errUnavailable
	}
	return nil
}

// AwaitTurnToFollow comes before a session's page of the feed is made. If the session keeps losing on that feed, it gets a guard.
func (g *Gateway) AwaitTurnToFollow(ctx context.Context, session, prefix string) error {
	if session != "" && !g.rules().NoTurns && g.Turns.AwaitFeed(ctx, session, prefix).Abandoned {
		return refusal(errUnavailable)
	}
	return nil
}

// A turnTaker is one commit's side of the queues for contended shards.
type turnTaker struct {
	turns   *turns.Client
	request *witness
	facts   *judge.Facts
	rider   *rider
}

// takesTurns reports whether the commit has been judged, and has a place in the queues.
func (w *witness) takesTurns() bool { return w.judgedBy != nil && w.intent.TakesTurns(w.judgedBy) }

// mayWait reports whether another session may have a turn on one of the commit's shards.
func (t *turnTaker) mayWait() bool {
	return t.request.takesTurns() && t.turns.MayHoldCommit(t.request.intent.Writes)
}

// await meets judge.NeedTurn. Waiting wastes less than rejecting at once. If the other session
// commits, the sequencer finds this one stale; if it walks away, this one is still good.
func (t *turnTaker) await(ctx context.Context) error {
	w := t.request
	defer w.trail.End(trail.Turn)
	w.beforeAsking()
	w.bill.pass.Rest()
	// A commit is judged by the reads at its arrival, so it waits only once those are fixed.
	age, fixed := w.g.Directory.Stamp().Time-w.born, w.span.Closed()
	answer := t.turns.AwaitCommit(ctx, w.name, w.intent.Writes, t, age, fixed)
	if answer.Abandoned {
		return errUnavailable
	}
	t.facts.Deferred, t.facts.Reserved, t.facts.FirmTurn = !fixed && !answer.Clear(), answer.Reserved, answer.Firm
	return nil
}

// report tells the queues how the commit ended, and holds a rejection for as long as they say.
func (t *turnTaker) report(ctx context.Context, outcome *readgate.Outcome, err error) {
	switch w := t.request; {
	case !w.takesTurns() || outcome.Replayed:
	case err != nil, outcome.Verdict == readgate.OutOfBounds, outcome.Verdict == readgate.NothingToTake:
		t.turns.Failed(w.name, w.intent.Writes)
	default:
		t.turns.Decided(ctx, w.session, w.name, w.intent.Writes, outcome, t)
	}
}

// RestsOn implements turns.Attempt.
func (t *turnTaker) RestsOn(shard string) bool { return t.facts.RestsOn(&t.request.intent, shard) }

// GoAlone implements turns.Attempt.
func (t *turnTaker) GoAlone() { t.request.goAlone() }

// Blocks implements turns.Attempt.
func (t *turnTaker) Blocks() bool { return t.rider.Blocks() }

// Thought implements turns.Attempt. The log has no times, so it searches the node's timeline for the latest read.
func (t *turnTaker) Thought() time.Duration {
	const step, steps = 100 * time.Millisecond, 1024
	latest := t.request.view.Latest()
	arrived := t.request.g.firstByte(&t.request.span)
	return step * time.Duration(sort.Search(steps, func(i int) bool {
		return latest == 0 || t.request.g.Sequencer.ReachedBy(arrived.Add(-step*time.Duration(i+1))) < latest
	}))
}
