package turns

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
)

// dispatch answers those of the woken holds that need not or cannot wait any longer. Commits come
// first, so one that was waiting for a turn to end goes before the next begins.
func (q *Queues) dispatch(now time.Time) {
	for len(q.woken) > 0 {
		woken := q.woken
		q.woken = q.spare[:0]
		slices.SortFunc(woken, (*hold).compare)
		for _, h := range slices.Compact(woken) {
			if h.answer != nil {
				q.consider(now, h)
			}
			if h.answer != nil && !h.pressing && (h.deadline().Before(q.nextCensus) || h.awaitsNews(now)) {
				q.pressing, h.pressing = append(q.pressing, h), true
			}
		}
		clear(woken)
		q.spare = woken
	}
	q.sweep()
	q.dispatches++
	for _, s := range q.filling {
		s.filling = false
	}
	q.filling = q.filling[:0]
}

// consider answers a hold, if its time has come.
func (q *Queues) consider(now time.Time, h *hold) {
	w, late := h.waiter, !now.Before(h.deadline())
	switch {
	case w == nil:
		if answer := h.obstacles(); late || answer.Clear() {
			q.release(h, answer)
		}
		return
	case w.phase != rejected:
		q.release(h, Answer{})
		return
	case h.Step == Reading:
		if !q.admit(now, h) && !late {
			return
		}
		if q.woken = append(q.woken, w.holds...); w.phase == rejected {
			w.phase = thinking
			for _, s := range w.writes {
				s.noteLate(now)
			}
		}
	default:
		// A turn is given to a read. So the rejection goes out once the read that
		// follows it can be held for the rest of the wait. That may be much longer
		// than expected, as the oldest do not win every heat.
		if w.away = late || h.expectedWait() < min(h.Timeout+h.Extra, timing.MaxCallHold)/4 && !h.awaitsNews(now); !w.away {
			return
		}
	}
	if w.away {
		for _, s := range w.writes {
			if s.frugal { // there it counts as due, and no longer as ahead
				s.due++
				s.held.remove(h)
			}
		}
	}
	if len(h.wants) > 1 {
		q.wake(h.wants) // they may have been kept for it
	}
	w.seen, w.answered = now, now
	q.release(h, Answer{Ticket: Ticket{Place: w.place}})
}

// obstacles returns the turns that stand in a commit's way.
func (h *hold) obstacles() (a Answer) {
	for _, s := range h.writes {
		if a.Guarded = a.Guarded || s.guards > 0; s.reserved() {
			a.Reserved, s.disturbed = append(a.Reserved, s.name), s.disturbed || h.Light || s.declared
			a.Firm = a.Firm || s.writers[0].firm
		}
	}
	return a
}

// admit reports whether a waiter's read may be served, and begins its turn if it
// deserves one.
func (q *Queues) admit(now time.Time, h *hold) bool {
	w := h.waiter
	if w.joins(now, h) {
		w.busiest().lanes--
		w.begin(now, nil, true)
		return true
	}
	wants := w.writes
	if w.outpaced() && w.starving(now) {
		wants = w.claims()
	}
	guards := wants[len(w.writes):]
	if slices.ContainsFunc(w.writes, func(s *shard) bool { return s.taken() || s.keptFrom(h) || s.leftToMerges(now) }) ||
		slices.ContainsFunc(guards, func(s *shard) bool { return len(s.writers) > 0 || s.guards == 0 && s.sparedFrom(h) }) {
		h.want(wants)
		return false
	}
	if races := w.races(now, h.Timeout); w.deserves(now) && (races || !w.recovering(now)) {
		if w.begin(now, guards, races); races {
			s := w.busiest()
			s.filling, s.lanes, q.filling = true, s.width(h.Timeout)-1, append(q.filling, s)
			q.wake(w.writes)
		}
	}
	return true
}

// keptFrom reports whether the shard is being kept for a waiter older than the hold's.
func (s *shard) keptFrom(h *hold) bool {
	return s.sparedFrom(h) || s.awaited != nil && s.awaited.place < h.place
}

// expectedWait is how long the turns of the older waiters on hold will take.
func (h *hold) expectedWait() (wait time.Duration) {
	for _, s := range h.writes {
		ahead := s.held.ahead(h)
		if s.frugal && s.taken() { // or those who are due back may be gone, and the shard idle for them
			ahead += s.due
		}
		if s.queued() {
			wait = max(wait, time.Duration(ahead)*s.pace())
		}
	}
	return wait
}

// awaitsNews reports whether a rejection waits for the gateways to hear of its session and its shard.
// The session's next read would otherwise miss the queue.
func (h *hold) awaitsNews(now time.Time) bool {
	if h.Step != Lost || now.Sub(h.began) >= 2*reviewEvery {
		return false
	}
	w, s := h.waiter, h.waiter.busiest()
	return s != nil && (!s.announced || w.told.IsZero() || w.told.Equal(now)) && (w.patient || s.pace() >= costlyThink)
}
