package gateway

import (
	"context"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/admission"
	"readgate/internal/gateway/turns"
)

// dateHeldFetchAfter is how long a fetch is held before its node asks the leader how far the order has come.
const dateHeldFetchAfter = 5 * time.Millisecond

// HotShards returns the cluster's contended shards and their queues, longest first.
func (g *Gateway) HotShards(ctx context.Context) ([]turns.HotShard, error) {
	hot, err := g.Turns.HotShards(ctx)
	return hot, refusal(err)
}

// awaitTurnToRead holds a fetch by a session that keeps losing on the shard.
func (g *Gateway) awaitTurnToRead(ctx context.Context, request ReadRequest) {
	if !g.rules().NoTurns && !request.Head && request.Question == "" && g.Turns.MayHold(request.Shard) {
		admission.From(ctx).Rest()
		// Settle needs to know where the order stood when the fetch came. An idle node that
		// asked only after the hold would be told roughly, and a fetch in doubt replaces nothing.
		dating := time.AfterFunc(dateHeldFetchAfter, func() { g.Sequencer.Post(&sequencer.Op{}) })
		defer dating.Stop()
		g.Turns.AwaitRead(ctx, request.Session, request.Shard)
	}
}

// acceptInTurn accepts the commit, once no other session has a turn on its shards.
//
// Waiting wastes less than rejecting at once. If the other session commits, the
// sequencer finds this one stale; if it walks away, this one is still good.
func (c *commit) acceptInTurn(ctx context.Context) (*judgement, error) {
	if !c.takesTurns() {
		return c.accept(ctx)
	}
	// A commit is judged by the reads at its arrival, so it waits only once those are fixed.
	var limit time.Duration
	if c.span.Closed() {
		limit = timing.MaxCommitHold - (c.Directory.Stamp().Time - c.born)
	}
	if slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return c.Turns.MayHold(w.Shard) }) {
		c.beforeAsking()
		c.bill.pass.Rest()
	}
	switch answer := c.Turns.AwaitCommit(ctx, c.CommitRequest.Session, c.Writes, limit); {
	case !c.span.Closed() && !answer.Clear():
		return &judgement{deferred: true}, nil
	case len(answer.Reserved) > 0:
		return &judgement{outcome: event.Outcome{Verdict: readgate.NotYourTurn, Shards: answer.Reserved}}, nil
	}
	return c.accept(ctx)
}

// report tells the queues how the commit ended, and holds a rejection for as long as they say.
func (c *commit) report(ctx context.Context, outcome *readgate.Outcome, err error) {
	switch {
	case !c.takesTurns() || outcome.Replayed:
	case err != nil, outcome.Verdict == readgate.OutOfBounds, outcome.Verdict == readgate.NothingToTake:
		c.Turns.Failed(c.CommitRequest.Session, c.Writes)
	default:
		c.Turns.Decided(ctx, c.session, c.CommitRequest.Session, c.Writes, outcome)
	}
}
