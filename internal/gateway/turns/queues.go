package turns

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Bounds. Past them a session, a claim or a shard is left to race.
const (
	maxWaiters = 1 << 14
	maxHolds   = 1 << 14
	maxClaims  = 16 // of each kind, for one waiter
	maxHot     = 1 << 10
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
	holds     []*hold // commits first, and then by their waiters' places
	places    uint64
	shortened map[impatient]shortening
}

// A hold is a request that has not been answered.
type hold struct {
	Request
	waiter *waiter // nil for a commit
	began  time.Time
	answer func(Answer)
}

func (h *hold) deadline() time.Time { return h.began.Add(h.Timeout + h.Extra) }

func (h *hold) place() uint64 {
	if h.waiter == nil {
		return 0
	}
	return h.waiter.place
}

// NewQueues returns queues in which nobody waits.
func NewQueues() *Queues {
	return &Queues{waiters: map[string]*waiter{}, shards: map[string]*shard{}, shortened: map[impatient]shortening{}}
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
			answer(Answer{}) // a watcher changes nothing, so it costs no pass over the holds
			return
		}
	case Committing:
		waits, h.waiter = q.committing(now, h.waiter), nil
	case Lost:
		if !r.Resumed {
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
	if waits && len(q.holds) < maxHolds {
		i, _ := slices.BinarySearchFunc(q.holds, h.place()+1, func(h *hold, place uint64) int { return cmp.Compare(h.place(), place) })
		q.holds = slices.Insert(q.holds, i, h)
	} else {
		answer(Answer{})
	}
	q.dispatch(now)
	if h.Extra > 0 && !h.Resumed {
		pending := Answer{Pending: true, Ticket: h.waiter.ticket()}
		q.release(func(other *hold) (Answer, bool) { return pending, other == h })
	}
}

// restore puts back a waiter whose request an earlier keeper was holding.
func (q *Queues) restore(now time.Time, r Request) *waiter {
	w := q.lost(now, nil, Request{Session: r.Session, Writes: r.Ticket.Writes, Extra: r.Extra, Ticket: r.Ticket})
	if w != nil {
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
			w.end(now)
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
	passed := w.passed()
	q.unclaim(w)
	w.writes = q.claim(r.Writes, nil)
	w.reads = q.claim(reads, w.writes)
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
				s.writers[0].end(now)
			}
		}
	}
	q.release(func(h *hold) (Answer, bool) {
		return Answer{}, h.Step == Committing && slices.ContainsFunc(h.Writes, func(name string) bool { return slices.Contains(writes, name) })
	})
}

// waste ends a turn that brought no accept. It returns nil if that cost the waiter its place.
func (q *Queues) waste(now time.Time, w *waiter) *waiter {
	w.end(now)
	if w.wasted++; w.wasted < maxWasted {
		return w
	}
	q.remove(now, w)
	return nil
}

func (q *Queues) remove(now time.Time, w *waiter) {
	w.end(now)
	for _, s := range w.writes {
		if s.awaited == w {
			s.awaited = nil
		}
		if s.nextGuarded == w {
			s.nextGuarded = nil
		}
	}
	w.phase = thinking // so that whatever it has on hold goes free
	q.unclaim(w)
	delete(q.waiters, w.session)
}

// claim returns the named shards, each once, leaving out those in except.
func (q *Queues) claim(names []string, except []*shard) (claimed []*shard) {
	for _, name := range names {
		if len(claimed) == maxClaims {
			break
		}
		s := q.shards[name]
		if s == nil {
			s = &shard{name: name}
			q.shards[name] = s
		}
		if !slices.Contains(claimed, s) && !slices.Contains(except, s) {
			s.claims++
			claimed = append(claimed, s)
		}
	}
	return claimed
}

func (q *Queues) unclaim(w *waiter) {
	for _, s := range w.claims() {
		s.claims--
	}
	w.writes, w.reads = nil, nil
}

// Review does what is due by the clock alone, and returns the hot shards in order:
// those whose reads and commits the queues need to hear of. Call it often, for as
// long as the queues are not Idle.
func (q *Queues) Review(now time.Time) (hot []string) {
	for _, h := range q.holds {
		if h.waiter != nil {
			h.waiter.seen = now
		}
	}
	for _, s := range q.shards {
		s.announced, s.patient = s.hot, false
		s.queue, s.crowd, s.due, s.hot, s.awaited, s.nextGuarded = 0, 0, 0, false, nil, nil
	}
	q.forgetHangUps(now)
	// Sessions that gave up, or won unnoticed, must not fill the queues.
	memory := forgetAfter * time.Duration(maxWaiters-len(q.waiters)) / maxWaiters
	for _, w := range q.waiters {
		switch {
		case w.phase == holding && !now.Before(w.until):
			for _, s := range slices.Concat(w.writes, w.guards) {
				s.lapses++
			}
			q.waste(now, w)
		case w.present(now):
			w.count(now)
		case now.Sub(w.seen) > max(memory, minActive):
			q.remove(now, w)
		}
	}
	q.reviewFrugal(now)
	for name, s := range q.shards {
		s.crowded = s.crowd >= crowdOn || s.crowded && s.crowd >= crowdOff
		if s.awaited != nil && (!s.queued() || !s.awaited.overdue() || s.awaited.recovering(now)) {
			s.awaited = nil
		}
		if s.hot = s.hot || s.queued() || s.taken(); s.hot {
			hot = append(hot, name)
		} else if s.claims == 0 && !now.Before(s.restsTil) && !now.Before(s.recoversTil) && !now.Before(s.yieldsTil) {
			delete(q.shards, name)
		}
	}
	q.dispatch(now)
	slices.SortFunc(hot, func(a, b string) int { return cmp.Or(q.shards[b].queue-q.shards[a].queue, cmp.Compare(a, b)) })
	hot = append(hot, q.hotInputs(now)...)
	hot = hot[:min(len(hot), maxHot)]
	slices.Sort(hot)
	return hot
}

// reviewFrugal decides which shards are frugal: there, saving attempts matters more than quick accepts.
// Every node is told of those, so only maxFrugal of them may have fewer than crowdOn waiters.
func (q *Queues) reviewFrugal(now time.Time) {
	room := maxFrugal
	for _, s := range q.shards {
		if s.frugal = now.Before(s.frugalTil); s.frugal {
			room--
		}
	}
	for _, s := range q.shards {
		if s.costly() && (s.frugal || room > 0 || s.queue >= crowdOn) {
			if !s.frugal {
				room--
			}
			s.frugal, s.frugalTil = true, now.Add(min(max(frugalTurns*s.pace(), minActive), forgetAfter))
		}
	}
}

// hotInputs returns, in order, the inputs on which writers of hot shards have just lost, leaving
// out those that are hot themselves. A writer must be held at whichever of its shards it reads
// first, because an input that it read before a hold would go stale during it.
func (q *Queues) hotInputs(now time.Time) (inputs []string) {
	for _, w := range q.waiters {
		if w.inputLosses == 0 || !w.present(now) || !slices.ContainsFunc(w.writes, func(s *shard) bool { return s.hot }) {
			continue
		}
		for _, s := range w.reads {
			if !s.hot {
				inputs = append(inputs, s.name)
			}
		}
	}
	slices.Sort(inputs)
	return slices.Compact(inputs)
}

// count adds a waiter that is present to what a review learns of its shards.
func (w *waiter) count(now time.Time) {
	for _, s := range w.writes {
		s.queue++
		s.patient = s.patient || w.patient
		if w.phase == rejected && w.away {
			s.due++
		}
	}
	if !w.returned {
		return
	}
	for _, s := range w.writes {
		s.crowd++
	}
	if w.awaitable(now) {
		if s := w.writes[0]; s.awaited == nil || w.place < s.awaited.place {
			s.awaited = w
		}
	}
	if w.needsGuard() {
		for _, s := range w.writes {
			if s.nextGuarded == nil || w.place < s.nextGuarded.place {
				s.nextGuarded = w
			}
		}
	}
	if w.starving(now) {
		for _, s := range w.claims() {
			s.hot = true
		}
	}
}

// Idle reports whether the queues remember nothing.
func (q *Queues) Idle() bool { return len(q.waiters)+len(q.shards)+len(q.holds)+len(q.shortened) == 0 }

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
	states := map[*waiter]string{}
	for _, h := range q.holds {
		states[h.waiter] = "held"
	}
	for _, w := range slices.SortedFunc(maps.Values(q.waiters), func(a, b *waiter) int { return cmp.Compare(a.place, b.place) }) {
		state := cmp.Or(states[w], "away")
		if w.phase == holding {
			state = "turn"
		} else if state == "away" && !w.active(now) {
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
