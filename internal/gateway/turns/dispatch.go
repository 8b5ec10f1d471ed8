package turns

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
)

// dispatch answers every hold that need not or cannot wait any longer. Commits come
// first, so one that was waiting for a turn to end goes before the next begins.
func (q *Queues) dispatch(now time.Time) {
	for _, h := range q.holds {
		if w := h.waiter; w != nil {
			for _, claims := range [][]*shard{w.writes, w.reads} {
				for _, s := range claims {
					s.ahead, s.filling, s.wanted, s.spared = 0, false, false, false
				}
			}
		}
	}
	q.release(func(h *hold) (answer Answer, free bool) {
		late := !now.Before(h.deadline())
		w := h.waiter
		if w == nil {
			answer = q.obstacles(h)
			return answer, late || answer.Clear()
		}
		if w.phase != rejected {
			return answer, true
		}
		if h.Step == Reading {
			if free = h.admit(now) || late; free && w.phase == rejected {
				w.phase = thinking
				for _, s := range w.writes {
					s.noteLate(now)
				}
			}
		} else {
			// A turn is given to a read. So the rejection goes out once the read that
			// follows it can be held for the rest of the wait. That may be much longer
			// than expected, as the oldest do not win every heat.
			free = late || w.expectedWait() < min(h.Timeout+h.Extra, timing.MaxCallHold)/4 && !w.unannounced(now.Sub(h.began))
			w.away = free
		}
		for _, s := range w.writes {
			if s.frugal && free && w.away {
				s.due++
			} else {
				s.ahead++
			}
		}
		if free {
			w.seen, w.answered, answer.Ticket.Place = now, now, w.place
		}
		return answer, free
	})
}

// release answers and drops the holds for which decide, called in order, says so.
func (q *Queues) release(decide func(*hold) (answer Answer, free bool)) {
	kept := q.holds[:0]
	for _, h := range q.holds {
		if answer, free := decide(h); free {
			h.answer(answer)
		} else {
			kept = append(kept, h)
		}
	}
	clear(q.holds[len(kept):])
	q.holds = kept
}

// obstacles returns the turns that stand in a commit's way.
func (q *Queues) obstacles(commit *hold) (a Answer) {
	for _, name := range commit.Writes {
		if s := q.shards[name]; s != nil {
			if a.Guarded = a.Guarded || s.guards > 0; s.reserved() {
				a.Reserved, s.disturbed = append(a.Reserved, name), s.disturbed || commit.Light
				a.Firm = a.Firm || s.writers[0].firm
			}
		}
	}
	return a
}

// admit reports whether a waiter's read may be served, and begins its turn if it
// deserves one.
func (h *hold) admit(now time.Time) bool {
	w := h.waiter
	races := w.races(now, h.Timeout)
	if races && w.joins(h.deadline().Sub(now)) {
		w.busiest().lanes--
		w.begin(now, nil, true)
		return true
	}
	var guards []*shard
	if w.outpaced() && w.starving(now) {
		guards = w.reads
	}
	blocked := slices.ContainsFunc(w.writes, func(s *shard) bool { return s.taken() || s.keptFrom(w) }) ||
		slices.ContainsFunc(guards, func(s *shard) bool { return len(s.writers) > 0 || s.spared && s.guards == 0 })
	if !blocked {
		if w.deserves(now) && (races || !w.recovering(now)) {
			if w.begin(now, guards, races); races {
				s := w.busiest()
				s.filling, s.lanes = true, s.width(h.Timeout)-1
			}
		}
		return true
	}
	// The oldest waiter on all of its shards has those that are free kept for it, or
	// they might never be free together. Keeping them for everybody would idle most.
	wanted := func(s *shard) bool { return s.wanted }
	oldest := !slices.ContainsFunc(w.writes, wanted) && !slices.ContainsFunc(guards, wanted)
	for _, claims := range [][]*shard{w.writes, guards} {
		for _, s := range claims {
			s.wanted, s.spared = true, s.spared || oldest
		}
	}
	return false
}

// keptFrom reports whether the shard is being kept for a waiter older than w.
func (s *shard) keptFrom(w *waiter) bool {
	return s.spared || s.awaited != nil && s.awaited.place < w.place
}

// expectedWait is how long the turns of the older waiters on hold will take.
func (w *waiter) expectedWait() (wait time.Duration) {
	for _, s := range w.writes {
		ahead := s.ahead
		if s.frugal && s.taken() { // or those who are due back may be gone, and the shard idle for them
			ahead += s.due
		}
		if s.queued() {
			wait = max(wait, time.Duration(ahead)*s.pace())
		}
	}
	return wait
}

// unannounced reports whether the waiter's next read would miss the queue, since the gateways
// are yet to hear of its shard. Its rejection, which has been held for some time, then waits for that.
func (w *waiter) unannounced(held time.Duration) bool {
	s := w.busiest()
	return held < 2*reviewEvery && s != nil && !s.announced && (w.patient || s.pace() >= costlyThink)
}
