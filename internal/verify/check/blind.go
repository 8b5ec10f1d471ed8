package check

import (
	"slices"

	"readgate"
)

// An append, an add and a take are blind: in scope session they need no read. An edit needs only a read of
// a part. Such a write must not give its session more than it had, and rule 4 must not take it for a decision.

// needsNoRead reports whether rule 6 waives a write.
func (m *memory) needsNoRead(w write) bool { return w.blind && m.scope != readgate.ScopeCommit }

// narrow reports whether a write may have been accepted without a whole fetch of its shard.
func (m *memory) narrow(w write) bool {
	return m.needsNoRead(w) || w.partial && m.parts[w.shard] != nil
}

// footing tells what a commit may have known of a whole shard: whether any read of it may have counted,
// whether one that permits writes may have, and whether such a one surely did.
func (m *memory) footing(cm *commit, shard nameID) (mayRead, mayFetch, fetched bool) {
	sub := m.subject(subjectOf(shard, false))
	counted := m.unretired(sub, cm)
	if m.mayCarryOver(counted) {
		counted.start = dawn
	}
	r, fetched := sub.reads.lastBefore(cm.firstSent, func(r *read) bool { return r.sure && entitles(r) })
	fetched = fetched && m.scope != readgate.ScopeCommit && !m.resets.has(span{min(r.start, cm.earliest), cm.end}, anything)
	prior := func(r *read) bool { return !m.byTake(r) || m.detail(r.op).key != cm.key } // a take's own answer comes after it
	// An accept is not held to a read that a reset may have spared, and gets no right from it, but does move it on.
	spared := counted
	if x, ok := m.resets.lastBefore(cm.start, ends(sub.id)); ok {
		spared.start = min(spared.start, x.earliest)
	}
	return sub.reads.has(spared, prior), sub.reads.has(counted, func(r *read) bool { return prior(r) && m.mayEntitle(r, cm) }), fetched
}

// mayCarryOver reports whether a commit within a span may have carried a read across a reset, by rule 5.
func (m *memory) mayCarryOver(within span) bool {
	return m.resets.has(allTime, anything) && m.deciding.has(within, m.straddlesReset)
}

// advancedReads returns the reads that a commit's narrow writes may have made. Rule 5 moves on
// the reads that the session had, and never widens them.
func (m *memory) advancedReads(cm *commit) (reads []read) {
	for _, w := range cm.writes {
		if !m.narrow(w) {
			continue
		}
		if mayRead, mayFetch, fetched := m.footing(cm, w.shard); mayRead {
			r := m.readOfWrite(cm, w)
			r.sure, r.advanced, r.permitsNothing = r.sure && fetched && !cm.takesShard(), true, !mayFetch
			reads = append(reads, r)
		}
	}
	return reads
}

// weigh notes whether a commit that had an outcome was a decision under rule 4.
func (m *memory) weigh(cm *commit) {
	sighted := func(w write) bool { return !w.blind }
	if cm.verdict != accepted && !cm.verdict.finding() || slices.ContainsFunc(cm.writes, sighted) {
		return
	}
	// Only a strict check can be sure that the server knew of a fetch's delivery.
	cm.mayBeNoDecision, cm.noDecision = cm.take != nil || m.afterFault(lostSecondReport), len(cm.writes) == 0
	for _, w := range cm.writes {
		_, mayFetch, fetched := m.footing(cm, w.shard)
		cm.mayBeNoDecision, cm.noDecision = cm.mayBeNoDecision || !fetched, cm.noDecision || !mayFetch
	}
}

// rereads reports whether a replay of an attempt's outcome is a read, as its first answer was.
func (m *memory) rereads(id opID) bool { return m.detail(id).take != nil || m.verdictOf(id).finding() }
