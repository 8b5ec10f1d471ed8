package check

// A new listing replaces an old one only as far as its pages reach (rule 10). So a first page
// that has more after it settles nothing by itself, in either direction.

// unfinished reports whether a read is a page that was answered, and said that more would follow.
func (m *memory) unfinished(r *read) bool {
	return r.subject.listing() && r.sure && m.row(r.op).flag && !m.byTake(r) && !r.copied
}

// mayReach reports whether the listing that begins with the read g may have come as far as the read r did, by a time.
func (m *memory) mayReach(sub *subject, g, r *read, byNanos int64) bool {
	if !m.unfinished(g) || m.byTake(r) {
		return true
	}
	return sub.reads.has(span{g.start, byNanos}, func(page *read) bool {
		return page != r && (!m.unfinished(page) || m.unfinished(r) && m.lastName(page) >= m.lastName(r))
	})
}

// finished reports whether the listing that begins with the read g was surely followed to its last page
// before a commit was sent. No commit may have been decided meanwhile, since the pages of a long listing are merged.
func (m *memory) finished(sub *subject, g *read, cm *commit) bool {
	page := g
	for m.unfinished(page) {
		before, found := page, false
		page, found = sub.reads.find(span{before.end, cm.firstSent}, func(next *read) bool {
			return next != before && next.sure && next.start >= before.end && next.end < cm.firstSent && m.detail(next.op).key == m.lastName(before)
		})
		if !found {
			return false
		}
	}
	return page == g || !m.deciding.has(span{g.start, page.end}, anything)
}

// lastName returns the greatest name on a page, or its cursor if it is empty.
func (m *memory) lastName(page *read) string {
	d := m.detail(page.op)
	last := d.key
	for _, name := range d.shards {
		last = max(last, m.name(name))
	}
	return last
}
