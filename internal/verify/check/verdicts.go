package check

import (
	"slices"
	"sort"
)

// checkRead checks that a read was current when it was made, and that every
// commit for which it counted after going stale was rejected for it.
func (m *memory) checkRead(sub *subject, r *read) {
	if !r.sure {
		return
	}
	if sub.id.listing() {
		var missed *change
		if r.copied || m.byTake(r) {
			missed = m.firstChangeAfter(r, beyond)
		} else {
			missed = m.checkPage(r)
		}
		if missed != nil {
			m.checkStaleRead(sub, r, []version{{position: missed.by.position, by: missed.by, start: missed.start, witness: missed.by.op}})
		}
		return
	}
	if r.write == nil && !m.byTake(r) && !r.copied && !m.row(r.op).inFeed() {
		m.checkCurrent(sub, r.version, r.span, r.op)
	}
	if moves := m.shards[sub.id.name()].since(r.version); len(moves) > 0 {
		m.checkStaleRead(sub, r, moves)
	}
}

// checkStaleRead follows a read for as long as it must count. The moves are the
// versions that came after it, or the first change that a listing missed.
func (m *memory) checkStaleRead(sub *subject, r *read, moves []version) {
	from := max(r.end, moves[0].start-m.clock.uncertaintyNanos)
	later := m.judged[sort.Search(len(m.judged), func(i int) bool { return m.judged[i].end >= from }):]
	name := m.name(sub.id.name())
	goneBy := never // a commit that is sent after this need not have the read
	for _, cm := range later {
		if cm.end-m.longestNanos > goneBy {
			return
		}
		move := m.firstAgainst(cm, sub.id, moves)
		if move == nil || cm.start > goneBy {
			continue
		}
		at, cause := move.position, move.witness
		stale := step{nanos: m.order.settled(at, m.clock).nanos, position: at}
		switch {
		case cm.start <= r.end, cm.verdict == accepted && cm.position <= at, cm.verdict != accepted && cm.start <= stale.nanos:
			// The read may have come too late for this commit, or been current.
		case m.mayBeForgotten(sub, cm):
		case !sub.id.listing() && m.shards[sub.id.name()].declared != nil && !m.mustCount(sub, r, step{nanos: never, position: beyond}, cm):
			goneBy = min(goneBy, cm.start) // any accept may have found the read to hold
		case !sub.id.listing() && m.shards[sub.id.name()].mayMerge(cm):
			if cm.verdict == accepted {
				m.checkDeclaredRead(sub, r, cm)
			}
		case !m.mustCount(sub, r, stale, cm):
			goneBy = min(goneBy, cm.start)
		case cm.verdict == accepted:
			m.violation(StaleAccepted, ops(r.op, cause, cm.op),
				"the commit at position %d was accepted, though its read of %q went stale at %d", cm.position, name, at)
			return
		case !slices.ContainsFunc(cm.stale, func(e staleEntry) bool { return e.subject == sub.id && (sub.id.listing() || e.read <= r.version) }):
			m.violation(IncompleteRejection, ops(r.op, cause, cm.op), "the answer omits a read of %q that went stale at %d", name, at)
			return
		}
	}
}

// checkVerdict checks the grounds for a commit's verdict, and counts it.
func (m *memory) checkVerdict(cm *commit) {
	needless := false
	switch cm.verdict {
	case unknown:
		m.counts.Unknown++
		return
	case accepted:
		m.counts.Accepted++
		m.checkTargetsRead(cm)
		m.checkCopies(cm)
		m.checkMerges(cm)
		if m.checkNamedVersions(cm); cm.takesShard() {
			m.checkMove(cm)
		}
	case staleRead:
		wholes, parts := m.checkStaleList(cm), m.checkStaleParts(cm)
		needless = !wholes && !parts
		m.checkEcho(cm)
	case outOfBounds, nothingToTake:
		m.checkFinding(cm)
	case unreadTarget:
		needless = !m.checkUnreadList(cm)
		m.checkUnreadNamed(cm)
	case notYourTurn:
		m.counts.NotYourTurn++
		needless = true // a stale read would have outranked it
		m.checkUnreadNamed(cm)
	case unfit:
		m.checkUnreadNamed(cm)
	}
	if cm.verdict.rejection() || cm.verdict.finding() {
		m.counts.Rejected++
	}
	if needless {
		m.counts.Needless++
	}
	if p := m.refusedBefore(cm); p != nil {
		m.violation(PrunedJudged, ops(p.op, cm.op), "a pruned session's commit was not refused")
	}
}

// entitles reports whether a read may satisfy rule 6.
func entitles(r *read) bool { return r.whole || r.write != nil && !r.permitsNothing }

// checkTargetsRead checks rule 6 on an accepted commit.
func (m *memory) checkTargetsRead(cm *commit) {
	for _, w := range cm.writes {
		old, was := m.shards[w.shard].before(cm)
		if w.partial {
			old = m.beforeParallel(cm, &m.shards[w.shard])
		}
		if was != present || old.presence != present || m.needsNoRead(w) || m.permittedByPart(cm, w) {
			continue
		}
		permits := func(r *read) bool {
			// An edit can be made on top of a parallel commit's write (rule 12).
			return r.write != cm && m.mayEntitle(r, cm) && (!m.tooLate(r, cm) || w.partial && r.write != nil)
		}
		sub := m.subject(subjectOf(w.shard, false))
		counted := m.unreset(sub, cm)
		r, ok := sub.reads.find(counted, permits)
		if !ok {
			m.violation(UnreadAccepted, ops(old.witness, cm.op), "a commit changed %q without a counted GET of it", m.name(w.shard))
		} else if !m.shards[w.shard].mayMerge(cm) && !sub.reads.has(counted, func(r *read) bool { return permits(r) && (!r.sure || r.version >= old.position) }) {
			m.violation(StaleAccepted, ops(r.op, old.witness, cm.op),
				"a commit overwrote version %d of %q, which its session never read", old.position, m.name(w.shard))
		}
	}
}

// checkStaleList checks each entry of a stale_read. It reports whether any read
// that the agent could still rely on may have been stale.
func (m *memory) checkStaleList(cm *commit) (needed bool) {
	named := make(map[subjectID]bool, len(cm.stale))
	bySelf := false
	for _, e := range cm.stale {
		sub, name := m.subject(e.subject), m.name(e.subject.name())
		if named[e.subject] || !e.subject.listing() && e.read >= e.current {
			m.violation(Malformed, ops(cm.op), "%q is named twice, or has not moved on", name)
		}
		named[e.subject] = true

		isNamed := func(r *read) bool {
			if r.refusal {
				return m.mayHaveTold(r, cm, e)
			}
			merged := r.write != nil && m.shards[e.subject.name()].declared != nil && e.read < r.version // it leaves a read of its base
			return !r.sure || r.version == e.read || merged || e.read == 0 && m.excuses(takenBack, m.mayBeTakenBack(r))
		}
		isStale := func(r *read) bool { return r.version < e.current }
		if e.subject.listing() {
			isNamed = func(r *read) bool { return m.canBeStale(r, cm) }
			isStale = isNamed
		} else {
			m.checkCurrent(sub, e.current, cm.span, cm.op)
		}
		if cm.restsOn(e) {
			needed = true
			continue
		}
		counts := m.mayCount(sub, cm, isNamed)
		if (counts || m.impliesAbsence(cm, e)) && m.spared(sub, cm, e) {
			bySelf = true
			if !m.straddlesReset(cm) && !m.afterFault(parallelRejects) { // after a reset, the name's writes may be the next agent's
				m.violation(SelfRejected, ops(m.shards[e.subject.name()].after(e.read).witness, cm.op),
					"only the session's own commits had moved %q", name)
			}
			continue
		}
		switch {
		case counts:
		case m.impliesAbsence(cm, e):
			needed = true
		case e.read == 0 && sub.writes.has(m.unretired(sub, cm), m.mayHaveLostItsGround):
		case m.namesReserve(sub, cm, e):
		case m.excuses(forgiven, m.mayBeForgiven(sub, cm, isNamed)):
		case !sub.reads.has(m.unretired(sub, cm), isNamed):
			m.checkFirstRecord(sub, cm, e)
		case !m.afterFault(lostSecondReport):
			m.violation(UnjustifiedRejection, ops(lastRead(sub, cm), cm.op), "the read of %q that is named had been replaced", name)
		}
		// A failed fetch may count, but the agent cannot be relying on it.
		needed = needed || m.mayCount(sub, cm, func(r *read) bool {
			return (r.sure || r.write != nil || r.copied) && isStale(r) || r.refusal && !m.row(r.op).unknown() && isNamed(r)
		})
	}
	if bySelf && !needed {
		m.counts.BySelf++
	}
	return needed
}

// checkFirstRecord checks a stale entry that names a version which the session was never shown.
// A fetch that overlaps the commit can explain that. It starts again if its version leaves
// the history, and its first record counts until then. That version was current during the fetch.
// That takes a fault, so a strict check does not allow it.
func (m *memory) checkFirstRecord(sub *subject, cm *commit, e staleEntry) {
	var earliest *read
	sub.reads.has(cm.span, func(r *read) bool {
		if r.write == nil && r.version > e.read && (earliest == nil || r.start < earliest.start) {
			earliest = r
		}
		return false // so that it sees them all
	})
	if _, existed := m.shards[e.subject.name()].search(e.read); existed && earliest != nil && !e.subject.listing() && m.afterFault(unshownRecord) {
		m.checkCurrent(sub, e.read, earliest.span, cm.op)
		return
	}
	m.violation(UnjustifiedRejection, ops(lastRead(sub, cm), cm.op), "the read of %q that is named cannot both count and be stale", m.name(e.subject.name()))
}

// impliesAbsence reports whether an entry can be the read that creating a shard
// implies (rule 6).
func (m *memory) impliesAbsence(cm *commit, e staleEntry) bool {
	if _, ok := cm.write(e.subject.name()); !ok || e.subject.listing() {
		return false
	}
	return m.presenceDuring(&m.shards[e.subject.name()], cm.span, m.clock)&absent != 0
}

func lastRead(sub *subject, cm *commit) opID {
	if r, ok := sub.reads.lastBefore(cm.start, anything); ok {
		return r.op
	}
	return noOp
}

// checkUnreadList checks each name of an unread_target. It reports whether any of
// them may have lacked a counted GET.
func (m *memory) checkUnreadList(cm *commit) (needed bool) {
	partial := m.mayBeUnproved(cm)
	for _, name := range cm.shards {
		w, writes := cm.write(name)
		copies := m.isSource(cm, name)
		if cm.takesShard() || m.needsNoRead(w) && !copies {
			if !m.excuses(unproved, m.mayBePartial(cm)) && !m.afterFault(needsNoRead) {
				m.violation(UnjustifiedRejection, ops(cm.op), "the write to %q needs no read", m.name(name))
			}
			continue
		}
		if !copies && (!writes || !partial && m.presenceDuring(&m.shards[name], cm.span, m.clock) == absent) {
			m.violation(UnjustifiedRejection, ops(cm.op), "%q is no existing shard that the commit writes", m.name(name))
			continue
		}
		sub := m.subject(subjectOf(name, false))
		r, ok := sub.reads.lastBefore(cm.start, func(r *read) bool { return r.sure && entitles(r) })
		switch {
		case !ok || !m.mustCount(sub, r, step{nanos: never, position: beyond}, cm):
			needed = true
		case m.resets.has(span{r.start, cm.end}, anything), r.write != nil && m.straddlesReset(r.write):
			needed = true // it counts, but may be the earlier agent's
		case m.excuses(fromSentText, m.mayBeFromSentText(name, cm)):
			needed = true
		case partial, m.mayBeDisowned(r, cm), m.excuses(unseenCopy, m.mayHoldUnseenCopy(name, cm)), r.write != nil && m.mayHaveLostItsGround(r):
		case r.end < cm.earliest && (r.write != nil && !r.advanced || !m.afterFault(lostFirstReport)): // word of a GET can be lost at any time
			m.violation(UnjustifiedRejection, ops(r.op, cm.op), "%q had been read", m.name(name))
		}
	}
	return needed
}

// checkUnreadNamed checks that a verdict which does not outrank unread_target
// hides no target that was surely unread.
func (m *memory) checkUnreadNamed(cm *commit) {
	m.checkUnreadSources(cm)
	for _, w := range cm.writes {
		if m.narrow(w) || cm.verdict == unreadTarget && slices.Contains(cm.shards, w.shard) {
			continue
		}
		sub := m.subject(subjectOf(w.shard, false))
		permits := func(r *read) bool { return m.mayEntitle(r, cm) }
		if !sub.reads.has(m.unreset(sub, cm), permits) && m.presenceDuring(&m.shards[w.shard], cm.span, m.clock) == present {
			m.violation(IncompleteRejection, ops(cm.op), "the answer omits that %q was not read", m.name(w.shard))
		}
	}
}
