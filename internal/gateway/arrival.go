package gateway

import (
	"context"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
)

// A commit is judged by the reads that its session had when its first byte arrived (rule 11). The
// gateway cannot know that position exactly, so it works out an arrival.Span: two positions between
// which the byte came. The start comes from submit.Client.ReachedBy, and the end is a barrier.
//
// If the verdict depends on where in the span the commit arrived, the commit is rejected, and that is its key's outcome.
// A 503 would be unsafe: the client might retry on another node, which would judge the old plan by newer reads.
//
// Most sessions do nothing while their commits are in flight. Their latest reads are then those of the
// whole span, the leader confirms that in the commit's own round, and no barrier is needed. But code that
// is about to make a commit wait first asks for a barrier, which an Arrival stands for. Otherwise the
// span would grow with the wait, and all that the session read meanwhile would count against the commit.
//
// Rule 11 also needs to know when the answer to a fetch was complete. See Gateway.Late for that.

// An Arrival is a request's span while its barrier is on its way from the sequencer.
type Arrival struct {
	g      *Gateway
	ctx    context.Context // a request's own may be reused once it is over
	cancel context.CancelFunc
	held   *heldReads

	done chan struct{} // closed once the fields below are final
	span arrival.Span  // whose first byte is final from the start
	err  error
}

// Arrivals returns the table of the node's requests that have no outcome yet.
func (g *Gateway) Arrivals() *arrival.Table { return g.arrivals }

// SpanSince returns the open span of a request whose first byte came no earlier than a time.
func (g *Gateway) SpanSince(firstByte time.Time) arrival.Span {
	span := arrival.Since(g.arrivals.Since(firstByte))
	g.date(&span)
	return span
}

// firstByte returns the earliest time at which a span's request may have come.
func (g *Gateway) firstByte(span *arrival.Span) time.Time { return g.arrivals.Time(span.FirstByte()) }

// age returns the time since a span's first byte.
func (g *Gateway) age(span *arrival.Span) time.Duration { return time.Since(g.firstByte(span)) }

// date moves the start of an open span as late as is now known.
func (g *Gateway) date(span *arrival.Span) { span.Reached(g.Sequencer.ReachedBy(g.firstByte(span))) }

// orNow returns a time, or the present if it is zero.
func orNow(t time.Time) time.Time {
	if t.IsZero() {
		return time.Now()
	}
	return t
}

// Arrive notes that a request has begun to arrive, at a time that was no earlier
// than began. It does not wait, even for the sequencer's lock. Close the result.
func (g *Gateway) Arrive(began time.Time) *Arrival {
	a := newArrival(g, began)
	time.AfterFunc(g.untilSparedRound(), a.askForBarrier)
	return a
}

func newArrival(g *Gateway, began time.Time) *Arrival {
	a := &Arrival{g: g, span: g.SpanSince(began), done: make(chan struct{})}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

var spareBarriers = sync.Pool{New: func() any { return new(submit.Ops) }}

// askForBarrier needs no goroutine, since most commits have a barrier and few wait for it.
func (a *Arrival) askForBarrier() {
	ops := spareBarriers.Get().(*submit.Ops).Add(&sequencer.Op{})
	a.g.Sequencer.Start(a.ctx, ops, false, func() {
		if a.err = ops.Err(); a.err == nil {
			a.end(ops.Answer(0).Barrier)
		}
		ops.Reset()
		spareBarriers.Put(ops)
		close(a.done)
	})
}

// arrivedBy returns an arrival whose barrier has just come back.
func (g *Gateway) arrivedBy(firstByte time.Duration, barrier readgate.Position) *Arrival {
	a := &Arrival{g: g, span: arrival.Since(firstByte), done: closed}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.end(barrier)
	return a
}

func (a *Arrival) end(barrier readgate.Position) {
	a.g.date(&a.span)
	a.span.Bound(barrier, a.g.isVague(&a.span, barrier))
}

// isVague reports whether a span whose barrier has just come may start well before its request arrived.
func (g *Gateway) isVague(span *arrival.Span, barrier readgate.Position) bool {
	return g.age(span) > timing.MaxBlindSpell || g.arrivals.MayStartEarly(span) || !g.Sequencer.DatesExactly(min(span.From(), barrier))
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// known reports whether the span has come back. It may be called on nil.
func (a *Arrival) known() bool {
	if a == nil {
		return false
	}
	select {
	case <-a.done:
		return a.err == nil
	default:
		return false
	}
}

// Close ends the arrival's work. It may be called on nil.
func (a *Arrival) Close() {
	if a != nil {
		a.cancel()
	}
}

// Await returns once the span is known, or why it is not. It may be called on nil.
func (a *Arrival) Await(ctx context.Context) error {
	if a == nil || a.known() {
		return nil
	}
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// beforeWaiting comes before anything that blocks.
func (k *keyed) beforeWaiting() {
	k.endSpanSoon()
	k.goAlone()
}

// endSpanSoon asks for the barrier that ends the request's span, unless the span is closed or one has been asked for.
func (k *keyed) endSpanSoon() {
	switch {
	case k.span.Closed() || k.barrier != nil:
	case k.g.untilSparedRound() > 0:
		k.barrier = k.g.Arrive(k.g.firstByte(&k.span))
	default:
		k.barrier = newArrival(k.g, k.g.firstByte(&k.span))
		k.barrier.askForBarrier()
	}
}

// dropBarrier ends the work of a barrier that the request has asked for. One that came with the request is its caller's to close.
func (k *keyed) dropBarrier() {
	if k.barrier != k.arrival {
		k.barrier.Close()
	}
	k.barrier = nil
}

// beforeAsking is beforeWaiting for a question to a replica, which may be on another node.
func (k *keyed) beforeAsking() {
	if !k.g.Partitions.HoldsAll() {
		k.endSpanSoon()
	}
	k.goAlone()
}

// dateArrival moves the start of the request's span as late as is now known.
func (k *keyed) dateArrival() {
	if k.g.date(&k.span); k.barrier.known() {
		k.span.StartWithin(&k.barrier.span)
	}
}

// forgettable reports whether replicas may have forgotten the session, with all that it had read, since the
// commit arrived. They would then take it for one that had never read.
func (k *keyed) forgettable() bool {
	return k.view.Cutoff > k.span.From() && k.g.age(&k.span) > timing.CommitLifetime
}

// awaitHangUp fails if the request's client turns out to have hung up. The network may hold a request back until its
// client has given up, read again on another connection and planned afresh. The old plan must not be judged by those new
// reads. So if the session has read since this connection went quiet, the request first waits for a possible hang-up.
func (k *keyed) awaitHangUp(ctx context.Context) error {
	if k.quiet == nil || k.hasOutcome() {
		return nil
	}
	quietFrom := k.g.Sequencer.ReachedBy(k.quiet.QuietSince())
	if k.view.Latest() <= quietFrom {
		return nil
	}
	k.beforeWaiting()
	k.quiet.AwaitHangUp(ctx)
	if k.quiet = nil; k.hungUp() {
		return errUnavailable
	}
	return nil
}

// fenceAt has the commit judged by the span that ends at a barrier, by a replica that has applied a position.
func (w *witness) fenceAt(ctx context.Context, barrier, atLeast readgate.Position) error {
	if w.recallFirstCopy(); w.intent.Policy == judge.Force { // its session never reads
		w.dateArrival()
		w.span.Confirm(barrier)
	} else {
		w.boundSpan(barrier)
	}
	return w.look(ctx, max(barrier, atLeast))
}

// boundSpan ends the request's span at a barrier.
func (k *keyed) boundSpan(barrier readgate.Position) {
	k.dateArrival()
	//sim:plant arrival-when-looked-at insert k.span.Reached(barrier)
	if k.barrier.known() {
		k.span.Bound(barrier, k.barrier.span.Vague())
	} else {
		k.span.Bound(barrier, k.g.isVague(&k.span, barrier))
	}
}

// earliestBarrier returns where an open span ends, given the barrier of an answer. The request's own may be earlier.
func (k *keyed) earliestBarrier(ctx context.Context, answered readgate.Position) readgate.Position {
	if _ = k.barrier.Await(ctx); k.barrier.known() { // without it the answer's does
		return min(answered, k.barrier.span.To())
	}
	return answered
}

// asker returns on whose behalf to look up the subject of a read. What the session's name has written
// counts as the commit's own only if both are sure to be from the same side of every reset (rule 7).
func (w *witness) asker(read readgate.Read) replica.Asker {
	if w.precedesReset() {
		return stranger
	}
	return askerOf(w.intent.Session, w.view.Inherited, read, w.judgedFrom())
}

var stranger = replica.Stranger

func askerOf(name string, inherited readgate.Position, read readgate.Read, arrival readgate.Position) replica.Asker {
	//sim:plant earlier-memory-excused false
	if read.Listing && read.Version < inherited {
		return stranger
	}
	return replica.Asker{Session: name, Arrival: max(arrival, inherited)}
}

// viewRequest asks for the reads at the request's arrival, as far as that is known.
func (k *keyed) viewRequest(atLeast readgate.Position) replica.ViewRequest {
	request := replica.ViewRequest{Session: k.session, Key: k.key, AtLeast: atLeast}
	if k.span.Closed() {
		request.Fenced, request.At, request.Early, request.Earliest = true, k.span.To(), k.span.Wide(), k.span.From()
	}
	return request
}

// testimony returns what the request's span and view say of its arrival.
func (k *keyed) testimony() judge.Testimony {
	return judge.Testimony{View: &k.view.View, Span: k.span, At: k.view.At, KeyAt: k.view.KeyAt, Partial: k.view.Partial}
}

func (k *keyed) judgedFrom() readgate.Position { return new(k.testimony()).JudgedFrom() }

func (k *keyed) precedesReset() bool { return new(k.testimony()).PrecedesReset() }
