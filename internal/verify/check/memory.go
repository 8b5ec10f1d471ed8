package check

import (
	"cmp"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// A memory applies the read rules to one session. From outside one cannot always
// tell which reads count for a commit, so it bounds them from both sides: those
// that must count can convict an accept, and those that may count can justify a
// rejection.
type memory struct {
	*checker
	*session
	subjects []subject // by id

	deciding timeline[*commit] // may have had an outcome
	retiring timeline[*commit] // may have been accepted, in scope commit
	judged   []*commit         // were validated for sure; by end
	// longestNanos is the longest that any of the judged took.
	longestNanos int64
}

// A subject is all of a session's reads of one shard or prefix.
type subject struct {
	id     subjectID
	reads  timeline[*read] // with the writes
	writes timeline[*read] // the reads that its own writes made (rule 5)
}

type read struct {
	span
	subject subjectID
	op      opID
	version readgate.Position
	// sure is set if the agent got the answer, or if the write made a known
	// version. Otherwise the read may or may not count, at any version.
	sure bool
	// whole marks a Get or a first page that the server may take to have arrived.
	// Only these replace other reads (rule 4).
	whole bool
	write *commit
	// advanced marks the read of a narrow write, which permits no more than the session's reads before it did.
	advanced, permitsNothing bool
	// unshown marks what a rejection or a refusal may have recorded, and copied a read from a fork or a join. If that is sure, it has its original, and otherwise the oldest that it may have, if any is known.
	unshown, copied bool
	original        *read
	refusal         bool // see refusals.go
}

func (c *checker) buildMemory(s *session) *memory {
	m := &memory{checker: c, session: s}
	reads := make([]read, 0, len(s.ops))
	for _, id := range s.ops {
		if r, ok := m.fetch(id); ok {
			reads = append(reads, r)
		} else if m.row(id).kind == history.Commit && m.detail(id).takesShard() {
			reads = append(reads, m.takeReads(id)...)
		} else if m.row(id).kind == searchFetch {
			reads = append(reads, m.lostMatches(id)...)
		}
		if m.row(id).kind == history.Commit {
			reads = append(reads, m.refusalReads(id)...)
		}
	}
	reads = c.appendCopied(reads, s)
	var deciding, retiring []*commit
	for _, cm := range s.commits {
		if cm.verdict != unknown {
			m.judged, m.longestNanos = append(m.judged, cm), max(m.longestNanos, cm.end-cm.start)
		}
		if cm.verdict != unfit {
			deciding = append(deciding, cm)
		}
		switch {
		case cm.verdict != accepted && cm.verdict != unknown:
		case s.scope == readgate.ScopeCommit:
			retiring = append(retiring, cm)
		default:
			for _, w := range cm.writes {
				if !m.narrow(w) {
					reads = append(reads, m.readOfWrite(cm, w))
				}
			}
		}
	}
	m.deciding, m.retiring, m.subjects = newTimeline(deciding), newTimeline(retiring), bySubject(reads)
	slices.SortFunc(m.judged, func(a, b *commit) int { return cmp.Compare(a.end, b.end) })
	plain := len(reads)
	for _, cm := range deciding {
		reads = append(reads, m.unshownReads(cm, m.subjects)...)
		if m.weigh(cm); s.scope != readgate.ScopeCommit && (cm.verdict == accepted || cm.verdict == unknown) {
			reads = append(reads, m.advancedReads(cm)...)
		}
	}
	if len(reads) > plain {
		m.subjects = bySubject(reads)
	}
	return m
}

// readOfWrite returns the read that rule 5 makes of a write.
func (m *memory) readOfWrite(cm *commit, w write) read {
	_, made := m.shards[w.shard].search(cm.position)
	return read{span: cm.span, subject: subjectOf(w.shard, false), op: cm.op, version: cm.position, sure: made && cm.verdict == accepted, write: cm}
}

// fetch returns the read that an op made or may have made (rule 1).
func (m *memory) fetch(id opID) (read, bool) {
	op := m.row(id)
	listing := op.kind == history.List
	sure := op.showsVersion() || listing && op.status == http.StatusOK
	if op.kind > history.List || !sure && !op.unknown() {
		return read{}, false
	}
	r := read{span: m.spanOf(m.session, id), subject: subjectOf(op.shard, listing), op: id, sure: sure}
	if sure {
		r.version = op.version
		m.counts.Reads++
	}
	// An answer can be written whole and still be lost on its way.
	r.whole = (sure || op.status == history.NoAnswer) && (op.kind == history.Get && !op.flag || listing && m.detail(id).key == "")
	return r, true
}

func bySubject(reads []read) (subjects []subject) {
	// Sorting plain integers is several times faster than sorting the reads.
	keys := make([]uint64, len(reads))
	for i := range reads {
		keys[i] = uint64(reads[i].subject)<<32 | uint64(i)
	}
	slices.Sort(keys)
	for rest := convert(keys, func(key uint64) *read { return &reads[uint32(key)] }); len(rest) > 0; {
		var writes []*read
		id, n := rest[0].subject, 0
		for ; n < len(rest) && rest[n].subject == id; n++ {
			if rest[n].write != nil {
				writes = append(writes, rest[n])
			}
		}
		subjects, rest = append(subjects, subject{id, newTimeline(rest[:n]), newTimeline(writes)}), rest[n:]
	}
	return subjects
}

func (m *memory) subject(id subjectID) *subject {
	if i, ok := slices.BinarySearchFunc(m.subjects, id, func(s subject, id subjectID) int { return cmp.Compare(s.id, id) }); ok {
		return &m.subjects[i]
	}
	return &subject{id: id}
}

// mustCount reports whether a sure read, answered before cm was sent, counts for
// it however the doubts in the history fall. The read went stale at a given step.
func (m *memory) mustCount(sub *subject, r *read, stale step, cm *commit) bool {
	between := span{r.start, cm.arrivedBy()} // what comes later takes no read from it (rule 11)
	validated := func(d *commit) bool {      // d may have been accepted with r among its reads
		if d == cm || d == r.write || r.write == nil && m.tooLate(r, d) {
			return false
		}
		return d.verdict == accepted && (d.position <= stale.position || m.mayOverlook(sub, stale.position, d)) ||
			d.verdict == unknown && d.start <= stale.nanos
	}
	replaces := func(g *read) bool {
		return g != r && (g.whole || m.mayBeEchoed(g.op, cm)) && !m.tooLate(g, cm) && m.mayReach(sub, g, r, between.end) &&
			m.deciding.has(span{r.start, min(g.end, between.end)}, func(d *commit) bool {
				return d != cm && (!d.noDecision || d == r.write) && !m.showed(d, r.op)
			})
	}
	mayEnd := func(x reset) bool { // a write that crosses with a reset may leave no read to keep
		return r.write != nil && r.end >= x.earliest || !x.kept.has(sub.id) && (r.write != nil || r.start <= x.arrivedBy)
	}
	return !m.retiring.has(between, validated) && // rule 8
		!sub.writes.has(between, func(w *read) bool { return validated(w.write) }) && // rule 5
		!sub.reads.has(between, replaces) && // rule 4
		!m.mayBeRetaken(r, span{r.start, cm.end}) &&
		!m.resets.has(span{r.start, cm.end}, mayEnd) // rule 7
}

// unretired returns the span that a read of the subject must touch if it is to
// count for cm. Those that ended earlier were surely reset or retired.
func (m *memory) unretired(sub *subject, cm *commit) span { return m.since(ends(sub.id), sub, cm) }

// unreset is unretired for a read that is to permit a write, which no reset keeps.
func (m *memory) unreset(sub *subject, cm *commit) span { return m.since(anything, sub, cm) }

func (m *memory) since(resets func(reset) bool, sub *subject, cm *commit) span {
	// Each ends only what came before its own arrival. Doubt can justify a rejection, and never an accept.
	from := func(earliest, start int64) int64 {
		if cm.verdict == accepted {
			return start
		}
		return min(earliest, start)
	}
	s, arrival := span{dawn, cm.end}, from(cm.earliest, cm.start)
	if x, ok := m.resets.lastBefore(arrival, resets); ok {
		s.start = from(x.earliest, x.start)
	}
	if d, ok := m.retiring.lastBefore(arrival, anything); ok {
		s.start = max(s.start, from(d.earliest, d.start))
	}
	if w, ok := sub.writes.lastBefore(arrival, func(w *read) bool { return w.sure }); ok {
		s.start = max(s.start, from(w.write.earliest, w.start))
	}
	return s
}

// mayCount reports whether a read that passes the test may count for cm under
// all of the rules, rule 4 included.
func (m *memory) mayCount(sub *subject, cm *commit, test func(*read) bool) bool {
	s := m.unretired(sub, cm)
	g, ok := sub.reads.lastBefore(cm.firstSent, func(g *read) bool { return g.sure && g.whole && m.finished(sub, g, cm) })
	if !ok {
		return sub.reads.has(s, test)
	}
	if d, ok := m.deciding.lastBefore(g.start, func(d *commit) bool { return !d.mayBeNoDecision }); ok {
		s.start = max(s.start, d.firstSent)
	}
	// A write's read belongs to the commit that made it, so it needs no other.
	return sub.reads.has(s, func(r *read) bool { return (r.write == nil || r.write.mayBeNoDecision || r.end >= g.start) && test(r) })
}
