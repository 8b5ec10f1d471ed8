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
	roll  *Roll
	calls []*call
	vigil vigil
	// leftOut are the nodes of its shortlist that it has not called; see paceWhileBusy. The flags are as in Findings.
	leftOut          []event.Server
	isSilent, isSlow bool

	awaited atomic.Int32
	waker   interface{ Wake() }
	// isParked is set while the waker waits for the vigil. The lock of waiting guards it.
	isParked bool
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

// AskFor returns what the nodes of a request's shortlist knew when it was called, except this node's own copies. It leaves out one
// that takes over timing.RollCallWait, and fails only if ctx ends. It adds to the shortlist the other nodes that it has come to ask.
func (r *Roll) AskFor(ctx context.Context, q *Inquiry) (Findings, error) {
	a := r.Begin(q)
	found, err := r.Finish(ctx, a, func() {})
	q.Shortlist = a.Shortlist
	return found, err
}

// Begin is the first half of AskFor, and never waits.
func (r *Roll) Begin(q *Inquiry) *Asking {
	a := &Asking{Inquiry: *q, roll: r}
	if a.Shortlist.Nodes = slices.Clone(a.Shortlist.Nodes); q.Shortlist.IsAll() {
		r.callEach(a, []event.Server{everyNode})
	} else {
		r.goOn(a, 0)
	}
	return a
}

// BeginAll is Begin for some inquiries without shortlists. They share one call, which cannot start in between.
func (r *Roll) BeginAll(inquiries []Inquiry) []*Asking {
	all := make([]*Asking, len(inquiries))
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, q := range inquiries {
		all[i] = &Asking{Inquiry: q, roll: r, calls: []*call{r.joinLocked(q, everyNode, usual, nil)}}
	}
	return all
}

// goOn asks the nodes of an inquiry's shortlist, but for the first few, and has it wait for marks if it must.
func (r *Roll) goOn(a *Asking, asked int) {
	if r.callEach(a, a.Shortlist.Nodes[asked:]); a.Shortlist.waits {
		r.awaitMarks(a)
	}
}

func (r *Roll) callEach(a *Asking, nodes []event.Server) {
	for _, to := range nodes {
		if p := r.paceWhileBusy(to); p >= absent || p == slow && a.Brief {
			//sim:probe late node left out until its next call
			a.leftOut, a.isSilent = append(a.leftOut, to), a.isSilent || p == silent
			a.isSlow = a.isSlow || p != silent
		} else {
			a.calls = append(a.calls, r.join(a.Inquiry, to, usual, nil))
		}
	}
}

// endOf returns how far the inquiry waits for one of its calls.
func (a *Asking) endOf(c *call) *end {
	if a.Brief {
		return &c.prompt
	}
	return &c.done
}

// Then has a waker called once those calls have ended, which takes about twice timing.RollCallWait at most. It must not block.
func (a *Asking) Then(waker interface{ Wake() }) {
	if a.waker = waker; a.vigil.over == nil {
		a.awaitCalls()
		return
	}
	w := &a.roll.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.isParked = true; !a.Shortlist.waits {
		a.passWaker()
	}
}

// passWaker comes at the end of the vigil. Like wakeEarly it requires the lock of waiting.
func (a *Asking) passWaker() {
	if a.isParked {
		a.isParked = false
		a.awaitCalls()
	}
}

func (a *Asking) wakeEarly() {
	if a.isParked {
		a.isParked = false
		a.waker.Wake()
	}
}

func (a *Asking) awaitCalls() {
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

// Finish is the second half of AskFor. After Then it mostly does not wait.
func (r *Roll) Finish(ctx context.Context, a *Asking, beforeWaiting func()) (Findings, error) {
	found, err := r.hearShortlist(ctx, a, beforeWaiting)
	if a.Shortlist.unheard = nil; err != nil || !found.Missing || !r.hasRegister() {
		return found, err
	}
	err = r.hearMembers(ctx, &a.Inquiry, &found, beforeWaiting)
	return found, err
}

func (r *Roll) hearShortlist(ctx context.Context, a *Asking, beforeWaiting func()) (Findings, error) {
	for {
		if err := r.await(ctx, a, beforeWaiting); err != nil {
			return Findings{}, err
		}
		found, list := r.collect(a), &a.Shortlist
		if list.IsAll() {
			return found, nil
		}
		if r.outwait(a, &found) {
			continue
		}
		asked := len(list.Nodes)
		for _, d := range found.Doubts {
			if server := serverOfWitness(d.Witness); !d.Dated && !d.Logged && r.isPeer(server) {
				list.add(server) // which may know better
				list.named = len(list.Nodes)
			}
		}
		if found.Missing && r.mayBeCutOff(a, &found) && r.needHearsay(list) {
			r.meet(list, r.reporter.usableSummary())
		}
		if len(list.Nodes) == asked && !list.waits {
			return found, nil
		}
		r.goOn(a, asked)
	}
}

// outwait has a commit that needs witnesses wait for the marks of the nodes that have not answered, if those are only late.
// A rejection would cost its agent more, and would add to the load that has made them so. It reports whether the commit waits.
func (r *Roll) outwait(a *Asking, found *Findings) bool {
	list, s := &a.Shortlist, r.reporter.usableSummary()
	if !found.Missing || found.Silent || a.Brief || !list.need.witnesses || list.isPatient || s == nil {
		return false
	}
	isMissing := func(server event.Server) bool { return !slices.Contains(found.Servers, server) }
	isOut := func(server event.Server) bool {
		own := s.standingOf(server)
		return isMissing(server) && (own == nil || own.Out)
	}
	if slices.ContainsFunc(list.Nodes[:list.named], isMissing) || slices.ContainsFunc(list.Nodes, isOut) {
		return false
	}
	//sim:probe commit waited for a late witness
	a.calls = slices.DeleteFunc(a.calls, func(c *call) bool { return isMissing(c.to) })
	a.leftOut, a.isSlow = nil, false
	list.Nodes, list.isPatient, list.waits = slices.DeleteFunc(list.Nodes, isMissing), true, true
	r.awaitMarks(a)
	return true
}

// mayBeCutOff reports whether a node that has not answered an inquiry may not be heard by the leader either.
// One that this node knew to be late, and that still reports, has its doubts flagged there.
func (r *Roll) mayBeCutOff(a *Asking, found *Findings) bool {
	s := r.reporter.usableSummary()
	return s == nil || slices.ContainsFunc(a.Shortlist.Nodes, func(server event.Server) bool {
		own := s.standingOf(server)
		return !slices.Contains(found.Servers, server) && (own == nil || own.Out || !slices.Contains(a.Shortlist.knownLate, server))
	})
}

func (r *Roll) await(ctx context.Context, a *Asking, beforeWaiting func()) error {
	if a.vigil.over != nil {
		if err := (&end{come: a.vigil.over}).await(ctx, beforeWaiting); err != nil {
			r.waiting.abandon(a)
			return err
		}
	}
	for _, c := range a.calls {
		if err := a.endOf(c).await(ctx, beforeWaiting); err != nil {
			return err
		}
	}
	return nil
}

// collect returns what an inquiry's calls have found, and what this node has heard.
func (r *Roll) collect(a *Asking) (found Findings) {
	found.Doubts = r.table.Heard(time.Now(), a.Tags)
	found.Since = max(a.Shortlist.since, r.knowsSince())
	if self := event.ServerOf(r.self); !a.Shortlist.Asks(self) {
		found.Servers = append(found.Servers, self) // which has nothing to take back
	}
	found.Missing, found.Silent, found.Slow = a.leftOut != nil, a.isSilent, a.isSlow
	answered := []uint64{r.witness}
	for _, c := range a.calls {
		c.mu.Lock()
		found.Missing, found.Silent = found.Missing || len(c.answered) < c.nodes, found.Silent || c.silent > 0
		found.Slow, found.Since = found.Slow || len(c.answered)+c.silent < c.nodes, max(found.Since, c.since)
		c.addTo(&found, a.Inquiry)
		if c.to != everyNode {
			answered = append(answered, c.answered...)
		}
		c.mu.Unlock()
	}
	found.dropHearsayOf(answered)
	return found
}
