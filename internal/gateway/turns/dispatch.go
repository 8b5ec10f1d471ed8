package turns

import (
	"slices"
	"time"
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
		late := !now.Before(h.deadline)
		w := h.waiter
		if w == nil {
			answer = q.obstacles(h.Writes)
			return answer, late || answer.Clear()
		}
		if w.phase != rejected {
			return answer, true
		}
		if h.Step == Reading {
			if free = h.admit(now) || late; free && w.phase == rejected {
				w.phase = thinking
			}
		} else {
			// A turn is given to a read. So the rejection goes out once the read that
			// follows it can be held for the rest of the wait. That may be much longer
			// than expected, as the oldest do not win every heat.
			free = late || w.expectedWait() < h.Timeout/4
		}
		for _, s := range w.writes {
			s.ahead++
		}
		if free {
			w.seen, w.answered = now, now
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
func (q *Queues) obstacles(writes []string) (a Answer) {
	for _, name := range writes {
		if s := q.shards[name]; s != nil {
			if a.Guarded = a.Guarded || s.guards > 0; s.reserved() {
				a.Reserved = append(a.Reserved, name)
			}
		}
	}
	return a
}

// admit reports whether a waiter's read may be served, and begins its turn if it
// deserves one.
func (h *hold) admit(now time.Time) bool {
	w := h.waiter
	races := w.races(h.Timeout)
	if races && w.writes[0].joins(h.deadline.Sub(now)) {
		w.writes[0].lanes--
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
		if w.deserves(now) {
			if w.begin(now, guards, races); races {
				s := w.writes[0]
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
		if s.crowded {
			wait = max(wait, time.Duration(s.ahead)*s.pace())
		}
	}
	return wait
}
