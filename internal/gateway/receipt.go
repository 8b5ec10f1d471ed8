package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/rollcall"
	"readgate/internal/net/wire"
)

// A Receipt stands for a recorded read whose answer is still to be written.
type Receipt struct {
	session readgate.ID
	read    event.Receipt
	glimpse *event.Glimpse // stands in for read; see ReadChanges
	// fetch is set if the read would let its session write, and recorded once the
	// sequencer may have it.
	fetch, recorded bool
	again           event.Again       // describes the record, once it has been placed
	decided         readgate.Position // from the sequencer's result
	alone           bool              // the read is known to replace nothing
	// needsProof is set if the read may help only once its client has shown that it took the answer.
	needsProof bool
	// provable is set once its answer has asked for that proof, or for another.
	provable bool
	// abridged is set for a 304 or a diff, which leaves out a text that the session holds.
	abridged bool
	// sight is set for a tool's listing that would replace a stale one. It replaces nothing while that is Unseen.
	sight Sight
	// renews is set if it may replace a stale read. Its answer's last write began at writeBegan, and lastRecord is set by Late.
	renews     bool
	writeBegan time.Time
	lastRecord readgate.Position
	roll       *rollcall.Roll     // is told of that write. It is set with again
	undoable   *rollcall.Undoable // is set from then until the fetch is final
	flight     *rollcall.Flight   // is set from after that write until the answer is known to have arrived
	// The request came no earlier than arrived, and its latest record counts from placedAt. round is how long its first record took.
	arrived, placedAt time.Time
	round             time.Duration
	reached           readgate.Position // a position that the order had reached when the request came; set only after a long wait for a turn
}

// Overdue reports whether the answer can no longer count as given when the read was recorded.
func (r *Receipt) Overdue() bool { return time.Since(r.placedAt) > timing.PromptAnswer }

// isUnproved reports whether the read may replace a stale one, and yet be taken back afterwards. Version 8 has no word for that.
// A page of the feed needs none: its take-back leaves a read of where it began, which is all that it has replaced.
func (r *Receipt) isUnproved() bool {
	return r.renews && !r.provable && r.read.Server != event.UnnamedServer && r.read.Subject.Question != readgate.Feed
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Late records some reads again, because their answers are still incomplete, and updates their receipts.
//
// A fetch usually counts as answered at its record's position, since its answer follows at
// once. One that has waited, for the sequencer or for its client, must not: a commit that
// arrived meanwhile was planned without it. Call Late just before the answer's last write.
// If it fails, the answer must be withheld, and the reads settled as not delivered.
func (g *Gateway) Late(ctx context.Context, receipts ...Receipt) error {
	var ops submit.Ops
	for _, r := range receipts {
		// If a commit has ended the first record, it has ended that of the held text too.
		//sim:plant late-answer-outlives-its-base skip
		r.again.Fetch = r.again.Fetch && !r.abridged
		r.read.Again = &r.again
		ops.Add(r.op(event.KindLate))
	}
	// A fault may hold up this round too, and the reads must then be recorded once more. But on a cluster
	// whose rounds are all slow that would never end, so the time of a usual round is not counted as a delay.
	usual := slices.MinFunc(receipts, func(a, b Receipt) int { return cmp.Compare(a.round, b.round) }).round
	for {
		submitted := time.Now()
		if err := g.Sequencer.SubmitAll(ctx, &ops, false); err != nil {
			return err
		}
		took := time.Since(submitted)
		placed := later(ops.Answer(0).Placed, submitted.Add(min(took, usual*roundsVaryBy(ctx, took))))
		if submitted.Add(took).Sub(placed) <= timing.PromptAnswer {
			for i := range receipts {
				receipts[i].placedAt, receipts[i].lastRecord = placed, ops.Answer(i).Position
			}
			return nil
		}
		usual = took
	}
}

// roundsVaryBy returns how many times as long as the last round a round may take, and still count
// as a usual one. On steady disks a round takes one sync, or two if it has to wait for another
// round's. Only a request that may have no time for a further round is allowed the factor of two.
func roundsVaryBy(ctx context.Context, took time.Duration) time.Duration {
	const mostSyncs = 2
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < mostSyncs*took {
		return mostSyncs
	}
	return 1
}

// Announce says that some reads' answers have been written. Only then does a fetch let its
// session write. It returns once the sequencer would hear of that even if this node were killed.
func (g *Gateway) Announce(receipts ...Receipt) {
	fetches := make([]event.RequestID, 0, usualFetches)
	for i := range receipts {
		if r := &receipts[i]; r.fetch {
			fetches = append(fetches, r.read.RequestID)
		}
	}
	if len(fetches) > 0 {
		g.Sequencer.Account(fetches...)
		g.Sequencer.Announce()
	}
}

// usualFetches is how many an announcement has room for on the stack.
const usualFetches = 128

// AnnounceProof is Announce for a read whose client has proved that it took the answer. It does not
// wait. That client's next commit may already be waiting for the news, so the sent set leaves
// within three ticks. On a busy node the next batch's announcement carries it.
func (g *Gateway) AnnounceProof(r Receipt) {
	if r.fetch {
		g.Sequencer.Account(r.read.RequestID)
		g.Sequencer.AnnounceWithin(3 * g.Sequencer.Tick())
	}
}

// Settle says whether the answer to a read reached its client. Only then does
// the read replace older ones, so losing this step can only cause a rejection.
// Most reads have nothing to replace, and then the log need not hear of it.
func (g *Gateway) Settle(receipt Receipt, delivered bool) {
	if delivered {
		receipt.beginWrite()
	}
	switch {
	case !delivered, receipt.sight == Unseen:
		g.retract(receipt, event.KindBroken)
	case receipt.read.Reach != nil, receipt.read.Answer != "", !receipt.alone:
		// It replaces only what was decided before the request came (rule 4), however long that then waited.
		if began := max(receipt.reached, g.Sequencer.ReachedBy(receipt.arrived)); began < receipt.decided {
			receipt.read.Overtaken, receipt.read.Began = true, began
		}
		receipt.read.Renewal, receipt.read.Unproved = g.renewal(&receipt), receipt.isUnproved()
		receipt.post(g.Sequencer, event.KindDelivered)
	}
}

// TakeBack says that a read's answer was written, and did not reach its client.
// The read then permits no write, and what it replaced counts again.
func (g *Gateway) TakeBack(receipt Receipt) {
	if !receipt.again.Fetch {
		return
	}
	var fetch event.RequestID
	if receipt.read.Again = new(receipt.again); receipt.fetch {
		fetch = receipt.read.RequestID
	}
	receipt.read.Nested = true
	receipt.read.Unproved = receipt.isUnproved()
	logged := g.roll.NoteTakeBack(rollcall.TakeBack{Session: receipt.session, Receipt: receipt.read})
	g.Sequencer.Retract(receipt.op(event.KindBroken), fetch, logged)
}

// retract tells the log that a read's answer failed: it was never begun (KindWithdrawn), or may not have arrived (KindBroken).
func (g *Gateway) retract(receipt Receipt, kind event.Kind) {
	switch {
	case receipt.recorded && receipt.fetch:
		g.Sequencer.Retract(receipt.op(kind), receipt.read.RequestID, nil)
	case receipt.recorded:
		receipt.post(g.Sequencer, kind)
	case receipt.fetch:
		g.Sequencer.Account(receipt.read.RequestID) // which leaves no gap in the sent set
	}
}

func (r Receipt) op(kind event.Kind) *sequencer.Op { return new(eventOp).ofReceipt(&r, kind) }

var spareOps = sync.Pool{New: func() any { return new(eventOp) }}

// post logs an event of the read, and makes no garbage.
func (r *Receipt) post(to *submit.Client, kind event.Kind) {
	room := spareOps.Get().(*eventOp)
	defer spareOps.Put(room)
	to.Post(room.ofReceipt(r, kind))
}

// An eventOp is room to make an operation of one event in. That is good until the next.
type eventOp struct {
	op     sequencer.Op
	events [1]event.Event
	body   wire.Codec
}

// begin returns the codec for the event's body.
func (o *eventOp) begin() *wire.Codec {
	o.body = wire.Writer(o.body.Buffer()[:0])
	return &o.body
}

// end returns the operation with that body.
func (o *eventOp) end(kind event.Kind, session readgate.ID) *sequencer.Op {
	o.events[0] = event.Event{Kind: kind, Owner: session, Body: o.body.Buffer()}
	o.op.Events = o.events[:]
	return &o.op
}

func (o *eventOp) ofReceipt(r *Receipt, kind event.Kind) *sequencer.Op {
	if r.glimpse != nil { // which is only ever recorded, and recorded again
		r.glimpse.Fields(o.begin())
		return o.end(event.KindGlimpse, r.session)
	}
	r.read.Fields(o.begin())
	return o.end(kind, r.session)
}
