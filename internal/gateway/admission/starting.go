package admission

import (
	"container/heap"
	"container/list"
)

const (
	// The trend is a mean of about trendEvents arrivals and starts. Below fallenTrend, ten attempts start for nine that arrive.
	trendEvents, fallenTrend = 1024, -0.05
)

// starting is the part of a line that would begin attempts. Whoever has waited longest goes first, also across refusals.
//
// But a long overload leaves a backlog that only spare capacity can work off, and new work should not wait for that.
// So while some have been refused before, and fewer arrive than start, the latest goes first.
type starting struct {
	byAge     byAge
	newcomers list.List // of *waiter, the latest last; the others are returning
	trend     float64   // +1 if all lately were arrivals, and -1 if all were starts
}

func (s *starting) note(event float64) { s.trend += (event - s.trend) / trendEvents }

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
