package gateway

import (
	"context"
	"maps"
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
// Most commits arrive whole and go straight to the sequencer, and their first round tells
// where the order stood. That fails for a commit that has to wait for anything first: the
// rest of its upload, a token, a leader, another node or a disk. Its session could fetch the
// new version of a stale read meanwhile, and the stale plan would pass. So whoever is about
// to make a commit wait first asks the sequencer for a barrier, and that is its Arrival.
//
// A barrier says where the order stood when it reached the leader. If that took long, because
// the node was cut off or there was no leader, the commit arrived at some unknown point between
// the last position that its gateway knew and the barrier. It is then refused with 503, unless
// its session's reads were the same all through that span.
//
// The invariant is that a read counts for a commit if it did anywhere in the span in which the
// commit may have arrived, and permits a write only if it did at the span's start. So doubt
// can refuse a commit, but cannot let one pass.
//
// It would be simpler to stamp the first byte with the time, and compare that with the times of
// reads. But the session's reads may be served by other nodes, which share no clock with this one.
// Asking for a barrier before every commit would be simpler too, and cost each a second round.
//
// The other half of the rule is the fetch's: see Gateway.Late.

// An Arrival is where the order stood when a request began to arrive.
type Arrival struct {
	*barrier
	// early is set if the request may have begun at any time since the barrier.
	early bool
	held  *heldReads
}

// A barrier is a position that is on its way from the sequencer.
type barrier struct {
	g      *Gateway
	ctx    context.Context // a request's own may be reused once it is over
	cancel context.CancelFunc
	done   chan struct{} // closed once the fields below are final

	// The request arrived between from and at. They are equal if the barrier came promptly.
	from, at readgate.Position
	err      error
}

// A moment is a time, and the last position that the gateway knew by then.
type moment struct {
	time  time.Time
	known readgate.Position
}

func (g *Gateway) now() moment { return moment{time.Now(), g.Directory.Stamp().Position} }

// earliestAt returns the earliest position at which the order may have stood at a moment,
// given a position at which it has stood since.
func (g *Gateway) earliestAt(m moment, since readgate.Position) readgate.Position {
	if time.Since(m.time) <= timing.PromptBarrier {
		return since
	}
	return min(max(m.known, g.Sequencer.ReachedBy(m.time)), since)
}

// Arrive notes that a request has begun to arrive. It does not wait. Close the result.
func (g *Gateway) Arrive() *Arrival {
	b := &barrier{g: g, done: make(chan struct{})}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	asked := g.now()
	go func() {
		defer close(b.done)
		answer, err := g.Sequencer.Submit(b.ctx, &sequencer.Op{}, nil)
		b.from, b.at, b.err = g.earliestAt(asked, answer.Barrier), answer.Barrier, err
	}()
	return &Arrival{barrier: b}
}

// arrivedAt returns an arrival whose barrier has just come back.
func (g *Gateway) arrivedAt(asked moment, at readgate.Position) *Arrival {
	b := &barrier{g: g, from: g.earliestAt(asked, at), at: at, done: closed}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	return &Arrival{barrier: b}
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// known reports whether the arrival's position has come back. It may be called on nil.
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

// Pipelined returns the arrival of a request that was sent behind others, and may have begun
// at any time since a. It needs no Close. It may be called on nil.
func (a *Arrival) Pipelined() *Arrival {
	if a == nil {
		return nil
	}
	return &Arrival{barrier: a.barrier, early: true}
}

// Close ends the arrival's work. It may be called on nil.
func (a *Arrival) Close() {
	if a != nil && !a.early {
		a.cancel()
	}
}

// Await returns once the arrival's position is known, or why it is not. It may be called on nil.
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

// earliest returns a position, or the barrier if that has come back and is earlier.
func (a *Arrival) earliest(at readgate.Position) readgate.Position {
	if a.known() {
		return min(at, a.at)
	}
	return at
}

// heldReads are a session's reads at an arrival, kept for longer than its replicas keep them.
type heldReads struct {
	done chan struct{} // closed once view is final
	view *session.View // nil if it could not be taken
}

// Hold keeps a session's reads as they were at the arrival, if its upload goes on for long.
// It may be called again, and on nil.
func (a *Arrival) Hold(name string) {
	if a == nil || a.held != nil || a.early || name == "" {
		return
	}
	held := &heldReads{done: make(chan struct{})}
	a.held = held
	go func(b *barrier) {
		defer close(held.done)
		select {
		case <-b.ctx.Done():
		case <-time.After(timing.HoldReadsAfter):
			if <-b.done; b.err == nil {
				held.view, _ = b.g.settledView(b.ctx, readgate.SessionID(name), b.at) // without it the commit is refused
			}
		}
	}(a.barrier)
}

// heldView returns the reads that Hold has kept, or nil.
func (a *Arrival) heldView(ctx context.Context) *session.View {
	if a == nil || a.held == nil {
		return nil
	}
	wait.Before(ctx)
	select {
	case <-a.held.done:
		return a.held.view
	case <-ctx.Done():
		return nil
	}
}

// beforeWaiting fixes the commit's arrival, unless that is taken care of.
func (c *commit) beforeWaiting() {
	if !c.fenced && c.arrival == nil {
		c.arrival = c.Arrive()
	}
}

// beforeAsking is beforeWaiting for a question to a replica, which may be on another node.
func (c *commit) beforeAsking() {
	if !c.Partitions.HoldsAll() {
		c.beforeWaiting()
	}
}

// confirmArrival is called once the commit's reads have been fixed. It fails if the commit may
// have arrived earlier than that, and would then have had other reads.
func (c *commit) confirmArrival(ctx context.Context) error {
	from := c.earliestAt(c.received, c.view.At)
	if c.arrival.known() {
		from = c.arrival.from
	}
	if from >= c.view.At || c.early || c.reset || c.Blind || c.hasOutcome() {
		return nil
	}
	span, err := c.Partitions.View(ctx, replica.ViewRequest{
		Session: c.session, AtLeast: c.view.KeyAt, Fenced: true, At: c.view.At, Early: true, Earliest: from,
	})
	if err != nil {
		return err
	}
	if !maps.Equal(c.gist(span.Reads), c.gist(c.view.Reads)) {
		//sim:probe arrival in doubt
		return errUnavailable
	}
	return nil
}

// A gistOfReads is all that a verdict depends on of the reads of one subject.
type gistOfReads struct {
	oldest   readgate.Position
	mayWrite bool // it is set only for the commit's targets
}

func (c *commit) gist(reads []session.Counted) map[readgate.Subject]gistOfReads {
	targets := map[readgate.Subject]bool{}
	for _, w := range c.Writes {
		targets[readgate.Subject{Name: w.Shard}] = true
	}
	gist := map[readgate.Subject]gistOfReads{}
	for _, r := range slices.Backward(reads) {
		gist[r.Subject] = gistOfReads{r.Version, gist[r.Subject].mayWrite || r.Fetched && targets[r.Subject]}
	}
	return gist
}

// viewRequest asks for the reads at the commit's arrival, as far as that is known.
func (c *commit) viewRequest(atLeast readgate.Position) replica.ViewRequest {
	return replica.ViewRequest{
		Session: c.session, Key: c.key, AtLeast: atLeast, Fenced: c.fenced, At: c.fence, Early: c.early, Earliest: c.earliest,
	}
}

// arrived returns the earliest position at which the commit may have arrived.
func (c *commit) arrived() readgate.Position {
	if c.early {
		return min(c.earliest, c.view.At)
	}
	return c.view.At
}
