package turns

import (
	"cmp"
	"slices"
	"time"

	"readgate"
)

const (
	// retellAfter is how often the gateways are told again of a waiter, in case one has restarted or missed that.
	retellAfter = 10 * time.Second
	// A census takes about a twentieth of censusGap for each waiter that is present. So from 5,000 on, not every review has one.
	censusGap = 10 * time.Microsecond
)

// An absence is a waiter that was last seen at some time, unless it has been back since.
type absence struct {
	*waiter
	since time.Time
}

// Review does what is due by the clock alone, and returns the hot shards in order:
// those whose reads and commits the queues need to hear of. Call it often, for as long as the queues are not Idle.
func (q *Queues) Review(now time.Time) (hot []string) {
	q.newcomers = nil
	q.woken, q.pressing = q.pressing, q.woken
	for _, h := range q.woken {
		if h.pressing = false; h.waiter != nil {
			q.tell(now, h.waiter)
		}
	}
	if !now.Before(q.nextCensus) {
		q.hot = q.census(now)
		q.nextCensus = now.Add(time.Duration(len(q.present)) * censusGap)
		q.wakeAll()
	}
	q.dispatch(now)
	return q.hot
}

// census counts each shard's queue, and returns the hot shards. It visits no session that has been away for long, and no shard of such a one.
func (q *Queues) census(now time.Time) (hot []string) {
	for _, s := range q.live {
		s.announced, s.patient, s.counted = s.hot, false, false
		s.queue, s.crowd, s.due, s.hot, s.awaited, s.nextGuarded = 0, 0, 0, false, nil, nil
	}
	q.forgetHangUps(now)
	q.present = slices.DeleteFunc(q.present, func(w *waiter) bool {
		w.listed = q.count(now, w)
		return !w.listed
	})
	q.forgetAbsent(now)
	q.reviewFrugal(now)
	var hottest []*shard
	q.live = slices.DeleteFunc(q.live, func(s *shard) bool {
		s.crowded = s.crowd >= crowdOn || s.crowded && s.crowd >= crowdOff
		if s.awaited != nil && (!s.queued() || !s.awaited.overdue() || s.awaited.recovering(now)) {
			s.awaited = nil
		}
		if s.hot = s.hot || s.queued() || s.taken(); s.hot {
			hottest = append(hottest, s)
		}
		if s.live = s.hot || s.announced || s.counted || s.claims == 0 && s.resting(now); !s.live && s.claims == 0 {
			delete(q.shards, s.name)
		}
		return !s.live
	})
	inputs := q.reviewWaiters(now)
	if len(hottest) > maxHot {
		slices.SortFunc(hottest, func(a, b *shard) int { return cmp.Or(b.queue-a.queue, cmp.Compare(a.name, b.name)) })
	}
	for _, s := range hottest {
		hot = append(hot, s.name)
	}
	hot = append(hot, inputs...)
	hot = hot[:min(len(hot), maxHot)]
	slices.Sort(hot)
	return hot
}

// attend has each census visit a waiter, for as long as it is present.
func (q *Queues) attend(w *waiter) {
	if !w.listed {
		i, _ := slices.BinarySearchFunc(q.present, w.place, func(w *waiter, place uint64) int { return cmp.Compare(w.place, place) })
		q.present, w.listed = slices.Insert(q.present, i, w), true
	}
}

// enliven has the next census visit a shard.
func (q *Queues) enliven(s *shard) {
	if !s.live {
		q.live, s.live = append(q.live, s), true
	}
}

// count adds a waiter to what a census learns of its shards, and reports whether it is still present.
func (q *Queues) count(now time.Time, w *waiter) bool {
	if len(w.holds) > 0 {
		w.seen = now
	}
	if w.phase == holding && !now.Before(w.until) {
		for _, s := range slices.Concat(w.writes, w.guards) {
			s.lapses++
		}
		return q.waste(now, w) != nil
	}
	if w.gone {
		return false
	}
	if !w.present(now) {
		q.absent = append(q.absent, absence{w, w.seen})
		return false
	}
	for _, claims := range [...][]*shard{w.writes, w.reads} {
		for _, s := range claims {
			s.counted = true
			q.enliven(s)
		}
	}
	w.count(now)
	return true
}

// forgetAbsent keeps sessions that gave up, or won unnoticed, from filling the queues.
func (q *Queues) forgetAbsent(now time.Time) {
	memory := max(minActive, forgetAfter*time.Duration(maxWaiters-len(q.waiters))/maxWaiters)
	for ; len(q.absent) > 0; q.absent[0], q.absent = (absence{}), q.absent[1:] {
		if a := q.absent[0]; !a.gone && !a.listed && a.seen.Equal(a.since) {
			if now.Sub(a.since) <= memory {
				return
			}
			q.remove(now, a.waiter)
		}
	}
}

// reviewFrugal decides which shards are frugal: there, saving attempts matters more than quick accepts.
// Every node is told of those, so only maxFrugal of them may have fewer than crowdOn waiters.
func (q *Queues) reviewFrugal(now time.Time) {
	room := maxFrugal
	for _, s := range q.live {
		if s.frugal = now.Before(s.frugalTil); s.frugal {
			room--
		}
	}
	for _, s := range q.live {
		if s.costly() && (s.frugal || room > 0 || s.queue >= crowdOn) {
			if !s.frugal {
				room--
			}
			s.frugal, s.frugalTil = true, now.Add(min(max(frugalTurns*s.pace(), minActive), forgetAfter))
		}
	}
}

// reviewWaiters finds the newcomers. It returns, in order, the inputs on which their writers
// have just lost, leaving out those that are hot themselves. A writer must be held at whichever of its
// shards it reads first, because an input that it read before a hold would go stale during it.
func (q *Queues) reviewWaiters(now time.Time) (inputs []string) {
	for _, w := range q.present {
		q.tell(now, w)
		for _, s := range w.reads {
			if w.inputLosses > 0 && !s.hot && anyHot(w.writes) {
				inputs = append(inputs, s.name)
			}
		}
	}
	slices.Sort(inputs)
	return slices.Compact(inputs)
}

func anyHot(shards []*shard) bool {
	return slices.ContainsFunc(shards, func(s *shard) bool { return s.hot })
}

// tell makes a waiter a newcomer, if the gateways need to hear of it.
func (q *Queues) tell(now time.Time, w *waiter) {
	if now.Sub(w.told) > retellAfter && (anyHot(w.writes) || anyHot(w.reads)) {
		w.told, q.newcomers = now, append(q.newcomers, tagOf(readgate.SessionID(w.session)))
	}
}

// count adds a waiter that is present to what a census learns of its shards.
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
