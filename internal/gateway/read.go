package gateway

import (
	"context"
	"errors"

	"readgate"
	"readgate/internal/event"
	"readgate/internal/partition"
	"readgate/internal/sequencer"
)

// A Receipt stands for a recorded read whose answer is still to be written.
type Receipt struct {
	session readgate.ID
	read    event.Receipt
	at      readgate.Position // of its last record, or later
}

func newReceipt(session string, subject readgate.Subject) Receipt {
	return Receipt{session: readgate.SessionID(session), read: event.Receipt{Subject: subject, Ticket: newTicket()}}
}

// record returns the operation that puts the read in its session's log.
func (r Receipt) record(fetch bool) *sequencer.Op {
	return &sequencer.Op{Events: []event.Event{event.New(event.KindRead, r.session, &event.Read{Receipt: r.read, Fetch: fetch})}}
}

// Read records that the session reads a shard, and returns the version recorded.
// Call Settle once the answer has been written.
func (g *Gateway) Read(ctx context.Context, request ReadRequest) (readgate.Document, Receipt, error) {
	if err := g.open(ctx, request.Session); err != nil {
		return readgate.Document{}, Receipt{}, refusal(err)
	}
	g.awaitTurnToRead(ctx, request)
	receipt := newReceipt(request.Session, readgate.Subject{Name: request.Shard})
	doc, at, err := g.read(ctx, readgate.ShardID(request.Shard), receipt.record(!request.Glance))
	if err != nil {
		g.settle(receipt, event.KindWithdrawn)
		return readgate.Document{}, Receipt{}, refusal(err)
	}
	receipt.at = at
	shown := doc.Document
	shown.Version = g.shown(doc.Version)
	return shown, receipt, nil
}

// read takes one round of Raft, which both finds the version that is current at
// the read's place in the order and puts the read on a majority of disks.
func (g *Gateway) read(ctx context.Context, shard readgate.ID, op *sequencer.Op) (*document, readgate.Position, error) {
	for atLeast := g.Sequencer.Horizon(); ; {
		guess, doc, err := g.guess(ctx, shard, atLeast)
		if err != nil {
			return nil, 0, err
		}
		op.Read = &sequencer.Read{Check: sequencer.Check{Subject: shard, AsOf: guess.AsOf}, Version: guess.Version}
		answer, err := g.Sequencer.Submit(ctx, op, nil)
		switch atLeast = answer.Position; {
		case err != nil:
			return nil, 0, err
		case answer.Status == sequencer.Shed:
			return nil, 0, errShed
		case answer.Status == sequencer.Moved:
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
		return doc, answer.Position, err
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
	// The record comes first: any change that the names miss is after it.
	receipt := newReceipt(request.Session, readgate.Subject{Name: request.Prefix, Listing: true})
	answer, err := g.Sequencer.Submit(ctx, receipt.record(request.After == ""), nil)
	var page Page
	if err == nil {
		page.Shards, page.More, err = g.Partitions.Names(ctx, request.Prefix, request.After, request.Limit, answer.Position)
	}
	if err != nil {
		g.settle(receipt, event.KindWithdrawn)
		return Page{}, Receipt{}, refusal(err)
	}
	receipt.at = answer.Position
	return page, receipt, nil
}

// Settle says whether the answer to a read reached its client. Only then does
// the read replace older ones, so losing this step can only cause a rejection.
func (g *Gateway) Settle(receipt Receipt, delivered bool) {
	switch {
	case !delivered:
		g.settle(receipt, event.KindBroken)
	case !g.Partitions.Alone(receipt.session, &receipt.read, receipt.at):
		g.settle(receipt, event.KindDelivered)
	}
}

func (g *Gateway) settle(receipt Receipt, kind event.Kind) {
	g.Sequencer.Post(&sequencer.Op{Events: []event.Event{event.New(kind, receipt.session, &receipt.read)}})
}
