package gateway

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/event"
	"readgate/internal/partition"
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

// A reading is one read on its way to the log. Its parts are together so that
// it takes one allocation.
type reading struct {
	Receipt
	op     sequencer.Op
	check  sequencer.Read
	body   event.Read
	events [1]event.Event
}

func (g *Gateway) newReading(session string, subject readgate.Subject, fetch bool) *reading {
	r := &reading{Receipt: Receipt{session: readgate.SessionID(session), fetch: fetch && !subject.Listing}}
	if r.read.Subject = subject; r.fetch {
		r.read.Ticket = g.Sequencer.NewFetch()
	} else {
		r.read.Ticket = newTicket()
	}
	r.body = event.Read{Receipt: r.read, Fetch: fetch}
	r.events[0] = event.New(event.KindRead, r.session, &r.body)
	r.op.Events = r.events[:]
	return r
}

// record puts a read in the log, and notes what Settle needs to know.
func (g *Gateway) record(ctx context.Context, r *reading) (consensus.Answer, error) {
	answer, err := g.Sequencer.Submit(ctx, &r.op, nil)
	r.recorded = r.recorded || !errors.Is(err, consensus.ErrFull)
	r.replaceable, r.decided = answer.Replaceable, answer.Decided
	if answer.Status == sequencer.Shed {
		err = errShed
	}
	return answer, err
}

// Read records that the session reads a shard, and returns the version recorded.
// Call Announce before the last of the answer is written, and Settle after.
func (g *Gateway) Read(ctx context.Context, request ReadRequest) (readgate.Document, Receipt, error) {
	if err := g.open(ctx, request.Session); err != nil {
		return readgate.Document{}, Receipt{}, refusal(err)
	}
	g.awaitTurnToRead(ctx, request)
	r := g.newReading(request.Session, readgate.Subject{Name: request.Shard}, !request.Glance)
	doc, err := g.read(ctx, readgate.ShardID(request.Shard), r)
	if err != nil {
		g.retract(r.Receipt, event.KindWithdrawn)
		return readgate.Document{}, Receipt{}, refusal(err)
	}
	shown := doc.Document
	shown.Version = g.shown(doc.Version)
	return shown, r.Receipt, nil
}

// read takes one round of Raft, which both finds the version that is current at
// the read's place in the order and puts the read on a majority of disks.
func (g *Gateway) read(ctx context.Context, shard readgate.ID, r *reading) (*document, error) {
	for atLeast := g.Sequencer.Horizon(); ; {
		guess, doc, err := g.guess(ctx, shard, atLeast)
		if err != nil {
			return nil, err
		}
		r.check = sequencer.Read{Check: sequencer.Check{Subject: shard, AsOf: guess.AsOf}, Version: guess.Version}
		r.op.Read = &r.check
		answer, err := g.record(ctx, r)
		if err != nil {
			return nil, err
		}
		if atLeast = answer.Position; answer.Status == sequencer.Moved {
			continue // the guess is older than the window
		}
		if doc == nil || doc.Version != answer.Version {
			doc, err = g.bodies.version(ctx, shard, answer.Version)
		}
		if errors.Is(err, partition.ErrGone) {
			continue // it has been overwritten and dropped already: read the next
		}
		if err == nil {
			doc.confirm(answer.Position)
		}
		return doc, err
	}
}

// guess returns a shard's version as of atLeast or later, as cheaply as it can,
// and its content if that came with it.
func (g *Gateway) guess(ctx context.Context, shard readgate.ID, atLeast readgate.Position) (partition.Head, *document, error) {
	doc := g.bodies.cached(shard)
	if doc != nil && doc.head().AsOf >= atLeast {
		return doc.head(), doc, nil
	}
	if h, ok := g.Partitions.LocalHead(shard); ok && h.AsOf >= atLeast {
		return h, doc, nil
	}
	doc, err := g.bodies.load(ctx, doc, partition.ContentRequest{Shard: shard, AtLeast: atLeast})
	if err != nil {
		return partition.Head{}, nil, err
	}
	return doc.head(), doc, nil
}

// List records that the session reads a prefix, and returns a page of its names.
// Call Settle once the answer has been written.
func (g *Gateway) List(ctx context.Context, request ListRequest) (Page, Receipt, error) {
	if err := g.open(ctx, request.Session); err != nil {
		return Page{}, Receipt{}, refusal(err)
	}
	// The record comes first, and the names are those at its position.
	r := g.newReading(request.Session, readgate.Subject{Name: request.Prefix, Listing: true}, request.After == "")
	answer, err := g.record(ctx, r)
	var page Page
	if err == nil {
		page.Shards, page.More, err = g.Partitions.Names(ctx, request.Prefix, request.After, request.Limit, answer.Position)
	}
	if err != nil {
		g.retract(r.Receipt, event.KindWithdrawn)
		return Page{}, Receipt{}, refusal(err)
	}
	return page, r.Receipt, nil
}

// Announce says that nothing but the network can now keep a read's answer from its
// client. Only then does a fetch let its session write. It returns once the sequencer
// would hear of that even if this node were killed, so the answer can be completed.
func (g *Gateway) Announce(receipt Receipt) {
	if receipt.fetch {
		g.Sequencer.Announce(receipt.read.Ticket)
	}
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
	case receipt.fetch:
		g.Sequencer.Account(receipt.read.Ticket) // which leaves no gap in the ledger
	}
}

func (r Receipt) op(kind event.Kind) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(kind, r.session, &r.read)}}
}
