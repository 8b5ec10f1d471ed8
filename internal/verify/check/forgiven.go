package check

import "readgate/internal/verify/history"

// mayBeForgiven reports whether a rejection can name a read that a fetch had replaced, though the session has since written its shard.
// While a node is left out, such a read outlasts the accepts that were not judged by it, until a rejection has named it and a fetch has followed.
func (m *memory) mayBeForgiven(sub *subject, cm *commit, isNamed func(*read) bool) bool {
	if m.Strict {
		return false
	}
	fetches := func(g *read) bool { return g.write == nil && m.row(g.op).kind == history.Get }
	arrival, rejected := cm.doubt().start, dawn
	if g, ok := sub.reads.lastBefore(arrival, func(g *read) bool { return fetches(g) && g.sure && g.whole }); ok {
		if d, ok := m.deciding.lastBefore(g.start, func(d *commit) bool { return d.namesStale(sub.id) && !m.straddlesReset(d) }); ok {
			rejected = d.firstSent
		}
	}
	kept := m.unretired(&subject{id: sub.id}, cm)
	if w, ok := sub.writes.lastBefore(arrival, func(w *read) bool { return w.sure && (w.write.key != "" && w.write.Echo == "" || w.end < rejected) }); ok {
		kept.start = max(kept.start, w.write.doubt().start)
	}
	return sub.reads.has(kept, func(r *read) bool {
		return isNamed(r) && sub.reads.has(span{r.start, cm.end}, func(g *read) bool {
			return g != r && fetches(g) && (!g.sure || !r.sure || g.version != r.version) && sub.writes.has(span{g.start, cm.end}, anything)
		})
	})
}
