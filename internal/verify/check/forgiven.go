package check

import "readgate/internal/verify/history"

// fullList is how many forgiven reads a session has before one may stand for others.
const fullList = 32

// mayBeForgiven reports whether a rejection can name a read that a fetch had replaced, though the session has since written its shard.
// While a node is left out, as it is from the moment that it begins to stop, such a read outlasts the accepts that were not judged by it,
// until a stale_read and then a fetch. A refusal's read outlasts a write of its shard only in a full list.
func (m *memory) mayBeForgiven(sub *subject, cm *commit, isNamed func(*read) bool) bool {
	if m.Strict {
		return false
	}
	fetches := func(g *read) bool { return g.write == nil && m.row(g.op).kind == history.Get }
	arrival, rejected := cm.doubt().start, dawn
	if g, ok := sub.reads.lastBefore(arrival, func(g *read) bool { return fetches(g) && g.sure && g.whole }); ok {
		if d, ok := m.deciding.lastBefore(g.start, func(d *commit) bool { return d.verdict == staleRead && !m.straddlesReset(d) }); ok {
			rejected = d.firstSent
		}
	}
	kept, listed := m.unretired(&subject{id: sub.id}, cm), span{dawn, cm.end}
	if w, ok := sub.writes.lastBefore(arrival, func(w *read) bool { return w.sure && (w.write.key != "" && w.write.Echo == "" || w.end < rejected) }); ok {
		listed.start = w.write.doubt().start
		kept.start = max(kept.start, listed.start)
	}
	return sub.reads.has(kept, func(r *read) bool {
		return isNamed(r) && (!r.refusal || m.requestsIn(listed) >= fullList) && sub.reads.has(span{r.start, cm.end}, func(g *read) bool {
			return g != r && fetches(g) && (!g.sure || !r.sure || g.version != r.version) && sub.writes.has(span{g.start, cm.end}, anything)
		})
	})
}

// requestsIn counts those of the session that may have taken effect within a span.
func (m *memory) requestsIn(s span) (n int) {
	for _, id := range m.ops {
		if during := m.spanOf(m.session, id); during.start <= s.end && during.end >= s.start {
			n++
		}
	}
	return n
}
