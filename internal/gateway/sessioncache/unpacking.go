package sessioncache

import (
	"readgate"
	"readgate/internal/core/session"
)

// A packed read costs a commit nothing until its shard is written. If a folder is rewritten, each of
// its readers has thousands to take out at once. A commit must be admitted for those before it takes a view.

// Unpacks returns how many reads a session's next view would take out of its pack. If they are no more than a few, it takes them out now, and returns 0.
func (c *Cache) Unpacks(id readgate.ID, few int) (reads int) {
	c.table.with(id, false, func(e *entry) {
		if e.length == long && e.hasPast {
			reads = e.unpacks(&c.follower.writes, few)
		}
	})
	return reads
}

func (e *entry) unpacks(w *writes, few int) int {
	e.catchUp()
	p := e.state.Packed()
	if p == nil || p.Len() <= few {
		return 0
	}
	w.RLock()
	defer w.RUnlock()
	due := w.dueCheck(p)
	if due == nil {
		return p.Len()
	} else if len(due.doubtful) > few {
		return min(len(due.doubtful), p.Len())
	}
	due.apply(&e.state)
	e.measure()
	return 0
}

// dueCheck returns what checkAfresh would do to a pack, or nil if it would fail.
func (w *writes) dueCheck(p *session.Packed) *check {
	if w.buckets == nil || p.Since < w.after {
		return w.checkOlder(p, func(readgate.ID) {})
	}
	c := &check{through: w.through}
	for hash := range w.among(p.Hashes, p.Since) {
		if _, isPacked := p.Hashes.Find(hash); isPacked {
			c.doubtful = append(c.doubtful, hash)
		}
	}
	return c
}
