package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"readgate/internal/consensus/submit"
	"readgate/internal/core/sequencer"
)

// A commit without a key must not be applied once its client is seen to have hung up, because that
// client cannot learn the outcome and will plan afresh.
//
// What a leader has been sent cannot be called back, however long it then waits for a majority.
// So such a commit stays at its gateway until a barrier has shown that there is a majority now,
// and the gateway looks at the client each time that it is about to send it. That takes two rounds.
// Neither needs a goroutine: the barrier goes in the round that the commit arrived with, and the
// commits that it frees share the next.

// retractable reports whether the client can call the commit off by hanging up,
// having no key with which to learn its outcome.
func (c *commit) retractable() bool { return c.Key == "" && c.HungUp != nil }

// A roundBarrier is a commit's barrier as a member of a round.
type roundBarrier commit

func (c *commit) addBarrier(round *Round) { round.add(c.Gateway, (*roundBarrier)(c), &sequencer.Op{}) }

func (b *roundBarrier) hear(answer submit.Answer, err error, _ time.Time) {
	b.barrier, b.err = b.arrivedBy(b.span.FirstByte(), answer.Barrier), err
}

// NeedsRound reports whether the commit's round has only cleared it to be sent. It may then
// be added to another with Continue. Otherwise FinishCommit gives it a round of its own.
func (begun Committing) NeedsRound() bool {
	c := begun.commit
	return c != nil && c.err == nil && c.attempt != nil && !c.attempt.rides && !c.attempt.inRound && !c.attempt.submitted && c.barrier.known()
}

// Continue adds a commit that NeedsRound to a round of such commits, which must not be moved afterwards.
func (begun Committing) Continue(round *Round) {
	c := begun.commit
	c.addAttempt(round)
	if len(round.members) == 1 {
		round.ops.Unless(round.anyHungUp)
	}
}

// anyHungUp withholds a whole round if any of its commits is to be. Those that are left then go alone.
func (r *Round) anyHungUp() bool {
	return slices.ContainsFunc(r.members, func(m member) bool {
		c, isCommit := m.(*commit)
		return isCommit && c.retractable() && c.HungUp()
	})
}

// submit sends the attempt outside any round, unless the commit's client has gone.
func (c *commit) submit(ctx context.Context) {
	if c.retractable() {
		c.err = c.barrier.Await(ctx)
	}
	if c.err == nil && c.attempt.rides {
		c.ride(ctx)
	} else if c.err == nil {
		answer, err := c.Sequencer.Submit(ctx, &c.attempt.op, c.HungUp)
		c.take(answer, err)
	}
}

// hear takes the answer to the attempt from a round.
func (c *commit) hear(answer submit.Answer, err error, _ time.Time) {
	if errors.Is(err, submit.ErrUnwanted) {
		c.bill.resent = true // the round may have been sent before it was withheld
		return
	}
	c.take(answer, err)
}
