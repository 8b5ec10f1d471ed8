package rollcall

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"readgate/internal/core/event"
)

// An Asking is an inquiry whose calls are under way. Its commit needs no goroutine meanwhile.
type Asking struct {
	Inquiry
	calls   []*call
	canvass *call // nil unless the shortlist has one

	awaited atomic.Int32
	waker   interface{ Wake() }
}

// An end is a point in a call for which inquiries wait. The call's lock guards it.
type end struct {
	come    chan struct{} // is closed then
	waiting []*Asking
}

func (e *end) hasCome() bool {
	select {
	case <-e.come:
		return true
	default:
		return false
	}
}

func (e *end) reach() {
	if !e.hasCome() {
		close(e.come)
		for _, a := range e.waiting {
			a.noteEnd()
		}
		e.waiting = nil
	}
}

func (e *end) await(ctx context.Context, beforeWaiting func()) error {
	if e.hasCome() {
		return nil
	}
	beforeWaiting()
	select {
	case <-e.come:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AskFor is Ask for a session's commit. It adds to the shortlist the nodes that a canvass has missed.
func (r *Roll) AskFor(ctx context.Context, q *Inquiry) (Findings, error) {
	a := r.Begin(q)
	found, err := r.Finish(ctx, a, func() {})
	q.Shortlist = a.Shortlist
	return found, err
}

// Begin is the first half of AskFor, and never waits.
func (r *Roll) Begin(q *Inquiry) *Asking {
	a, nodes := &Asking{Inquiry: *q}, q.Shortlist.Nodes
	if q.Shortlist.IsAll() {
		nodes = []event.Server{everyNode}
	}
	if r.ask(a, nodes); q.Shortlist.IsCanvass() {
		//sim:probe commit had the leader canvass
		a.canvass = r.join(*q, byCanvass, false, nil)
		a.calls = append(a.calls, a.canvass)
	}
	return a
}

func (r *Roll) ask(a *Asking, nodes []event.Server) {
	for _, to := range nodes {
		a.calls = append(a.calls, r.join(a.Inquiry, to, false, nil))
	}
}

// endOf returns how far the inquiry waits for one of its calls.
func (a *Asking) endOf(c *call) *end {
	if a.Brief && c != a.canvass {
		return &c.prompt
	}
	return &c.done
}

// Then has a waker called once those calls have ended, which takes about timing.RollCallWait at most. It must not block.
func (a *Asking) Then(waker interface{ Wake() }) {
	a.waker = waker
	a.awaited.Store(1)
	for _, c := range a.calls {
		c.mu.Lock()
		if e := a.endOf(c); !e.hasCome() {
			a.awaited.Add(1)
			e.waiting = append(e.waiting, a)
		}
		c.mu.Unlock()
	}
	a.noteEnd()
}

func (a *Asking) noteEnd() {
	if a.awaited.Add(-1) == 0 {
		a.waker.Wake()
	}
}

// Finish is the second half of AskFor. After Then it waits only for the nodes that a canvass has missed.
func (r *Roll) Finish(ctx context.Context, a *Asking, beforeWaiting func()) (found Findings, _ error) {
	if c := a.canvass; c != nil {
		if err := c.done.await(ctx, beforeWaiting); err != nil {
			return found, err
		}
		for c.canvassed == nil && r.IsLarge() { // the commit needs a leader anyway
			//sim:probe canvass tried again
			c = r.join(a.Inquiry, byCanvass, false, nil)
			a.calls[slices.Index(a.calls, a.canvass)], a.canvass = c, c
			if err := c.done.await(ctx, beforeWaiting); err != nil {
				return found, err
			}
		}
		missed, ok := r.heedCanvass(c.canvassed, &a.Shortlist)
		r.ask(a, missed)
		found.Flagged = !ok
	}
	for _, c := range a.calls {
		if err := a.endOf(c).await(ctx, beforeWaiting); err != nil {
			return found, err
		}
	}
	found.Doubts = r.table.Heard(time.Now(), a.Tags)
	found.Since = max(a.Shortlist.since, r.knowsSince())
	if self := event.ServerOf(r.self); !a.Shortlist.Asks(self, self) {
		found.Servers = append(found.Servers, self) // which has nothing to take back
	}
	for _, c := range a.calls {
		c.mu.Lock()
		found.Missing, found.Silent = found.Missing || len(c.answered) < c.nodes, found.Silent || c.silent > 0
		found.Slow, found.Since = found.Slow || len(c.answered)+c.silent < c.nodes, max(found.Since, c.since)
		c.addTo(&found, a.Inquiry)
		c.mu.Unlock()
	}
	return found, nil
}
