package gateway

import (
	"readgate"
	"readgate/internal/event"
	"readgate/internal/sequencer"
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
}

// Announce says that nothing but the network can now keep a read's answer from its
// client. Only then does a fetch let its session write. It returns once the sequencer
// would hear of that even if this node were killed, so the answer can be completed.
func (g *Gateway) Announce(receipt Receipt) {
	if g.account(receipt) {
		g.Sequencer.AnnounceTogether()
	}
}

// account puts a read in the ledger if it is a fetch, and reports whether it is.
func (g *Gateway) account(receipt Receipt) bool {
	if receipt.fetch {
		g.Sequencer.Account(receipt.read.Ticket)
	}
	return receipt.fetch
}

// Settle says whether the answer to a read reached its client. Only then does
// the read replace older ones, so losing this step can only cause a rejection.
// Most reads have nothing to replace, and then the log need not hear of it.
func (g *Gateway) Settle(receipt Receipt, delivered bool) {
	switch {
	case !delivered:
		g.retract(receipt, event.KindBroken)
	case receipt.replaceable && !g.Partitions.Alone(receipt.session, &receipt.read, receipt.decided):
		g.Sequencer.Post(receipt.op(event.KindDelivered))
	}
}

// retract tells the log that a read's answer failed.
func (g *Gateway) retract(receipt Receipt, kind event.Kind) {
	switch {
	case receipt.recorded && receipt.fetch:
		g.Sequencer.Retract(receipt.op(kind), receipt.read.Ticket)
	case receipt.recorded:
		g.Sequencer.Post(receipt.op(kind))
	default:
		g.account(receipt) // which leaves no gap in the ledger
	}
}

func (r Receipt) op(kind event.Kind) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(kind, r.session, &r.read)}}
}
