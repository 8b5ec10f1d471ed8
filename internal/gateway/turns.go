package gateway

import (
	"context"
	"slices"
	"sort"
	"time"

	"readgate"
	"readgate/internal/core/event"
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
	if g.rules().NoTurns || request.Head || request.Question != "" || !g.Turns.MayHold(request.Shard) {
		return nil
	}
	GoAlone(request.Sharer)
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

// acceptInTurn accepts the commit, once no other session has a turn on its shards.
//
// Waiting wastes less than rejecting at once. If the other session commits, the sequencer finds this one stale; if it walks
// away, this one is still good. A write that is blind, or rests only on parts, goes ahead when it can wait no longer, since
// reading the shard again would not help its session. Only a firm turn makes the gateway refuse such a write.
func (c *commit) acceptInTurn(ctx context.Context) (*judgement, error) {
	if !c.takesTurns() || !c.Turns.MayHoldCommit(c.Writes) {
		return c.accept(ctx)
	}
	c.beforeAsking()
	c.bill.pass.Rest()
	// A commit is judged by the reads at its arrival, so it waits only once those are fixed.
	age, mayWait := c.Directory.Stamp().Time-c.born, c.span.Closed()
	switch answer := c.Turns.AwaitCommit(ctx, c.Session, c.Writes, c, age, mayWait); {
	case answer.Abandoned:
		return nil, errUnavailable
	case !c.span.Closed() && !answer.Clear():
		return &judgement{deferred: true}, nil
	case slices.ContainsFunc(answer.Reserved, c.RestsOn):
		return &judgement{outcome: event.Outcome{Verdict: readgate.NotYourTurn, Shards: answer.Reserved}}, nil
	case answer.Firm:
		return &judgement{refusal: errFirmTurn}, nil
	}
	return c.accept(ctx)
}

var errFirmTurn = &readgate.Refusal{
	Code:   readgate.Overloaded,
	Detail: "Nothing was written, because another writer has the whole shard for a few seconds: send the same request again, with no new read.",
}

// report tells the queues how the commit ended, and holds a rejection for as long as they say.
func (c *commit) report(ctx context.Context, outcome *readgate.Outcome, err error) {
	switch {
	case !c.takesTurns() || outcome.Replayed:
	case err != nil, outcome.Verdict == readgate.OutOfBounds, outcome.Verdict == readgate.NothingToTake:
		c.Turns.Failed(c.Session, c.Writes)
	default:
		c.Turns.Decided(ctx, c.session, c.Session, c.Writes, outcome, c)
	}
}

// RestsOn implements turns.Attempt.
func (c *commit) RestsOn(shard string) bool {
	return c.Take == nil && slices.ContainsFunc(c.targets, func(t *target) bool {
		return t.Shard == shard && t.subject != nil && (t.subject.counted || t.subject.replaced)
	})
}

// Blocks implements turns.Attempt.
func (c *commit) Blocks() bool { return c.leaveQueue != nil }

// Thought implements turns.Attempt. The log has no times, so it searches the node's timeline for the latest read.
func (c *commit) Thought() time.Duration {
	const step, steps = 100 * time.Millisecond, 1024
	var latest readgate.Position
	for i := range c.view.Reads {
		latest = max(latest, c.view.Reads[i].AsOf)
	}
	arrived := c.firstByte(&c.span)
	return step * time.Duration(sort.Search(steps, func(i int) bool {
		return latest == 0 || c.Sequencer.ReachedBy(arrived.Add(-step*time.Duration(i+1))) < latest
	}))
}
