package rollcall

// A request that more than a few marks have yet to pass asks nobody: it waits for a summary in which they have.
// So nodes that run late cost time, and no messages. Only those that lag far behind the rest are then asked, since the
// fault may lie on their way to the leader.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
)

const (
	// stragglerWait is the least time for which a request goes on waiting once most marks have passed. It may wait as long again as those took.
	stragglerWait = 20 * time.Millisecond
	// witnessPatience takes its place for a commit that is rejected unless every node has given its word.
	witnessPatience = 2 * timing.AskTimeout
	// reviewEvery is how often the requests are looked at while no summary comes.
	reviewEvery = 10 * time.Millisecond
)

// waiting has the node's inquiries that wait for marks.
type waiting struct {
	woken chan struct{}
	// until is the latest time that any has been asked at, as the table counts it. It is 0 while there are none.
	until atomic.Int64
	// hasGrown is set from when one is added until a report goes by itself to say so.
	hasGrown atomic.Bool

	mu  sync.Mutex
	all []*Asking
}

func (w *waiting) any() bool { return w.until.Load() != 0 }

func (w *waiting) latest() time.Duration { return time.Duration(w.until.Load()) }

func (w *waiting) wake() {
	if w.any() {
		w.wakeAnyway()
	}
}

func (w *waiting) wakeAnyway() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// A vigil is one inquiry's wait for marks. The lock of waiting guards it, and the inquiry's shortlist and calls meanwhile.
type vigil struct {
	over  chan struct{} // nil unless it has waited
	began time.Time
	// It has waited for the leader of term from since, and most marks had passed at most.
	term        uint64
	since, most time.Time
}

// awaitMarks has an inquiry wait until endVigil.
func (r *Roll) awaitMarks(a *Asking) {
	//sim:probe commit waited for marks
	w := &r.waiting
	a.vigil = vigil{over: make(chan struct{}), began: time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, a)
	w.until.Store(max(1, w.until.Load(), int64(a.Shortlist.need.asked)))
	w.hasGrown.Store(true)
	w.wakeAnyway()
}

// abandon is for an inquiry whose request has ended.
func (w *waiting) abandon(a *Asking) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = slices.DeleteFunc(w.all, func(other *Asking) bool { return other == a })
}

// keepVigils ends those that a summary allows, and sees to it that summaries come.
func (r *Roll) keepVigils() {
	review := time.NewTimer(register.Never)
	defer review.Stop()
	for {
		select {
		case <-r.running.Done():
			return
		case <-r.waiting.woken:
		case <-review.C:
		}
		r.reviewVigils()
		review.Reset(r.reportIfDue())
	}
}

func (r *Roll) reviewVigils() {
	w := &r.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	s, now := r.reporter.usableSummary(), time.Now()
	_, hasLeader := r.directory.Leader()
	w.all = slices.DeleteFunc(w.all, func(a *Asking) bool {
		asked := len(a.Shortlist.Nodes)
		isOver := s != nil && r.endsVigil(a, s, now)
		if r.callEach(a, a.Shortlist.Nodes[asked:]); !isOver && a.needsNoLeader && (!hasLeader || now.Sub(a.vigil.began) > 2*timing.AskTimeout) {
			a.Shortlist, a.calls, a.leftOut, a.isSilent, a.isSlow, isOver = Shortlist{}, nil, nil, false, false, true
			r.callEach(a, []event.Server{everyNode})
		}
		if isOver {
			close(a.vigil.over)
			a.passWaker()
		} else if now.Sub(a.vigil.began) > timing.RollCallWait {
			a.wakeEarly() // so that it notices the end of its time
		}
		return isOver
	})
	if len(w.all) == 0 {
		w.until.Store(0)
	}
}

// endsVigil reports whether an inquiry has waited long enough. It may add nodes to its shortlist.
func (r *Roll) endsVigil(a *Asking, s *summary, now time.Time) bool {
	list, v := &a.Shortlist, &a.vigil
	if v.term != s.Term {
		v.term, v.since, v.most = s.Term, now, time.Time{}
	}
	m := r.measure(list, s)
	if v.most.IsZero() && 2*len(m.late) <= len(m.late)+m.passed {
		v.most = now
	}
	isOverdue := !v.most.IsZero() && now.Sub(v.most) >= max(stragglerWait, v.most.Sub(v.since))
	if list.isPatient {
		isOverdue = now.Sub(v.began) >= witnessPatience
	}
	if len(m.late) > 0 && !isOverdue {
		return false
	}
	list.settle(m)
	return true
}

// reportIfDue sends the leader the node's news, or asks it for marks, unless a submission is about to. It returns when to call it again.
func (r *Roll) reportIfDue() time.Duration {
	own, now := &r.reporter, r.table.Since(time.Now())
	gap := max(register.LeastGap(r.nodes()), 2*r.sequencer.Tick())
	own.making.Lock()
	due := register.Never
	switch {
	case r.waiting.any() && r.waiting.hasGrown.Load():
		due = own.sent + gap
	case r.waiting.any():
		due = own.awaited + timing.BriefRollCall
	}
	if own.hasNews.Load() {
		due = min(due, own.sent+gap)
	} else if own.owed > own.edition.taken {
		due = min(due, own.asked+timing.RetellEvery)
	}
	if r.sequencer.IsTicking() && due != register.Never {
		due = max(due, min(own.rode, now)+timing.TickingFor)
	}
	own.making.Unlock()
	if due == register.Never || !r.hasRegister() {
		return register.Never
	}
	if leader, alive := r.directory.Leader(); due <= now && alive {
		r.reporter.sendReport(leader.Address, leader.Term, true)
	}
	if due > now {
		return min(due-now, reviewEvery)
	}
	return reviewEvery
}
