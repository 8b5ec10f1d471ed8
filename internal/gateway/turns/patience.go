package turns

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"readgate/internal/base/timing"
)

// A client that hangs up on a held request waits less long than its operator has said. Each such failed
// call may end an agent, so the holds of its token are shortened at once, also those that have begun.
// Without tokens nothing says which agents are alike, and only the session's own are shortened.
const (
	// shortenedFor is finite, because an agent that is killed hangs up too.
	shortenedFor = 10 * time.Minute
	// hangUpMargin is how much sooner than the hang-up a shortened hold is answered.
	hangUpMargin = time.Second
)

// A shortening is the most Extra that some requests are allowed, until a time.
type shortening struct {
	extra time.Duration
	until time.Time
}

// An impatient names the requests that one hang-up speaks for. One of its fields is set.
type impatient struct{ token, session string }

func impatientOf(r *Request) impatient {
	return cmp.Or(impatient{token: r.Token}, impatient{session: r.Session})
}

// left ends the hold of a request whose client has hung up or cancelled it.
func (q *Queues) left(now time.Time, r Request) {
	holds := q.commits
	if w := q.waiters[r.Session]; w != nil {
		holds = slices.Concat(holds, w.holds)
	}
	for _, h := range holds {
		if h.Session != r.Session {
			continue
		}
		if q.woken = append(q.woken, h); h.ID == r.ID {
			q.wake(h.wants)
			q.release(h, Answer{Abandoned: true})
			q.noteHangUp(now, h)
		}
	}
	for _, h := range q.woken {
		q.shorten(h)
	}
}

func (q *Queues) noteHangUp(now time.Time, h *hold) {
	if h.Extra == 0 || len(q.shortened) >= maxWaiters {
		return
	}
	extra := min(h.Extra, max(0, now.Sub(h.began)-hangUpMargin-timing.AnswerWithin))
	if q.shortened[impatientOf(&h.Request)] = (shortening{extra, now.Add(shortenedFor)}); h.Token != "" && extra < h.Extra {
		q.wakeAll()
	}
}

func (q *Queues) shorten(h *hold) {
	if s, ok := q.shortened[impatientOf(&h.Request)]; ok {
		h.Extra = min(h.Extra, s.extra)
	}
}

func (q *Queues) forgetHangUps(now time.Time) {
	maps.DeleteFunc(q.shortened, func(_ impatient, s shortening) bool { return !now.Before(s.until) })
}
