package check

import (
	"net/http"
	"slices"
	"time"

	"readgate/internal/verify/history"
)

// A server that cannot tell when a commit arrived judges it by the whole span in which it may
// have. So a rejection may rest on any read that counted in that span, and on no other.

// These are from docs/guarantees.md.
const (
	// readsKeptFor is how long replaced reads are known.
	readsKeptFor = time.Second
	// emptyKeptFor is how long a session that has no reads left is known.
	emptyKeptFor = 30 * time.Second
	// shortestOutage is less than a cluster takes to restart.
	shortestOutage = 100 * time.Millisecond
)

// earliestOf returns where the span of doubt of one attempt begins, and whether its op says so.
func (c *checker) earliestOf(s *session, id opID) (nanos int64, bounded bool) {
	start := c.spanOf(s, id).start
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
				a.earliest, a.bounded = min(a.earliest, other.earliest), a.bounded && other.bounded
				a.firstSent = min(a.firstSent, other.firstSent)
			}
		}
	}
}

// doubt returns the span in which a server may have taken the commit to arrive, and judged it.
func (cm *commit) doubt() span { return span{min(cm.earliest, cm.start), cm.end} }

// retried reports whether an earlier copy may have dated the commit. Its span then lasts until it is judged.
func (cm *commit) retried() bool { return cm.firstSent < cm.start }

// mayBeDisowned reports whether a read may have lost its right to write by an accept in scope commit,
// because that commit or this one was retried. A read that may have been retired permits nothing.
func (m *memory) mayBeDisowned(r *read, cm *commit) bool {
	return m.retiring.has(span{r.start, cm.end}, func(d *commit) bool {
		return d != cm && (d.retried() || cm.retried() && d.end >= cm.firstSent)
	})
}

// straddlesReset reports whether a commit may have been taken for that of an earlier memory (rule 7).
func (m *memory) straddlesReset(cm *commit) bool { return m.resets.has(cm.doubt(), anything) }

// mayBeUnproved reports whether a verdict can be that of a server which no longer knew all the reads
// at the commit's arrival, and knew of no stale one. It then names every target as unread.
func (m *memory) mayBeUnproved(cm *commit) bool {
	return cm.verdict == unreadTarget && len(cm.shards) == len(cm.writes) && m.mayBePartial(cm)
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
	return ended && m.mayBePartial(cm)
}

// mayBePartial reports whether the server may no longer have known all the reads
// at the commit's arrival. Reads that have not changed since are always known.
func (m *memory) mayBePartial(cm *commit) bool {
	doubt, took := cm.doubt(), time.Duration(cm.end-cm.start)
	switch {
	case !cm.bounded && m.Doubt > 0 && took > shortestOutage: // nodes that have all restarted may know nothing of its arrival
		return true
	case cm.bounded && time.Duration(doubt.end-doubt.start) > emptyKeptFor:
		return true
	case m.Prunes && m.straddlesReset(cm): // it may have arrived while its session was pruned
		return true
	case m.Doubt == 0 && !m.Evicts && time.Duration(doubt.end-doubt.start) <= readsKeptFor:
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
