package check

import (
	"net/http"
	"slices"

	"readgate/internal/verify/history"
)

// Each change that a rejection shows gets a row of its own, as a fetch that helps nothing. It differs from other
// such reads in two ways: its own rejection is no decision after it, and it helps a commit from its receipt's echo on.

// addShown adds the rows of the changes in a commit's answer.
func (t *table) addShown(commit opID, shown []history.Shown) {
	for _, s := range shown {
		of := *t.row(commit)
		fetch := history.Op{
			Kind: history.Get, StartNanos: of.start, EndNanos: of.end, Status: http.StatusOK,
			Shard: s.Shard, Part: s.Part, Version: s.Version, Content: s.Content, Text: s.Text, Unseen: true,
		}
		if s.Absent {
			fetch.Status = http.StatusNotFound
		}
		id := opID(t.rowCount)
		t.add(of.source, t.names.id(s.Shard), &fetch)
		t.row(id).session, t.shownBy[id] = of.session, commit
	}
}

// showed reports whether a row is a change in the answer to a commit.
func (m *memory) showed(cm *commit, row opID) bool {
	by, shown := m.shownBy[row]
	return shown && (by == cm.op || cm.key != "" && cm.key == m.detail(by).key)
}

// mayBeEchoed reports whether a row is a change whose receipt a commit echoes, or one that may have been decided before it arrived.
func (m *memory) mayBeEchoed(row opID, cm *commit) bool {
	by, shown := m.shownBy[row]
	if !shown {
		return false
	}
	echoes := func(d *commit) bool { return d.Echo == m.detail(by).Receipt }
	return echoes(cm) || m.deciding.has(span{m.spanOf(m.session, by).start, cm.arrivedBy()}, echoes)
}

// mayEntitle is entitles for a commit that is to be given the benefit of any doubt.
func (m *memory) mayEntitle(r *read, cm *commit) bool { return entitles(r) || m.mayBeEchoed(r.op, cm) }

// unshownReads returns the changes that may have been recorded for a commit, though no answer showed them.
// Those of a commit whose outcome is unknown may be of any shard among the session's other reads.
func (m *memory) unshownReads(cm *commit, others []subject) (reads []read) {
	if !cm.Asks || cm.Receipt != "" {
		return nil
	}
	r := read{span: cm.span, op: cm.op, unshown: true}
	if m.afterFault(unshownRecord) {
		r.end = never // its node may have given up on a record that was then made
	}
	add := func(id subjectID) {
		if r.subject = id; !id.listing() {
			reads = append(reads, r)
		}
	}
	for _, e := range cm.stale {
		add(e.subject)
	}
	for i := 0; i < len(others) && cm.verdict == unknown; i++ {
		add(others[i].id)
	}
	return reads
}

// checkEcho checks that a rejection names no read which its echo has replaced. Much can withdraw
// a receipt, so this is checked only if the session has done nothing else since the rejection that had it.
func (m *memory) checkEcho(cm *commit) {
	if cm.Echo == "" || m.afterFault(lostSecondReport) {
		return
	}
	earlier, ok := m.deciding.lastBefore(cm.start, func(d *commit) bool { return d.Receipt == cm.Echo })
	if !ok || slices.ContainsFunc(m.ops, func(id opID) bool {
		_, shown := m.shownBy[id]
		during := m.spanOf(m.session, id)
		return !shown && id != earlier.op && id != cm.op && during.end >= earlier.start && during.start <= cm.end
	}) {
		return
	}
	for _, s := range earlier.Shown {
		isOlder := func(e staleEntry) bool {
			return e.subject == subjectOf(m.names.ids[s.Shard], false) && e.read < s.Version && !cm.restsOn(e)
		}
		if s.Part.Kind == "" && slices.ContainsFunc(cm.stale, isOlder) ||
			slices.ContainsFunc(cm.staleParts, func(p stalePart) bool { return p.Question == s.Part && isOlder(p.staleEntry) }) {
			m.violation(UnjustifiedRejection, ops(earlier.op, cm.op), "the read of %q that is named had been replaced by the echo", s.Shard)
		}
	}
}
