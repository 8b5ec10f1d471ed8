package check

import (
	"net/http"
	"slices"
	"sort"

	"readgate"
	"readgate/internal/verify/history"
)

// A partRead is a read of a part. It is current for as long as its question has the same answer.
type partRead struct {
	span
	op    opID
	shard nameID
	history.Question
	sure  bool // the agent got the answer; otherwise it may count or not
	whole bool // it may replace older reads of its question, and permit edits
	// perhaps is set for a refused take, which may have read the whole shard instead.
	perhaps bool
	// shown is the answer, unless only the version tells it. The version is 0 for a finding.
	shown   answer
	version readgate.Position
	page    *searchPage // takes their place for a search that is sure
}

// partReads holds a session's reads of one shard's parts.
type partReads map[history.Question]*timeline[*partRead]

func permitsEdits(q history.Question) bool {
	return q.Kind != history.Outline && q.Kind != history.Bound
}

// gatherParts collects the reads of parts that the session made or may have made.
func (c *checker) gatherParts(s *session) {
	var reads []partRead
	for _, id := range s.ops {
		for _, r := range c.partReadsOf(id) {
			r.span, r.op, r.sure = c.spanOf(s, id), id, !c.row(id).unknown() && !r.perhaps
			reads = append(reads, r)
		}
	}
	s.addParts(reads)
}

func (s *session) addParts(reads []partRead) {
	for i := range reads {
		r := &reads[i]
		if s.parts == nil {
			s.parts = map[nameID]partReads{}
		}
		if s.parts[r.shard] == nil {
			s.parts[r.shard] = partReads{}
		}
		if s.parts[r.shard][r.Question] == nil {
			s.parts[r.shard][r.Question] = &timeline[*partRead]{}
		}
		all := s.parts[r.shard][r.Question]
		all.open = append(all.open, r) // until it is sorted
	}
	for _, questions := range s.parts {
		for _, all := range questions {
			*all = newTimeline(slices.Concat(all.closed, all.open))
		}
	}
}

func (c *checker) partReadsOf(id opID) (reads []partRead) {
	r := c.row(id)
	if r.kind == partFetch && (r.unknown() || r.showsVersion()) {
		asked := c.asked[id]
		return []partRead{{
			shard: r.shard, Question: asked.Question, shown: c.answerOf(id), version: r.version,
			whole: asked.method == history.Get && !r.flag && r.status < http.StatusInternalServerError,
		}}
	}
	if r.kind == searchFetch && (r.unknown() || r.status == http.StatusOK) {
		read := partRead{shard: r.shard, Question: c.searches[id].Question(), whole: !r.flag && r.status < http.StatusInternalServerError}
		if !r.unknown() {
			read.page = c.searches[id]
		}
		return []partRead{read}
	}
	if r.kind != history.Commit {
		return nil
	}
	d, v := c.detail(id), c.verdictOf(id)
	for _, w := range d.writes {
		if q, ok := d.finds(w); ok && (v == unknown || v == nothingToTake || v == outOfBounds && slices.Contains(d.shards, w.shard)) {
			reads = append(reads, partRead{shard: w.shard, Question: q, shown: answer{outcome: findingOf(q)}})
		}
	}
	switch {
	case !d.takesLine():
	case v == unfit:
		q, _ := d.finds(d.writes[0])
		reads = append(reads, partRead{shard: d.writes[0].shard, Question: q, perhaps: true})
	case v == accepted:
		reads = append(reads, partRead{shard: d.writes[0].shard, Question: history.Question{Kind: history.Line, Text: d.take.taken}, whole: true, version: r.version})
	case v == unknown:
		reads = append(reads, partRead{shard: d.writes[0].shard, Question: anyLine, whole: true})
	}
	return reads
}

// anyLine stands for the line of a take whose answer was lost. It has no answer that the checker can tell.
var anyLine = history.Question{Kind: "any line"}

func (c *checker) answerOf(id opID) answer {
	switch r := c.row(id); {
	case r.status == http.StatusOK && r.digest() != history.Digest{}:
		return answer{found, r.digest()}
	case r.status == http.StatusNotFound:
		return answer{outcome: missing}
	case c.code(id) == "ambiguous_part":
		return answer{outcome: ambiguous}
	case c.code(id) == "wrong_format":
		return answer{outcome: wrongFormat}
	}
	return answer{}
}

// finds returns the question that a write answers if its verdict is a finding.
func (d *detail) finds(w write) (history.Question, bool) {
	switch {
	case d.takesLine():
		return history.Question{Kind: history.Lines, Text: d.take.Old}, true
	case w.change != nil && w.change.Add != nil:
		return w.change.Add.Question(), true
	}
	return history.Question{}, false
}

// findingOf returns how a finding answers its question: the bound is broken, or there is no such line.
func findingOf(q history.Question) outcome {
	if q.Kind == history.Bound {
		return found
	}
	return missing
}

// checkFinding checks that an out_of_bounds or a nothing_to_take was true at some time during its commit.
func (m *memory) checkFinding(cm *commit) {
	if cm.takesShard() {
		m.checkEmptyFolder(cm)
		return
	}
	mayBeTrue := func(r partRead) bool {
		sh := &m.shards[r.shard]
		return sh.doubt(cm.everywhere().end) != 0 ||
			slices.ContainsFunc(m.during(sh, cm.span, m.clock), func(v version) bool { return !v.ask(r.Question).differs(r.shown) })
	}
	if !slices.ContainsFunc(m.partReadsOf(cm.op), mayBeTrue) {
		m.violation(UnjustifiedRejection, ops(cm.op), "the change fitted its shard all the while")
	}
}

// checkPartRead checks a part's answer, and that no commit was accepted for which it counted and had changed.
func (m *memory) checkPartRead(r *partRead) {
	sh, want := &m.shards[r.shard], m.answerTo(r)
	if m.row(r.op).kind == partFetch {
		m.counts.Reads++
		m.checkCurrent(m.subject(subjectOf(r.shard, false)), r.version, r.span, r.op)
		if sh.askAt(r.version, r.Question).differs(r.shown) {
			m.violation(WrongPart, ops(r.op), "version %d of %q gives another answer", r.version, m.name(r.shard))
			return
		}
	}
	advancedBy := map[*commit]bool{}
	for _, cm := range m.judged[sort.Search(len(m.judged), func(i int) bool { return m.judged[i].end > r.end }):] {
		if cm.start <= r.end {
			continue
		}
		if m.partMayBeGone(r, cm, advancedBy) {
			return
		}
		if cm.verdict != accepted {
			continue
		}
		if v := sh.met(cm); v != nil && v.ask(r.Question).differs(want) {
			m.violation(StaleAccepted, ops(r.op, v.witness, cm.op),
				"the commit at position %d was accepted, though its read of %v in %q had gone stale", cm.position, r.Question, m.name(r.shard))
			return
		}
		if _, writes := cm.write(r.shard); writes { // rule 5
			if _, mayFetch, _ := m.footing(cm, r.shard); mayFetch || r.Kind == history.Bound {
				return
			}
			want, advancedBy[cm] = sh.askAt(cm.position, r.Question), true
		}
	}
}

func (m *memory) answerTo(r *partRead) answer {
	if r.shown.outcome == untold && r.sure {
		return m.shards[r.shard].askAt(r.version, r.Question)
	}
	return r.shown
}

// partMayBeGone reports whether a part's read may have ended before a commit, or been moved on by
// any write of its session but the given ones.
func (m *memory) partMayBeGone(r *partRead, cm *commit, advancedBy map[*commit]bool) bool {
	between := span{r.start, cm.end}
	madeIt := func(d *commit) bool { return m.row(r.op).kind == history.Commit && d.key == m.detail(r.op).key }
	moves := func(d *commit) bool {
		w, writes := d.write(r.shard)
		if !writes || madeIt(d) {
			return false
		}
		q, _ := d.finds(w)
		repeats := q == r.Question && r.shown.outcome == findingOf(q)
		return repeats || d != cm && (d.verdict == accepted || d.verdict == unknown) && (!advancedBy[d] || d.end >= cm.start)
	}
	replaces := func(g span, op opID, whole bool) bool {
		return (whole || m.mayBeEchoed(op, cm)) && g.start <= cm.arrivedBy() &&
			m.deciding.has(span{r.start, min(g.end, cm.end)}, func(d *commit) bool { return d != cm && !d.noDecision && !m.showed(d, r.op) })
	}
	follows := r.page != nil && r.page.follows
	return m.resets.has(between, ends(subjectAsked(r.shard, r.Question))) || // rule 7
		m.retiring.has(between, func(d *commit) bool { return d != cm }) || // rule 8
		m.deciding.has(between, moves) || // rules 5 and 12
		(!follows || !m.KeepsRecord) && m.parts[r.shard][r.Question].has(between, func(g *partRead) bool { return g != r && replaces(g.span, g.op, g.whole) }) || // rule 4
		m.subject(subjectOf(r.shard, false)).reads.has(between, func(g *read) bool { return replaces(g.span, g.op, g.whole) })
}

// mayCountPart reports whether a read of a question that passes the test may count for a commit, as far as resets go.
func (m *memory) mayCountPart(shard nameID, q history.Question, cm *commit, test func(*partRead) bool) bool {
	reads, sub := m.parts[shard][q], &subject{id: subjectAsked(shard, q)}
	counted := m.unretired(sub, cm)
	if cm.verdict == accepted {
		counted = m.unreset(sub, cm)
	} else if m.mayCarryOver(counted) {
		counted.start = dawn
	}
	return reads != nil && reads.has(counted, test)
}

// mayPermit reports whether a read that counts for a commit may have shown it text to edit.
func (m *memory) mayPermit(r *partRead, cm *commit) bool {
	return (r.whole || m.mayBeEchoed(r.op, cm)) && r.start <= cm.arrivedBy() && (r.shown.outcome == found || r.shown.outcome == untold)
}

// permittedByPart reports whether an accepted write can be edits that lie inside parts which its session had read.
func (m *memory) permittedByPart(cm *commit, w write) bool {
	if !w.partial || w.blind || m.parts[w.shard] == nil {
		return false
	}
	permits := func(r *partRead) bool { return m.mayPermit(r, cm) }
	old := m.shards[w.shard].met(cm)
	for q := range m.parts[w.shard] {
		if !permitsEdits(q) || !m.mayCountPart(w.shard, q, cm, permits) {
			continue
		}
		if old == nil || old.text == nil || w.change == nil {
			return true
		}
		// Only the first edit is made on a text that any version had.
		text := old.text.text()
		extents, result := locate(text, q)
		if result == untold || slices.ContainsFunc(extents, func(e extent) bool { return occurrences(text, e, w.change.Edits[0].Old) != nil }) {
			return true
		}
	}
	return false
}

// checkStaleParts checks the entries of a stale_read that name parts. It reports whether any of those may have had another answer.
func (m *memory) checkStaleParts(cm *commit) (needed bool) {
	for _, e := range cm.staleParts {
		if e.OfFolder() {
			needed = m.checkStaleSearch(cm, e) || needed
			continue
		}
		name := e.subject.name()
		sh := &m.shards[name]
		m.checkCurrent(m.subject(e.subject), e.current, cm.span, cm.op)
		now := sh.askAt(e.current, e.Question)
		// A missing part may have become a missing shard, which is another answer to the server.
		mayDiffer := func(then answer) bool { return then != now || now.outcome == untold || now.outcome == missing }
		switch {
		case e.Kind == history.Line && m.mayCountPart(name, anyLine, cm, anything):
			needed = true
		case m.mayHaveRetold(cm, e.staleEntry, e.Question) && mayDiffer(sh.askAt(e.read, e.Question)):
			needed = true
		case !m.mayCountPart(name, e.Question, cm, anything):
			m.violation(UnjustifiedRejection, ops(cm.op), "no read of %v in %q counts", e.Question, m.name(name))
		case mayDiffer(sh.askAt(e.read, e.Question)),
			m.mayCountPart(name, e.Question, cm, func(r *partRead) bool {
				return r.end >= cm.firstSent || !r.whole || r.version > e.read && mayDiffer(m.answerTo(r))
			}):
			needed = true
		case !m.afterFault(sameAnswer):
			m.violation(UnjustifiedRejection, ops(cm.op), "%v in %q has the answer that was read", e.Question, m.name(name))
		}
	}
	return needed
}

// mayHaveRetold reports whether an entry of a stale_read can be the read of a refused edit that was held to a part.
func (m *memory) mayHaveRetold(cm *commit, e staleEntry, q history.Question) bool {
	shard := e.subject.name()
	sub := m.subject(subjectOf(shard, false))
	edits := func(w write) bool { return w.shard == shard && w.partial && !w.blind }
	return permitsEdits(q) && sub.reads.has(m.unretired(sub, cm), func(r *read) bool {
		return r.refusal && !m.verdictOf(r.op).rejection() && slices.ContainsFunc(m.detail(r.op).writes, edits) &&
			m.mayBeHeldTo(r.op, shard, q) && m.mayHaveMet(r, e)
	})
}

// mayBeHeldTo reports whether the read of a part may have permitted an attempt's edits.
func (m *memory) mayBeHeldTo(id opID, shard nameID, q history.Question) bool {
	attempt := &commit{span: m.spanOf(m.session, id), detail: m.detail(id), op: id, pending: allTime, earliest: never}
	for _, other := range m.ops { // any of its copies may have dated it
		if m.sameKey(other, id) {
			earliest, _ := m.earliestOf(m.session, other)
			attempt.earliest = min(attempt.earliest, earliest)
		}
	}
	return m.mayCountPart(shard, q, attempt, func(r *partRead) bool { return m.mayPermit(r, attempt) })
}
