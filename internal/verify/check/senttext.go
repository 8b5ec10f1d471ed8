package check

import (
	"slices"

	"readgate"
)

// mayBeFromSentText reports whether a rejected PUT of a declared shard follows a merge of its session into that, and a fetch of the result.
// The session then has two texts, and docs/merges.md lets the PUT be rejected as made from the wrong one. A further write ends that.
func (m *memory) mayBeFromSentText(name nameID, cm *commit) bool {
	sh, all := &m.shards[name], m.holdings[name]
	if w, writes := cm.write(name); sh.declared == nil || !writes || !w.isPut() {
		return false
	}
	return slices.ContainsFunc(all, func(sent *holding) bool {
		if sent.by == nil || sent.start > cm.end {
			return false
		}
		isFetch := func(h *holding) bool { return h.by == nil && h.end > sent.start && h.start < cm.end }
		isLaterWrite := func(h *holding) bool { return h.by != nil && h.ranked() && h.start > sent.end && h.end < cm.firstSent }
		return m.mayBeMerged(sh, sent) && slices.ContainsFunc(all, isFetch) && !slices.ContainsFunc(all, isLaterWrite)
	})
}

// mayBeMerged is false for a write that is known to have been made from the version before it.
func (c *checker) mayBeMerged(sh *shard, sent *holding) bool {
	root, known := sent.root()
	if !known || !sent.ranked() {
		return true
	}
	others, moved := c.driftOf(sh, root, sent.by.position, sent.by.session)
	return moved || others == nil || len(others) > 0 || fetchedEarlier(sh, sent, root)
}

// fetchedEarlier reports whether a write's session had fetched an earlier version than its base. If that read still counted, the write was a merge.
func fetchedEarlier(sh *shard, sent *holding, root readgate.Position) bool {
	return slices.ContainsFunc(sent.by.session.holdings[sh.name], func(h *holding) bool { return h.by == nil && h.version < root })
}
