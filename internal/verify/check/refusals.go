package check

import (
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// A commit that is turned down may tell of a shard that it writes, and that is a read (rule 1). The answer need not
// give the version. So such a read may justify a rejection at any that was current, and convicts an accept only if the shard has surely moved.

// refusalReads returns the reads that an attempt may have made by being turned down.
func (m *memory) refusalReads(id opID) (reads []read) {
	d, v, status := m.detail(id), m.verdictOf(id), m.row(id).status
	refused := v == unknown || status == http.StatusPreconditionFailed || status == http.StatusUnprocessableEntity && m.code(id) != string(readgate.KeyReused) ||
		status == http.StatusRequestEntityTooLarge
	add := func(subject subjectID) {
		reads = append(reads, read{span: m.spanOf(m.session, id), subject: subject, op: id, unshown: true, refusal: true})
	}
	if d.takesShard() {
		if !refused {
			return nil
		}
		add(subjectOf(m.names.ids[d.take.From], true))
		for name, text := range m.names.text {
			if d.take.rests(text) != nil {
				add(subjectOf(nameID(name), false))
			}
		}
		return reads
	}
	for _, w := range d.writes {
		if refused || v == unreadTarget && m.saysExists(d, w.shard) || v == staleRead && w.named {
			add(subjectOf(w.shard, false))
		}
	}
	return reads
}

// saysExists reports whether an unread_target tells that a shard exists. It names a copy's source either way.
func (m *memory) saysExists(d *detail, shard nameID) bool {
	return slices.Contains(d.shards, shard) && !m.isSource(&commit{detail: d}, shard)
}

// mayHaveTold reports whether a refusal's read can be an entry of a stale_read.
func (m *memory) mayHaveTold(r *read, cm *commit, e staleEntry) bool {
	if _, writes := cm.write(e.subject.name()); r.op == cm.op || writes && !m.afterFault(oldRefusal) { // which asks afresh
		return false
	}
	sh := &m.shards[e.subject.name()]
	if i, known := sh.search(e.current); m.verdictOf(r.op) == unreadTarget && known && sh.versions[i].presence == present && !m.afterFault(oldRefusal) {
		return false // it told only that the shard exists
	}
	return m.mayHaveMet(r, e)
}

// mayHaveMet reports whether a refusal can have been of the version that an entry names.
func (m *memory) mayHaveMet(r *read, e staleEntry) bool {
	sh, told := &m.shards[e.subject.name()], r.span
	if m.row(r.op).flag { // a replay tells of its outcome's time, and gives that position if the version is no longer kept
		if _, known := sh.search(e.read); !known {
			return true
		}
		for _, id := range m.ops {
			if m.sameKey(id, r.op) {
				told.start = min(told.start, m.spanOf(m.session, id).start)
			}
		}
	}
	return m.row(r.op).unknown() || sh.doubt(r.end+m.clock.uncertaintyNanos) != 0 ||
		slices.ContainsFunc(m.during(sh, told, m.clock), func(v version) bool { return v.position == e.read || v.position == 0 })
}

// sameKey reports whether an op is an attempt of the same commit as another.
func (m *memory) sameKey(id, attempt opID) bool {
	return id == attempt || m.row(id).kind == history.Commit && m.detail(id).key != "" && m.detail(id).key == m.detail(attempt).key
}

// refusesAgain reports whether an attempt of another commit got a refusal whose read may have ended that of an earlier one.
// So may an attempt of this commit, if it overtook a copy that got no answer, and that may have been decided afterwards.
func (m *memory) refusesAgain(id opID, cm *commit) bool {
	told, end := m.refusalReads(id), m.spanOf(m.session, id).end
	overtaken := func(other opID) bool {
		return other != id && m.sameKey(other, cm.op) && m.verdictOf(other) == unknown && m.spanOf(m.session, other).start <= end
	}
	if m.verdictOf(id) == unknown || id == cm.op || m.sameKey(id, cm.op) && (m.verdictOf(id) == cm.verdict || !slices.ContainsFunc(m.ops, overtaken)) {
		return false
	}
	toldAgain := func(old read) bool {
		return slices.ContainsFunc(told, func(r read) bool { return r.subject == old.subject })
	}
	earlier := func(other opID) bool {
		isOwn := m.sameKey(id, cm.op) && (other == cm.op || overtaken(other))
		return other != id && !isOwn && m.row(other).kind == history.Commit && m.spanOf(m.session, other).start <= end &&
			(m.detail(id).takesShard() && m.verdictOf(other) == nothingToTake || slices.ContainsFunc(m.refusalReads(other), toldAgain))
	}
	return told != nil && (slices.ContainsFunc(m.ops, earlier) || slices.ContainsFunc(m.copies, func(k *commit) bool { return k.start <= end }))
}

// mayPredate reports whether a commit repeats a request that may have got unread_target before a given one did, and in the same memory.
func (m *memory) mayPredate(cm, refusal *commit) bool {
	began := dawn
	if x, ok := m.resets.lastBefore(cm.start, anything); ok {
		began = x.start
	}
	inTime := func(id opID) bool {
		earliest, _ := m.earliestOf(m.session, id)
		return earliest <= refusal.end && min(m.pendingOf(m.session, id).end, m.spanOf(m.session, id).end) >= began
	}
	return refusal.verdict == unreadTarget && !cm.takesShard() && slices.ContainsFunc(m.commits, func(first *commit) bool {
		return first.sameRequest(cm) && m.mayBeUnread(first) && slices.ContainsFunc(m.ops, func(id opID) bool { return m.sameKey(id, first.op) && inTime(id) })
	})
}

// mayBeUnread reports whether a commit's verdict may have been unread_target.
func (m *memory) mayBeUnread(cm *commit) bool {
	return cm.verdict == unreadTarget || cm.verdict == unknown && slices.ContainsFunc(cm.writes, func(w write) bool { return !m.needsNoRead(w) })
}

// mayReplace reports whether the answer to an attempt that writes a shard may end what a refusal has told of it.
// One that was turned away unjudged does not, nor does a rejection that tells the same again, or nothing of that shard.
func (m *memory) mayReplace(id opID, refusal *commit, shard nameID) bool {
	switch m.verdictOf(id) {
	case pruned, refused:
		return m.refusalReads(id) != nil
	case unreadTarget:
		return refusal.verdict != unreadTarget && m.saysExists(m.detail(id), shard)
	case staleRead, notYourTurn:
		return slices.ContainsFunc(m.refusalReads(id), func(r read) bool { return r.subject == subjectOf(shard, false) && m.detail(id).namesStale(r.subject) })
	}
	return true
}

// checkRefusal checks that no commit was accepted once what a refusal had told was no longer so.
func (m *memory) checkRefusal(refusal *commit) {
	for _, w := range refusal.writes {
		sh := &m.shards[w.shard]
		switch {
		case refusal.verdict == unreadTarget && m.saysExists(refusal.detail, w.shard) && !m.needsNoRead(w) && !m.mayBeUnproved(refusal):
			if m.presenceDuring(sh, refusal.span, m.clock) == present {
				m.checkTold(refusal, sh, func(v *version) bool { return v.presence == absent })
			}
		case refusal.verdict == unfit && len(refusal.writes) == 1 && w.partial && (w.blind || m.parts[w.shard] == nil): // an edit may have been held to parts
			m.checkTold(refusal, sh, func(v *version) bool { return v.start > refusal.everywhere().end })
		}
	}
}

// checkTold follows the read that a refusal has made of a shard, for as long as it must count.
func (m *memory) checkTold(refusal *commit, sh *shard, contradicts func(*version) bool) {
	sub := m.subject(subjectOf(sh.name, false))
	for _, cm := range m.judged {
		if cm.start <= refusal.end || cm.verdict != accepted {
			continue
		}
		between := span{min(refusal.earliest, refusal.start), cm.end}
		asksAgain := func(id opID) bool {
			during := m.spanOf(m.session, id)
			if id == refusal.op || m.row(id).kind != m.row(cm.op).kind || during.end < between.start || during.start > between.end {
				return false
			}
			if d := m.detail(id); d.takesShard() { // which asks again only if it may have moved or named this shard
				return d.take.rests(m.name(sh.name)) != nil && m.refusalReads(id) != nil ||
					m.deciding.has(during, func(take *commit) bool { _, moves := take.write(sh.name); return moves })
			}
			return slices.ContainsFunc(m.detail(id).writes, func(w write) bool { return w.shard == sh.name }) && m.mayReplace(id, refusal, sh.name)
		}
		v := sh.met(cm)
		if v == nil || !contradicts(v) || m.excuses(repeatedRequest, m.mayPredate(cm, refusal)) {
			continue
		}
		if !m.resets.has(between, anything) && !m.retiring.has(between, func(d *commit) bool { return d != cm }) && !slices.ContainsFunc(m.ops, asksAgain) &&
			!sub.reads.has(between, func(g *read) bool { return g.whole || m.mayBeEchoed(g.op, cm) }) {
			m.violation(StaleAccepted, ops(refusal.op, v.witness, cm.op),
				"the commit at position %d was accepted, though what a refusal had told of %q went stale at %d", cm.position, m.name(sh.name), v.position)
		}
		return
	}
}
