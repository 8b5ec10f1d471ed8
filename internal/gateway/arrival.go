package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica"
)

// A commit is judged by the reads that its session had when its first byte arrived (rule 11).
//
// Where the order stood at that time is known only as a span. The span begins at the last position
// that can have been answered by the earliest time at which the request may have arrived; see
// submit.Client.ReachedBy. It ends at a barrier that was asked for after the request had arrived.
//
// The invariant is that a read counts for a commit if it did anywhere in the span, and permits a
// write only if it did at the span's start. So doubt can reject a commit, but cannot let one pass.
// The rejection is the key's outcome, like any other. A 503 would not do: its retry is a new arrival.
//
// Most sessions do nothing while their commits are in flight. Their latest reads are then those of the
// whole span, the sequencer confirms that in the commit's own round, and no barrier is needed. But whoever
// is about to make a commit wait asks for one first, and that is its Arrival. Otherwise all that the
// session read during the wait would count against the commit.
//
// The other half of the rule is the fetch's: see Gateway.Late.

// An Arrival is the span in which a request began to arrive, on its way from the sequencer.
type Arrival struct {
	g      *Gateway
	began  time.Time
	ctx    context.Context // a request's own may be reused once it is over
	cancel context.CancelFunc
	held   *heldReads

	done     chan struct{} // closed once the fields below are final
	from, to readgate.Position
	vague    bool // see commit
	err      error
}

// orNow returns a time, or the present if it is zero.
func orNow(t time.Time) time.Time {
	if t.IsZero() {
		return time.Now()
	}
	return t
}

// Arrive notes that a request has begun to arrive, at a time that was no earlier
// than began. It does not wait. Close the result.
func (g *Gateway) Arrive(began time.Time) *Arrival {
	a := &Arrival{g: g, began: began, from: g.Sequencer.ReachedBy(began), done: make(chan struct{})}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	go func() {
		defer close(a.done)
		answer, err := g.Sequencer.Submit(a.ctx, &sequencer.Op{}, nil)
		a.end(answer.Barrier)
		a.err = err
	}()
	return a
}

// arrivedBy returns an arrival whose barrier has just come back.
func (g *Gateway) arrivedBy(began time.Time, barrier readgate.Position) *Arrival {
	a := &Arrival{g: g, began: began, done: closed}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.end(barrier)
	return a
}

func (a *Arrival) end(barrier readgate.Position) {
	a.from, a.to = min(max(a.from, a.g.Sequencer.ReachedBy(a.began)), barrier), barrier
	a.vague = a.g.isVague(a.began, a.from)
}

// isVague reports whether a span that has just become known may begin well before its request arrived.
func (g *Gateway) isVague(began time.Time, from readgate.Position) bool {
	return time.Since(began) > timing.MaxBlindSpell || !g.Sequencer.DatesExactly(from)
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
	wait.Before(ctx)
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// beforeWaiting fixes the commit's arrival, unless that is taken care of.
func (c *commit) beforeWaiting() {
	if !c.fenced && c.arrival == nil {
		c.arrival = c.Arrive(c.Arrived)
	}
}

// beforeAsking is beforeWaiting for a question to a replica, which may be on another node.
func (c *commit) beforeAsking() {
	if !c.Partitions.HoldsAll() {
		c.beforeWaiting()
	}
}

// dateArrival moves the start of the commit's span as late as is now known.
func (c *commit) dateArrival() {
	if c.earliest = max(c.earliest, c.Sequencer.ReachedBy(c.Arrived)); c.arrival.known() {
		c.earliest = min(max(c.earliest, c.arrival.from), c.arrival.to)
	}
}

// forgettable reports whether replicas may have forgotten a session, with all that it had read, since a
// request arrived. They would then take it for one that had never read.
func forgettable(view *replica.View, arrived time.Time, earliest readgate.Position) bool {
	return view.Cutoff > earliest && time.Since(arrived) > timing.CommitLifetime
}

// awaitHangUp fails if the request turns out to be one that the network has held back, and that its client has
// given up on. That matters if the session has read since, which it can only have done on another connection.
func (c *commit) awaitHangUp(ctx context.Context) error {
	if c.Quiet == nil || c.hasOutcome() {
		return nil
	}
	quietFrom := c.Sequencer.ReachedBy(c.Quiet.QuietSince())
	if !slices.ContainsFunc(c.view.Reads, func(r session.Counted) bool { return r.AsOf > quietFrom }) {
		return nil
	}
	c.beforeWaiting()
	c.Quiet.AwaitHangUp(ctx)
	if c.Quiet = nil; c.HungUp() {
		return errUnavailable
	}
	return nil
}

// fenceAt has the commit judged by the span that ends at a barrier, by a replica that has applied a position.
func (c *commit) fenceAt(ctx context.Context, barrier, atLeast readgate.Position) error {
	c.recallFirstCopy()
	c.dateArrival()
	c.fenced, c.fence, c.early = true, barrier, c.earliest < barrier && !c.Blind
	if c.vague = c.isVague(c.Arrived, c.earliest); c.arrival.known() {
		c.vague = c.arrival.vague
	}
	//sim:plant arrival-when-looked-at insert c.early = false
	return c.look(ctx, max(barrier, atLeast))
}

// inDoubt reports whether the commit may have arrived after some of the decisions in its span. Usually
// the span's start is exact, and those are its parallel commits, which must not cost it its right to write.
func (c *commit) inDoubt() bool { return c.early && (c.vague || c.retried || c.precedesReset()) }

// precedesReset reports whether the commit may be from a memory that a reset has since ended.
func (c *commit) precedesReset() bool { return c.arrived() < c.view.Reset }

// asker returns on whose behalf to look up the subject of a read. What the session's name has written
// counts as the commit's own only if both are sure to be from the same side of every reset (rule 7).
func (c *commit) asker(read readgate.Read) replica.Asker {
	if c.precedesReset() {
		return stranger
	}
	return askerOf(c.CommitRequest.Session, c.view.Inherited, read, c.arrived())
}

// stranger has written nothing.
var stranger = replica.Asker{Arrival: math.MaxInt64}

func askerOf(name string, inherited readgate.Position, read readgate.Read, arrival readgate.Position) replica.Asker {
	if read.Listing && read.Version < inherited {
		return stranger
	}
	return replica.Asker{Session: name, Arrival: max(arrival, inherited)}
}

// viewRequest asks for the reads at the commit's arrival, as far as that is known.
func (c *commit) viewRequest(atLeast readgate.Position) replica.ViewRequest {
	return replica.ViewRequest{
		Session: c.session, Key: c.key, AtLeast: atLeast, Fenced: c.fenced, At: c.fence, Early: c.early, Earliest: c.earliest,
	}
}

// arrived returns the earliest position at which the commit may have arrived, as far as its session can tell.
func (c *commit) arrived() readgate.Position {
	if c.early {
		return c.earliest
	}
	return c.view.At
}
