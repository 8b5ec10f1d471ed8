package check

import (
	"iter"
	"slices"
)

// A copy has the content that its source had just before the commit, and rule 6 holds for that source as for a shard that is edited.

// sources yields each write of a commit that is a copy, with its source.
func (m *memory) sources(cm *commit) iter.Seq2[write, nameID] {
	return func(yield func(write, nameID) bool) {
		for _, w := range cm.writes {
			if w.change != nil && w.change.From != "" && !yield(w, m.names.ids[w.change.From]) {
				return
			}
		}
	}
}

func (m *memory) isSource(cm *commit, shard nameID) bool {
	for _, from := range m.sources(cm) {
		if from == shard {
			return true
		}
	}
	return false
}

// checkCopies checks those of an accepted commit.
func (m *memory) checkCopies(cm *commit) {
	for w, from := range m.sources(cm) {
		permits := func(r *read) bool {
			return r.write != cm && m.mayEntitle(r, cm) && (!m.tooLate(r, cm) || r.write != nil)
		}
		if sub := m.subject(subjectOf(from, false)); !sub.reads.has(m.unreset(sub, cm), permits) {
			m.violation(UnreadAccepted, ops(cm.op), "a commit copied %q without a counted GET of it", m.name(from))
		}
		if old := m.shards[from].met(cm); old != nil && !old.agrees(m.shards[w.shard].after(cm.position-1).state) {
			m.violation(WrongContent, ops(old.witness, cm.op), "%q was not there to copy, or had other content", m.name(from))
		}
	}
}

// checkUnreadSources is checkUnreadNamed for sources.
func (m *memory) checkUnreadSources(cm *commit) {
	for _, from := range m.sources(cm) {
		sub, named := m.subject(subjectOf(from, false)), cm.verdict == unreadTarget && (slices.Contains(cm.shards, from) || m.mayBeUnproved(cm))
		if !named && !sub.reads.has(m.unreset(sub, cm), func(r *read) bool { return m.mayEntitle(r, cm) }) {
			m.violation(IncompleteRejection, ops(cm.op), "the answer omits that %q was not read", m.name(from))
		}
	}
}

// mayHoldUnseenCopy reports whether a parallel commit may have copied to a shard some text that cm's session had not fetched in time (rule 12).
func (m *memory) mayHoldUnseenCopy(shard nameID, cm *commit) bool {
	return m.deciding.has(cm.doubt(), func(d *commit) bool {
		if d == cm || d.verdict != accepted && d.verdict != unknown {
			return false
		}
		for w, from := range m.sources(d) {
			late := func(r *read) bool { return r.write != d && !r.unshown }
			if w.shard == shard && (!m.Strict || m.subject(subjectOf(from, false)).reads.has(cm.doubt(), late)) { // word of a GET can be lost
				return true
			}
		}
		return false
	})
}
