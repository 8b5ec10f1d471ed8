package check

import (
	"slices"
	"time"

	"readgate/internal/verify/history"
)

// lostAfter is how long an answer can go unacknowledged before its server may take it back.
const lostAfter = 500 * time.Millisecond

// mayBeTakenBack reports whether a read of version 0 may stand in for what a fetch replaced.
// Its client dropped the answer, or a fault held that up for so long that it seemed lost.
func (m *memory) mayBeTakenBack(r *read) bool {
	return r.write == nil && (m.row(r.op).flag || r.whole && !m.Strict && r.end-r.start >= int64(lostAfter))
}

// hasStandIn reports whether a history has an answered fetch a second time, as one that failed.
// That is how the simulation records that the answer's connection was then reset, or had lost packets.
func (m *memory) hasStandIn(sub *subject, r *read) bool {
	fetch := m.row(r.op)
	return r.sure && fetch.kind == history.Get && slices.ContainsFunc(sub.reads.open, func(other *read) bool {
		failed := m.row(other.op)
		return failed.kind == history.Get && failed.span == fetch.span
	})
}

// mayHaveLostItsGround reports whether a write was made from the text of a fetch that may have been taken back after it.
func (m *memory) mayHaveLostItsGround(r *read) bool {
	seen := map[*read]bool{}
	var lost func(*read) bool
	lost = func(r *read) bool {
		if r.write == nil {
			return m.mayBeTakenBack(r)
		} else if seen[r] {
			return false
		}
		seen[r] = true
		w, _ := r.write.write(r.subject.name())
		base := r.subject
		if w.change != nil && w.change.From != "" {
			base = subjectOf(m.names.ids[w.change.From], false)
		} else if !w.partial && !w.blind {
			return false
		}
		sub := m.subject(base)
		// A fetch that had been replaced by the time of the write is none of its grounds. But a fault may lose the word of that.
		return sub.reads.has(m.unreset(sub, r.write), func(ground *read) bool {
			if !m.Strict && ground.start <= r.write.arrivedBy() && m.hasStandIn(sub, ground) {
				return true // however long ago, since a fault can hold up the take-back
			}
			return (ground.write != nil || m.mayBeTakenBack(ground)) && !seen[ground] &&
				(!m.Strict || m.mayCount(sub, r.write, func(counted *read) bool { return counted == ground })) && lost(ground)
		})
	}
	return m.excuses(lostGround, lost(r))
}
