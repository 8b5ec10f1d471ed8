package admission

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"
)

const (
	// The trend is a mean of about trendEvents arrivals and starts. Below fallenTrend, ten attempts start for nine that arrive.
	trendEvents, fallenTrend = 1024, -0.05
	// maxRecall bounds the time for which the node may stand idle, if it has become quicker while its backlog was away.
	maxRecall = 10 * time.Second
	// startsPerFork is how many other attempts may begin while a fork waits.
	startsPerFork = 16
)

func (l *line) newcomers() int { return len(l.starting.byAge) + len(l.forking.byAge) }

func (l *line) partOf(w *waiter) *starting {
	if w.forks {
		return &l.forking
	}
	return &l.starting
}

// nextNewcomer puts forks last. An agent that waits too long gives up its session, and its launcher forks another, which costs
// far more than an attempt. In one line with those forks every agent would wait too long, and the cluster would do little else.
func (l *line) nextNewcomer() *waiter {
	if l.forksPassedOver >= startsPerFork {
		return cmp.Or(l.forking.next(), l.starting.next())
	}
	return cmp.Or(l.starting.next(), l.forking.next())
}

func (l *line) start(w *waiter, now time.Time) {
	if l.partOf(w).start(now); w.forks || len(l.forking.byAge) == 0 {
		l.forksPassedOver = 0
	} else {
		//sim:probe fork passed over at the gate
		l.forksPassedOver++
	}
}

// starting is the part of a line that would begin attempts. Whoever has waited longest goes first, also across refusals.
//
// But a long overload leaves a backlog that only spare capacity can work off, and new work should not wait for that.
// So while some have been refused before, and fewer arrive than start, the latest goes first.
type starting struct {
	byAge     byAge
	newcomers list.List // of *waiter, the latest last; the others are returning
	trend     float64   // +1 if all lately were arrivals, and -1 if all were starts
	starts    flow      // each of which costs 1
	recalled  recalls
}

func (s *starting) note(event float64) { s.trend += (event - s.trend) / trendEvents }

func (s *starting) start(now time.Time) {
	s.note(-1)
	s.starts.serve(1, now)
}

// recalls has when the last request that was refused is due back.
type recalls struct{ last time.Time }

// next returns when another should come back. The times are as far apart as such requests are served,
// so the backlog alone can keep the node busy, and refusing it costs the same however large it is.
func (r *recalls) next(gap time.Duration) time.Duration {
	wait := min(max(time.Until(r.last), time.Second)+gap, maxRecall)
	r.last = time.Now().Add(wait)
	return wait
}

func (s *starting) add(w *waiter) {
	if heap.Push(&s.byAge, w); w.standing == newcomer {
		w.arrival = s.newcomers.PushBack(w)
		s.note(+1)
	}
}

func (s *starting) remove(w *waiter) {
	if heap.Remove(&s.byAge, w.index); w.standing == newcomer {
		s.newcomers.Remove(w.arrival)
	}
}

// next returns nil if none waits.
func (s *starting) next() *waiter {
	switch newcomers := s.newcomers.Len(); {
	case len(s.byAge) == 0:
		return nil
	case newcomers > 0 && newcomers < len(s.byAge) && s.trend < fallenTrend:
		return s.newcomers.Back().Value.(*waiter)
	}
	return s.byAge[0]
}
