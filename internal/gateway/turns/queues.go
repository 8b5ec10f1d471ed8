package turns

import (
	"cmp"
	"slices"
	"time"
)

// Bounds. Past them a session, a claim or a shard is left to race.
const (
	maxWaiters = 1 << 16
	maxHolds   = 1 << 16
	maxClaims  = 16 // of each kind, for one waiter
	maxHot     = 1 << 12
	maxFrugal  = maxHot / 4
	// maxShown is the most waiters of one shard in a snapshot.
	maxShown = 50

	forgetAfter = 2 * maxLease
	// commitGrace keeps a turn from running out while its commit is being decided.
	commitGrace = time.Second
)

// Queues decides who waits and whose turn it is. It changes only through its
// methods, which are told the time, and is not safe for concurrent use.
//
// A turn covers all of a session's claims or none, and a session that has a turn
// is never held. So nobody waits while holding, and there is no deadlock.
type Queues struct {
	waiters   map[string]*waiter
	shards    map[string]*shard
	commits   line // that are held
	held      int  // the holds of all kinds
	shortened map[impatient]shortening
	declared  func(shard string) bool // see declared.go

	places, serials, dispatches uint64

	// What a census visits, and what it has found.
	present    []*waiter // by their places
	absent     []absence // the longest away first, roughly
	live       []*shard
	hot        []string
	nextCensus time.Time

	pressing  []*hold // those that the next review must look at
	newcomers tags    // the waiters of which the gateways are to be told after this review

	// What the next dispatch looks at, and what it sweeps up.
	woken, spare, released []*hold
	filling                []*shard
}

// NewQueues returns queues in which nobody waits.
func NewQueues() *Queues {
	return &Queues{waiters: map[string]*waiter{}, shards: map[string]*shard{}, shortened: map[impatient]shortening{}, declared: func(string) bool { return false }}
}

// Handle takes one step of a session. It calls answer once, when the session may
// go on: now, or at the latest in the first Review after its timeout has run out.
func (q *Queues) Handle(now time.Time, r Request, answer func(Answer)) {
	h := &hold{Request: r, waiter: q.waiters[r.Session], began: now.Add(-r.Waited), answer: answer}
	q.shorten(h)
	if r.Resumed && r.Step != Committing && h.waiter == nil {
		h.waiter = q.restore(now, r)
	}
	var waits bool
	switch r.Step {
	case Reading:
		if waits = q.reading(h.waiter, r.Reads); !waits {
			answer(Answer{}) // a watcher changes nothing
			return
		}
	case Committing:
		waits, h.waiter = q.committing(now, h.waiter), nil
	case Lost:
		if !r.Resumed {
			r.Writes = q.claimable(h.waiter, r.Writes)
			h.waiter = q.lost(now, h.waiter, r)
		}
		waits = h.waiter != nil
	case Won:
		q.won(now, h.waiter, r.Writes)
	case Left:
		q.left(now, r)
	case Failed:
		if w := h.waiter; w != nil && w.phase == holding {
			q.waste(now, w)
		}
	}
	if w := q.waiters[r.Session]; w != nil {
		q.attend(w)
		q.woken = append(q.woken, w.holds...)
	}
	if waits && q.held < maxHolds {
		q.keep(h)
	} else {
		answer(Answer{})
		h.answer = nil
	}
	if q.dispatch(now); h.Extra > 0 && !h.Resumed {
		q.release(h, Answer{Pending: true, Ticket: h.waiter.ticket()})
		q.sweep()
	}
}

// restore puts back a waiter whose request an earlier keeper was holding.
func (q *Queues) restore(now time.Time, r Request) *waiter {
	w := q.lost(now, nil, Request{Session: r.Session, Writes: r.Ticket.Writes, Extra: r.Extra, Ticket: r.Ticket})
	if w != nil {
		q.attend(w) // even if its read turns out to be a watcher's
		for _, s := range w.writes {
			s.think, s.timed = r.Ticket.Pace, paceWeight
			s.frugal, s.frugalTil = true, now.Add(minActive)
		}
		// The ticket is as old as the hold, and about one more has won for each turn since.
		w.countFrom(r.Ticket.Passed + int(r.Waited/max(w.pace(), reviewEvery)))
	}
	return w
}

// reading reports whether a read may have to wait. Only an attempt's first read of
// a claimed shard does: a turn that came later would rest on an unreserved read.
func (q *Queues) reading(w *waiter, reads []string) bool {
	if w == nil || w.phase != rejected || !slices.ContainsFunc(w.claims(), func(s *shard) bool { return slices.Contains(reads, s.name) }) {
		return false
	}
	w.returned, w.away = true, false
	return true
}

// committing reports whether a commit may have to wait.
func (q *Queues) committing(now time.Time, w *waiter) bool {
	if w == nil {
		return true
	}
	if w.phase == holding && !w.answered.IsZero() {
		w.until = now.Add(commitGrace)
	}
	w.committed(now)
	return w.phase != holding
}

// lost puts a session in the queue, or leaves it its place, and returns its waiter.
func (q *Queues) lost(now time.Time, w *waiter, r Request) *waiter {
	timed := w != nil && (w.timed || !w.answered.IsZero())
	if w != nil {
		w.committed(now)
		// A turn is not wasted if it promised nothing about what the commit lost on.
		if unguarded := len(r.Reads) > 0 && len(w.guards) == 0; w.shared || unguarded {
			q.end(now, w)
		} else if w.phase == holding {
			w = q.waste(now, w)
		}
	}
	if w == nil {
		if len(q.waiters) == maxWaiters {
			return nil
		}
		q.places = max(q.places+1, r.Position, r.Ticket.Place)
		w = &waiter{session: r.Session, place: cmp.Or(r.Ticket.Place, q.places), joined: now}
		q.waiters[r.Session] = w
	}
	// A different input may be stale at each loss, so those of earlier losses stay claimed.
	reads := slices.Clone(r.Reads)
	for _, s := range w.reads {
		reads = append(reads, s.name)
	}
	passed, wrote := w.passed(), w.writes
	q.unclaim(w.claims())
	w.writes = q.claim(r.Writes, nil, maxClaims)
	q.giveUp(w, wrote, w.writes)
	w.reads = q.claim(reads, w.writes, maxClaims)
	for _, h := range w.holds {
		h.file(w.writes)
	}
	if w.inputLosses++; len(r.Reads) == 0 {
		w.inputLosses = 0
	}
	w.losses++
	w.countFrom(passed)
	if !timed && r.Thought > 0 {
		w.learn(r.Thought)
	}
	w.timed, w.away, w.patient = false, false, r.Extra > 0
	w.phase, w.seen, w.returned = rejected, now, w.returned || w.losses > 1
	return w
}

func (q *Queues) won(now time.Time, w *waiter, writes []string) {
	if w != nil {
		q.remove(now, w)
	}
	// Whoever else has a turn on those shards, or waits to write one, is stale now.
	for _, name := range writes {
		if s := q.shards[name]; s != nil {
			s.noteCrossing()
			for s.accepts++; len(s.writers) > 0; {
				q.end(now, s.writers[0])
			}
			for _, h := range s.commits {
				q.release(h, Answer{})
			}
		}
	}
}

// end frees what a waiter holds, for those who wait for it.
func (q *Queues) end(now time.Time, w *waiter) {
	if w.phase == holding {
		q.wake(w.writes)
		q.wake(w.guards)
		w.end(now)
	}
}

// waste ends a turn that brought no accept. It returns nil if that cost the waiter its place.
func (q *Queues) waste(now time.Time, w *waiter) *waiter {
	q.end(now, w)
	if w.wasted++; w.wasted < maxWasted {
		return w
	}
	q.remove(now, w)
	return nil
}

func (q *Queues) remove(now time.Time, w *waiter) {
	q.end(now, w)
	q.giveUp(w, w.writes, nil)
	for _, h := range w.holds {
		q.wake(h.wants)
		q.release(h, Answer{})
	}
	q.unclaim(w.claims())
	w.phase, w.gone, w.writes, w.reads = thinking, true, nil, nil
	delete(q.waiters, w.session)
}

// giveUp stops keeping some shards for a waiter, leaving out those in except.
func (q *Queues) giveUp(w *waiter, shards, except []*shard) {
	for _, s := range shards {
		if slices.Contains(except, s) {
			continue
		}
		if s.awaited == w {
			s.awaited = nil
			q.wake(shards)
		}
		if s.nextGuarded == w {
			s.nextGuarded = nil
		}
	}
}

// claim returns the named shards, each once and up to a limit, leaving out those in except.
func (q *Queues) claim(names []string, except []*shard, limit int) (claimed []*shard) {
	for _, name := range names {
		if len(claimed) == limit {
			break
		}
		s := q.shards[name]
		if s == nil {
			s = &shard{name: name}
			q.shards[name] = s
		}
		if !slices.Contains(claimed, s) && !slices.Contains(except, s) {
			s.claims, s.declared = s.claims+1, q.declared(name)
			claimed = append(claimed, s)
		}
	}
	return claimed
}

func (q *Queues) unclaim(shards []*shard) {
	for _, s := range shards {
		if s.claims--; s.claims == 0 {
			q.enliven(s)
		}
	}
}

// Idle reports whether the queues remember nothing.
func (q *Queues) Idle() bool { return len(q.waiters)+len(q.shards)+q.held+len(q.shortened) == 0 }

// Describe returns the queues of the given shards, longest first.
func (q *Queues) Describe(now time.Time, shards []string) []HotShard {
	described := make([]HotShard, 0, len(shards))
	index := map[*shard]int{}
	for _, name := range shards {
		if s := q.shards[name]; s != nil {
			index[s] = len(described)
			described = append(described, HotShard{Shard: name, ThinkMillis: s.think.Milliseconds(), Turns: s.turns, Lapses: s.lapses})
		}
	}
	for _, w := range q.present {
		state := "away"
		switch {
		case w.phase == holding:
			state = "turn"
		case len(w.holds) > 0:
			state = "held"
		case !w.active(now):
			continue
		}
		for _, s := range w.claims() {
			if i, ok := index[s]; ok {
				d := &described[i]
				if d.Waiting++; d.Waiting <= maxShown {
					d.Queue = append(d.Queue, Waiter{w.session, state, w.losses, now.Sub(w.joined).Milliseconds()})
				}
			}
		}
	}
	slices.SortStableFunc(described, func(a, b HotShard) int { return cmp.Compare(b.Waiting, a.Waiting) })
	return described
}
