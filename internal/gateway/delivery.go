package gateway

// This file takes the steps that package delivery names. A server goes through them in this order:
//
//	d.Add(receipt)         for each read that the answer shows
//	d.NeedsProof()         if so, the answer says Connection: close
//	overdue.Add(d)         if d.Overdue(), and then overdue.Record. This only lets a batch share what Write would do
//	d.Write(...)           the last write
//	d.Fly(link, bytes)     if that went to a connection
//	announcement.Add(d)    for each answer of a batch, and then announcement.Send
//	d.Settle(log, watch)   which leaves the reads with their connection's watch
//	watch.End(log, fate)   once the connection has shown what became of the answer

import (
	"context"
	"slices"
	"time"

	"readgate/internal/base/assert"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/delivery"
	"readgate/internal/core/event"
	"readgate/internal/gateway/rollcall"
)

// A DeliveryLog is told what becomes of answers. A *Gateway is one.
type DeliveryLog interface {
	Late(context.Context, ...Receipt) error
	Announce(...Receipt)
	AnnounceProof(Receipt)
	Settle(r Receipt, delivered bool)
	TakeBack(Receipt)
	SettleUnlessDecided([]Receipt)
	NoteToolWrite(session string)
}

// A Delivery is the reads that one answer shows, until they are settled. The zero value has none.
type Delivery struct {
	answer   delivery.Answer
	receipts []Receipt // the first was placed first, and so tells whether the answer is overdue
	watched  bool      // see beginWatch
}

// Add says that the answer shows a read.
func (d *Delivery) Add(r Receipt) {
	if d.receipts = append(d.receipts, r); r.needsProof {
		d.answer.RequireProof()
	}
	if last := len(d.receipts) - 1; r.placedAt.Before(d.receipts[0].placedAt) {
		d.receipts[0], d.receipts[last] = r, d.receipts[0]
	}
}

// Prefetch begins to load the room for its reads into the processor's cache.
func (d *Delivery) Prefetch() { prefetch.Room(d.receipts) }

// Pending reports whether the answer shows a read that has been neither settled nor withheld.
func (d *Delivery) Pending() bool { return len(d.receipts) > 0 }

// NeedsProof reports whether the answer must ask its client to close the connection.
func (d *Delivery) NeedsProof() bool { return d.answer.NeedsProof() }

// IsBesideOthers reports whether the node is still watching another answer to the session, and so on another connection. It must be Pending.
func (d *Delivery) IsBesideOthers() bool {
	r := &d.receipts[0]
	return r.roll == nil || r.roll.MayTakeBack(r.session)
}

// Withhold says that the answer will not show the reads' content. They still count, but replace nothing and permit no write.
func (d *Delivery) Withhold(log DeliveryLog) {
	d.answer.Withhold()
	d.fail(log)
}

// Write completes the answer with write, which must not have to wait for the client.
// It fails, and does not call write, if the reads had to be recorded again and could not be.
func (d *Delivery) Write(ctx context.Context, log DeliveryLog, sharer Sharer, route delivery.Route, write func() delivery.Write) error {
	d.beginWatch()
	if d.answer.Begin(time.Since(d.receipts[0].placedAt), route) == delivery.Overdue {
		GoAlone(sharer)
		if err := log.Late(ctx, d.receipts...); d.answer.RecordedAgain(err == nil) == delivery.Failed {
			d.fail(log)
			return err
		}
	}
	for i := range d.receipts {
		d.receipts[i].beginWrite()
	}
	//sim:plant kb10-node-dies-answering insert log.Announce(d.receipts...)
	if d.answer.Wrote(write()) == delivery.Stalled {
		//sim:probe last write held up
		GoAlone(sharer)
		d.answer.RecordedAgain(log.Late(ctx, d.receipts...) == nil)
	}
	if d.answer.State() == delivery.Failed {
		d.fail(log)
	}
	return nil
}

// Fly says that the answer ends after so many bytes of a link. It helps no commit until those have been acknowledged.
func (d *Delivery) Fly(link rollcall.Link, endBytes uint64) {
	for i := range d.receipts {
		if r := &d.receipts[i]; d.answer.State() == delivery.Written && r.again.Fetch && r.read.Server != event.UnnamedServer { // which needs version 9
			//sim:plant new-answer-passes-for-acknowledged skip
			r.flight = rollcall.BeginFlight(r.roll, r.asAnswer(), link, endBytes)
		}
	}
}

// beginWatch has the session's commits ask this node for take-backs, until endWatch for each read.
func (d *Delivery) beginWatch() {
	for i := range d.receipts {
		if r := &d.receipts[i]; r.again.Fetch && !d.watched {
			r.roll.BeginWatch(r.session)
			r.undoable = r.roll.BeginUndoable(max(r.again.First, r.lastRecord))
		}
	}
	d.watched = true
}

func (r *Receipt) endWatch() {
	if r.again.Fetch {
		r.roll.EndWatch(r.session)
		r.makeFinal()
	}
}

func (r *Receipt) makeFinal() {
	if r.undoable != nil {
		r.undoable.End()
		r.undoable = nil
	}
}

func (d *Delivery) fail(log DeliveryLog) {
	for i := range d.receipts {
		log.Settle(d.receipts[i], false)
		if d.watched {
			d.receipts[i].endWatch()
		}
	}
	d.clear()
}

func (d *Delivery) clear() {
	clear(d.receipts)
	*d = Delivery{receipts: d.receipts[:0]}
}

// Overdue reports whether Write would first record the reads again, however small the answer.
func (d *Delivery) Overdue() bool { return d.receipts[0].Overdue() }

// Latecomers are the overdue answers of a batch. They share one round for their second records.
type Latecomers struct{ deliveries []*Delivery }

// Add takes an answer that is yet to be written.
func (l *Latecomers) Add(d *Delivery) { l.deliveries = append(l.deliveries, d) }

// Record records their reads again. If that fails they stay overdue, and each Write tries for itself.
func (l *Latecomers) Record(ctx context.Context, log DeliveryLog) {
	var receipts []Receipt
	for _, d := range l.deliveries {
		receipts = append(receipts, d.receipts...)
	}
	//sim:probe answers shared a second record
	if log.Late(ctx, receipts...) != nil {
		return
	}
	for _, d := range l.deliveries {
		receipts = receipts[copy(d.receipts, receipts):]
	}
}

// An Announcement tells the sequencer, in one message, of the answers that a batch has written.
type Announcement struct{ receipts []Receipt }

// Add takes an answer's reads, unless they have failed or await proof. Call Send before the answer is settled.
func (a *Announcement) Add(d *Delivery) {
	if d.answer.State() == delivery.Written {
		a.receipts = append(a.receipts, d.receipts...)
		d.answer.Announced()
	}
}

// Send announces what has been added.
func (a *Announcement) Send(log DeliveryLog) {
	if len(a.receipts) > 0 {
		log.Announce(a.receipts...)
		clear(a.receipts)
		a.receipts = a.receipts[:0]
	}
}

// Settle settles the reads unless they await proof, and moves them to their connection's watch.
// Call it only if the delivery is Pending. The watch must then be given a fate.
func (d *Delivery) Settle(log DeliveryLog, w *Watch) {
	written := time.Now()
	if d.answer.State() != delivery.Unproved {
		d.answer.Settled()
		for _, r := range d.receipts {
			log.Settle(r, true)
		}
	}
	w.add(log, d, written)
	d.clear()
}

// Complete takes every step of an answer that goes over no connection, given how it goes.
func (d *Delivery) Complete(ctx context.Context, log DeliveryLog, write delivery.Write, fate delivery.Fate) error {
	if !d.Pending() {
		return nil
	}
	err := d.Write(ctx, log, nil, delivery.Route{}, func() delivery.Write { return write })
	if d.Pending() {
		var announcement Announcement
		var watch Watch
		announcement.Add(d)
		announcement.Send(log)
		d.Settle(log, &watch)
		watch.End(log, fate)
	}
	return err
}

// maxWatchedReads bounds the reads that a Watch keeps from a pipeline's earlier answers. It drops
// the oldest, which are the likeliest to have reached the client.
const maxWatchedReads = 256

// A Watch has the reads whose answers await their fate on one connection. There are several
// answers only if the client pipelines, and they share one fate.
type Watch struct {
	reads []watchedRead
	usual [1]watchedRead // room for them, in the connection's own memory
}

type watchedRead struct {
	Receipt
	answer  delivery.Answer
	written time.Time
	watched bool   // as in its Delivery
	forget  func() // is set by Unacknowledged
}

func (w *Watch) add(log DeliveryLog, d *Delivery, written time.Time) {
	if surplus := len(w.reads) - maxWatchedReads; surplus > 0 {
		end(log, w.reads[:surplus], delivery.Unknown, written)
		w.reads = slices.Delete(w.reads, 0, surplus)
	}
	if w.reads == nil {
		w.reads = w.usual[:0]
	}
	for _, r := range d.receipts {
		r.provable = r.provable || d.answer.NeedsProof()
		w.reads = append(w.reads, watchedRead{r, d.answer, written, d.watched, nil})
	}
}

// Land says that the client's host has all the answers.
func (w *Watch) Land() {
	for i := range w.reads {
		w.reads[i].land()
	}
}

func (r *Receipt) land() {
	if r.flight != nil {
		rollcall.EndFlight(r.roll, r.flight)
		r.flight = nil
	}
}

// Unacknowledged says that the client's host is slow to acknowledge the answers. Every commit of their sessions then asks this node.
func (w *Watch) Unacknowledged() {
	for i := range w.reads {
		if r := &w.reads[i]; r.forget == nil && r.flight != nil {
			//sim:probe answer slow to be acknowledged
			r.forget = r.roll.NoteUnacknowledged(r.asAnswer())
		}
	}
}

// Acknowledged says that the client's host has all the answers, and had not reset the connection at some time.
// It returns how much longer that must last until more of them are final, or 0.
func (w *Watch) Acknowledged(open time.Time) (rest time.Duration) {
	for i := range w.reads {
		r := &w.reads[i]
		switch left := r.answer.DroppableFor() - open.Sub(r.written); {
		case r.answer.State() != delivery.Settled:
		case left < 0:
			r.makeFinal()
		default:
			rest = max(rest, left+1)
		}
	}
	return rest
}

// End gives the watched answers their fate.
func (w *Watch) End(log DeliveryLog, fate delivery.Fate) { w.EndAt(log, fate, time.Now()) }

// EndAt is End for a fate that may have come as early as some time.
func (w *Watch) EndAt(log DeliveryLog, fate delivery.Fate, earliest time.Time) {
	end(log, w.reads, fate, earliest)
	*w = Watch{}
}

func end(log DeliveryLog, reads []watchedRead, fate delivery.Fate, earliest time.Time) {
	for i := range reads {
		switch r := &reads[i]; r.answer.End(fate, earliest.Sub(r.written)) {
		case delivery.Written:
			//sim:probe delivery proved
			log.AnnounceProof(r.Receipt)
			r.answer.Announced()
			log.Settle(r.Receipt, true)
			r.answer.Settled()
		case delivery.Failed:
			log.Settle(r.Receipt, false)
		case delivery.TakenBack:
			//sim:probe answer taken back
			log.TakeBack(r.Receipt)
		default:
			assert.That(r.answer.State() == delivery.Delivered, "a fate ends an answer")
		}
		reads[i].land()
		if forget := reads[i].forget; forget != nil {
			forget()
		}
		if reads[i].watched {
			reads[i].endWatch()
		}
	}
}

// Roamed reports whether a finished commit's session has fetched on another connection since its last accept, as far as the node can tell.
func (begun Committing) Roamed() bool {
	if begun.parts == nil || begun.parts.witness.view == nil {
		return false
	}
	w := &begun.parts.witness
	self := event.ServerOf(w.g.Self)
	for r := range w.view.Sample() {
		if r.AsOf > w.view.Progress && r.Server != self && r.Server != event.UnnamedServer {
			return true
		}
	}
	return w.g.roll.MayTakeBack(w.session)
}
