package check

import (
	"net/http"
	"slices"
	"time"

	"readgate/internal/verify/history"
)

// A server that cannot tell when a commit arrived judges it by the whole span in which it may
// have. So a rejection may rest on any read that counted in that span, and on no other.

// These are from docs/design/delivery.md.
const (
	// readsKeptFor is how long ended reads are known.
	readsKeptFor = time.Second
	// The last fewReplaced of an active session are known for replacedKeptFor, unless they were retired.
	fewReplaced     = 256
	replacedKeptFor = 5 * time.Second
	// emptyKeptFor is how long a session that has no reads left is known.
	emptyKeptFor = 30 * time.Second
	// shortestOutage is less than a cluster takes to restart.
	shortestOutage = 100 * time.Millisecond
)

// earliestOf returns where the span of doubt of one attempt begins, and whether its op says so.
func (c *checker) earliestOf(s *session, id opID) (nanos int64, bounded bool) {
	start := c.spanOf(s, id).start
	if c.without&spanOfDoubt != 0 {
		return start, true
	}
	if notBefore := c.detail(id).notBeforeNanos; notBefore != 0 && !c.Strict {
		return start - max(0, c.row(id).start-notBefore), true
	}
	return start - int64(c.Doubt), false
}

// dateByFirstCopies gives each attempt of a key the spans of the copies that a node may have kept: those with
// no answer, a 5xx, a 429 or a 408, and those still in flight. Any of them may have been judged, or have dated the one that was.
func (c *checker) dateByFirstCopies(attempts []*commit) {
	if len(attempts) == 1 {
		return
	}
	for _, a := range attempts {
		for _, other := range attempts {
			status := c.row(other.op).status
			kept := other.verdict == unknown || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
			inFlight := other.start <= a.end && a.start <= other.end && other.sameRequest(a)
			if kept && other.start <= a.end || inFlight {
				a.earliest, a.shownEarliest = min(a.earliest, other.earliest), min(a.shownEarliest, other.shownEarliest)
				a.bounded = a.bounded && (other.bounded || !kept && other.start > a.start)
				a.firstSent = min(a.firstSent, other.firstSent)
				a.vague = a.vague || other.markedVague || other != a && other.start <= a.arrivedBy()
			}
		}
	}
}

// doubt returns the span in which a server may have taken the commit to arrive, and judged it.
func (cm *commit) doubt() span { return span{min(cm.earliest, cm.start), cm.end} }

// retried reports whether an earlier copy may have dated the commit. Its span then lasts until it is judged.
func (cm *commit) retried() bool { return cm.firstSent < cm.start }

// mayBeDisowned reports whether a read may have lost its right to write by an accept in scope commit,
// because that commit or this one was retried or had a vague span. A read that may have been retired permits nothing.
func (m *memory) mayBeDisowned(r *read, cm *commit) bool {
	return m.excuses(disowned, m.retiring.has(span{r.start, cm.end}, func(d *commit) bool {
		return d != cm && (d.retried() || d.vague && d.start <= r.end || (cm.retried() || cm.vague) && d.end >= cm.firstSent)
	}))
}

// straddlesReset reports whether a commit may have been taken for that of an earlier memory (rule 7).
func (m *memory) straddlesReset(cm *commit) bool {
	return m.excuses(acrossReset, m.resets.has(cm.doubt(), anything))
}

// mayBeUnproved reports whether a verdict can be that of a server which no longer knew all the reads
// at the commit's arrival, and knew of no stale one. It then names every target as unread.
func (m *memory) mayBeUnproved(cm *commit) bool {
	return m.excuses(unproved, cm.verdict == unreadTarget && len(cm.shards) == len(cm.writes) && m.mayBePartial(cm))
}

// mayBeForgotten reports whether a rejection need not name a read of a subject, because
// that may have ended while the commit was in flight, and then been forgotten.
func (m *memory) mayBeForgotten(sub *subject, cm *commit) bool {
	if cm.verdict != staleRead && !m.mayBeUnproved(cm) {
		return false
	}
	inFlight := span{cm.firstSent, cm.end} // a retry may have arrived with its first copy
	// A fetch that is marked as no help to this commit may still have replaced the read for later ones.
	fetched := func(g *read) bool { return g.whole || g.sure && m.row(g.op).kind == history.Get && m.row(g.op).flag }
	ended := m.retiring.has(inFlight, func(d *commit) bool { return d != cm }) || m.resets.has(inFlight, anything) ||
		sub.writes.has(inFlight, anything) || sub.reads.has(inFlight, fetched) ||
		m.deciding.has(inFlight, func(d *commit) bool { return d != cm && d.Echo != "" })
	return m.excuses(forgottenRead, ended && m.mayBePartial(cm))
}

// mayBePartial reports whether the server may no longer have known all the reads
// at the commit's arrival. Reads that have not changed since are always known.
func (m *memory) mayBePartial(cm *commit) bool {
	doubt, took := cm.doubt(), time.Duration(cm.end-cm.start)
	switch {
	case !cm.bounded && m.Doubt > 0 && took > shortestOutage: // nodes that have all restarted may know nothing of its arrival
		return true
	case cm.bounded && time.Duration(cm.end-cm.shownEarliest) > emptyKeptFor:
		return true
	case m.Prunes && m.straddlesReset(cm): // it may have arrived while its session was pruned
		return true
	case m.Doubt == 0 && !m.Evicts && (time.Duration(doubt.end-doubt.start) <= readsKeptFor || m.keepsReplaced(cm)):
		return false
	}
	reads := func(id opID) bool {
		r, during := m.row(id), m.spanOf(m.session, id)
		if (r.kind == history.Get || r.kind >= partFetch) && r.flag {
			during.end = never // the history does not say when it was cancelled
		}
		return during.start <= doubt.end && during.end >= doubt.start &&
			(r.kind <= history.List || r.kind >= partFetch || r.kind == history.Commit && (r.flag && m.rereads(id) || m.refusesAgain(id, cm)))
	}
	writes := func(d *commit) bool {
		return d != cm && (d.verdict == accepted || d.verdict == unknown || d.verdict.finding())
	}
	return m.straddlesReset(cm) || m.deciding.has(doubt, writes) || slices.ContainsFunc(m.ops, reads)
}

// keepsReplaced reports whether all the reads that ended in a commit's span of doubt were still among the few that are kept for longer.
func (m *memory) keepsReplaced(cm *commit) bool {
	doubt := cm.doubt()
	if time.Duration(doubt.end-doubt.start) > replacedKeptFor || m.straddlesReset(cm) || m.retiring.has(doubt, anything) {
		return false
	}
	reads, activeAt := 0, doubt.start
	var recorded []span
	note := func(during span, sure bool) (stop bool) {
		if reads++; sure {
			recorded = append(recorded, during)
		}
		return 2*reads > fewReplaced // a late answer is recorded again
	}
	for i := range m.subjects {
		if sub := &m.subjects[i]; sub.reads.has(m.unretired(sub, cm), func(r *read) bool { return note(r.span, r.sure) }) {
			return false
		}
	}
	for shard, questions := range m.parts {
		for q := range questions {
			if m.mayCountPart(shard, q, cm, func(r *partRead) bool { return note(r.span, r.sure) }) {
				return false
			}
		}
	}
	for _, during := range newTimeline(recorded).closed { // a session that is idle for longer may leave memory
		if time.Duration(during.end-activeAt) <= readsKeptFor {
			activeAt = max(activeAt, during.start)
		}
	}
	return time.Duration(doubt.end-activeAt) <= readsKeptFor
}
