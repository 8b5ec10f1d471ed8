package check

import (
	"cmp"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// mayBeFromSentText reports whether docs/merges.md lets a PUT of a declared shard be rejected as unread. Its session must have merged a
// text into the shard and then fetched that, with no later write. A fetch that follows such a rejection and shows the same version ends it.
// A PUT that only adds to a fetched log is never in doubt. Any other is, since the product may no longer have the text that was sent.
func (m *memory) mayBeFromSentText(name nameID, cm *commit) bool {
	sh, all := &m.shards[name], m.holdings[name]
	w, writes := cm.write(name)
	if sh.declared == nil || !writes || !w.isPut() {
		return false
	}
	return slices.ContainsFunc(all, func(sent *holding) bool {
		isLaterWrite := func(h *holding) bool { return h.by != nil && h.ranked() && h.start > sent.end && h.end < cm.firstSent }
		if sent.by == nil || sent.start > cm.end || slices.ContainsFunc(all, isLaterWrite) || !m.mayBeMerged(sh, sent) {
			return false
		}
		fetches := slices.DeleteFunc(slices.Clone(all), func(h *holding) bool { return h.by != nil || h.end < sent.start || h.start > cm.end })
		if len(fetches) == 0 {
			return false
		}
		last := slices.MaxFunc(fetches, func(a, b *holding) int { return cmp.Compare(a.start, b.start) })
		onlyAdds := sh.declared.Kind == history.DeclaredLog && last.known && strings.HasPrefix(w.change.Content, last.text)
		return last.end > cm.firstSent || !onlyAdds && !followsRejection(name, cm.session, fetches, last)
	})
}

// followsRejection reports whether a shard was named as unread between the last of some fetches and an earlier one of that version.
func followsRejection(name nameID, s *session, fetches []*holding, last *holding) bool {
	return slices.ContainsFunc(s.commits, func(d *commit) bool {
		precedes := func(h *holding) bool { return h.version == last.version && h.end < d.firstSent }
		return d.verdict == unreadTarget && slices.Contains(d.shards, name) && d.end < last.start && slices.ContainsFunc(fetches, precedes)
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
