package gateway

import (
	"context"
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

// endsWithClient reports whether the client can call the commit off by hanging up,
// having no key with which to learn its outcome.
func (w *witness) endsWithClient() bool { return w.clientKey == "" && w.hungUp != nil }

// A roundBarrier is a commit's barrier as a participant in a round.
type roundBarrier commit

func (c *commit) addBarrier(round *Round) { round.add(c.Gateway, (*roundBarrier)(c), &sequencer.Op{}) }

func (b *roundBarrier) hear(answer submit.Answer, err error, _ time.Time) {
	b.barrier, b.err = b.arrivedBy(b.span.FirstByte(), answer.Barrier), err
}

// submit sends the attempt outside any round, unless the commit's client has gone.
func (c *commit) submit(ctx context.Context) {
	if c.endsWithClient() {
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
func (c *commit) hear(answer submit.Answer, err error, _ time.Time) { c.take(answer, err) }
