package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
)

// A Receipt stands for a recorded read whose answer is still to be written.
type Receipt struct {
	session readgate.ID
	read    event.Receipt
	// fetch is set if the read would let its session write, and recorded once the
	// sequencer may have it.
	fetch, recorded bool
	// These are from the sequencer's result.
	replaceable bool
	decided     readgate.Position
	recordedAt  time.Time
}

// promptAnswer is how soon after its record an answer must be complete to need no Late.
const promptAnswer = 50 * time.Millisecond

// Overdue reports whether the answer can no longer count as given when the read was recorded.
func (r *Receipt) Overdue() bool { return time.Since(r.recordedAt) > promptAnswer }

// Late tells the log that the answers to some reads are still incomplete.
//
// A fetch usually counts as answered at its record's position, since its answer follows at
// once. One that has waited for its client, or has a request pipelined behind it, must not:
// a commit that arrived meanwhile was planned without it. Call Late before Announce. If it
// fails, the reads must be settled as not delivered.
func (g *Gateway) Late(ctx context.Context, receipts ...Receipt) error {
	var ops submit.Ops
	for _, r := range receipts {
		ops.Add(r.op(event.KindLate))
	}
	return g.Sequencer.SubmitAll(ctx, &ops, false)
}

// Announce says that nothing but the network can now keep some reads' answers from their
// clients. Only then does a fetch let its session write. It returns once the sequencer
// would hear of that even if this node were killed, so the answers can be completed.
func (g *Gateway) Announce(receipts ...Receipt) {
	fetched := false
	for i := range receipts {
		if r := &receipts[i]; r.fetch {
			g.Sequencer.Account(r.read.RequestID)
			fetched = true
		}
	}
	if fetched {
		g.Sequencer.Announce()
	}
}

// Settle says whether the answer to a read reached its client. Only then does
// the read replace older ones, so losing this step can only cause a rejection.
// Most reads have nothing to replace, and then the log need not hear of it.
func (g *Gateway) Settle(receipt Receipt, delivered bool) {
	switch {
	case !delivered:
		g.retract(receipt, event.KindBroken)
	case receipt.read.Reach != nil, receipt.replaceable && !g.alone(&receipt):
		g.Sequencer.Post(receipt.op(event.KindDelivered))
	}
}

// alone reports whether a read is known to have nothing to replace.
func (g *Gateway) alone(r *Receipt) bool {
	return g.views.Alone(r.session, &r.read, r.decided) || g.Partitions.Alone(r.session, r.decided)
}

// retract tells the log that a read's answer failed.
func (g *Gateway) retract(receipt Receipt, kind event.Kind) {
	switch {
	case receipt.recorded && receipt.fetch:
		g.Sequencer.Retract(receipt.op(kind), receipt.read.RequestID)
	case receipt.recorded:
		g.Sequencer.Post(receipt.op(kind))
	case receipt.fetch:
		g.Sequencer.Account(receipt.read.RequestID) // which leaves no gap in the sent set
	}
}

func (r Receipt) op(kind event.Kind) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(kind, r.session, &r.read)}}
}
