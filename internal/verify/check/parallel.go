package check

import (
	"slices"

	"readgate"
)

// A commit is judged by what its session had been told when the commit's first byte arrived
// (rule 11), and the session's own commits that were decided since do not count against it
// (rule 12). A history bounds that arrival: it was after the request's start, and before its
// end or any time at which it was known to be pending. An accept is excused by the bound that
// suits the server best, and so is a rejection.

// arrivedBy returns a time by which the commit had surely arrived.
func (cm *commit) arrivedBy() int64 { return min(cm.pending.end, cm.end) }

// replacesWhole reports whether the commit replaces or deletes all of a shard.
func (cm *commit) replacesWhole(shard nameID) bool {
	w, ok := cm.write(shard)
	return ok && !w.partial
}

// tooLate reports whether a read was surely made after cm had arrived. A fetch is made when it is
// answered, and a write's read when its commit is decided, which may be long before its answer.
func (m *memory) tooLate(r *read, cm *commit) bool {
	return r.start > cm.arrivedBy() || r.write == nil && m.pendingOf(m.session, r.op).start >= cm.arrivedBy()
}

// mayBeParallel reports whether the session itself may have made a version after a commit's arrival.
func (m *memory) mayBeParallel(sh *shard, v *version, arrivalNanos int64) bool {
	if v.position <= 0 || v.by != nil && v.by.session != m.session {
		return false
	}
	settled := m.order.settled(v.position, m.clock).nanos
	mayHaveMade := func(d *commit) bool { return d.session == m.session && d.start <= settled }
	return settled >= arrivalNanos && (v.by != nil || slices.ContainsFunc(sh.doubtful, mayHaveMade))
}

// mayOverlook reports whether rule 12 may let a commit be accepted in spite of a subject's version.
func (m *memory) mayOverlook(sub *subject, version readgate.Position, cm *commit) bool {
	sh := &m.shards[sub.id.name()]
	i, found := sh.search(version)
	return !sub.id.listing() && found && m.mayBeParallel(sh, &sh.versions[i], cm.start)
}

// firstAgainst returns the first of a subject's moves that rule 12 cannot excuse for cm, or nil.
func (m *memory) firstAgainst(cm *commit, id subjectID, moves []version) *version {
	for i := range moves {
		if id.listing() || !m.mayBeParallel(&m.shards[id.name()], &moves[i], cm.start) || cm.replacesWhole(id.name()) {
			return &moves[i]
		}
	}
	return nil
}

// beforeParallel returns the last version below an accepted commit that rule 12 cannot excuse.
func (m *memory) beforeParallel(cm *commit, sh *shard) *version {
	i, _ := sh.search(cm.position)
	i = max(i-1, 0)
	for i > 0 && m.mayBeParallel(sh, &sh.versions[i], cm.start) {
		i--
	}
	return &sh.versions[i]
}

// spared reports whether rule 12 surely forbids an entry of a stale_read: the session's own
// commits made every version since the read that it names.
//
// When cm arrived often need not be known. If one of those commits was decided after
// the arrival, rule 12 applies. If before, and it had validated the reads that it moved, then
// rule 5 or 8 had taken them away.
func (m *memory) spared(sub *subject, cm *commit, e staleEntry) bool {
	if e.subject.listing() || e.read >= e.current || cm.takesShard() || cm.replacesWhole(e.subject.name()) {
		return false
	}
	sh := &m.shards[e.subject.name()]
	moves := sh.since(e.read)
	moves = moves[:len(moves)-len(sh.since(e.current))]
	byOther := func(v version) bool { return v.by == nil || v.by.session != m.session }
	if len(moves) == 0 || slices.ContainsFunc(moves, byOther) || sh.doubt(cm.everywhere().end) != 0 {
		return false
	}
	mayPrecede := func(d *commit) bool { return d.start <= cm.arrivedBy() || cm.retried() }
	if !mayPrecede(moves[0].by) {
		return true
	}
	overtaken := func(r *read) bool {
		if r.write != nil || !r.sure {
			return r.write == nil
		}
		next := slices.IndexFunc(moves, func(v version) bool { return v.position > r.version })
		return r.version >= e.read && next >= 0 && r.end >= moves[next].by.firstSent && mayPrecede(moves[next].by)
	}
	return !m.impliesAbsence(cm, e) && !sub.reads.has(m.unretired(sub, cm), overtaken)
}
