package check

import (
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// A fork or a join gives its session reads that help nothing. They too are bounded from both sides. It may have
// brought any that its source ever had, and must have brought those that the source itself made, and had all the while.

// A selection is the shards and listings that a launcher's request names.
type selection struct {
	*history.Handoff
	subjects []subjectID // in order
}

func (t *table) selectionOf(h *history.Handoff) (s selection) {
	if s.Handoff = h; h != nil {
		s.subjects = convert(h.Names, func(name string) subjectID { return subjectOf(t.names.id(name), readgate.ValidPrefix(name)) })
		slices.Sort(s.subjects)
	}
	return s
}

// has is false for every subject in a plain reset.
func (s selection) has(id subjectID) bool {
	_, named := slices.BinarySearch(s.subjects, id)
	return named || s.Handoff != nil && s.All
}

// ends returns a test for the resets that do not keep a subject's reads.
func ends(id subjectID) func(reset) bool { return func(x reset) bool { return !x.kept.has(id) } }

// mends reports whether a reset can make a pruned session usable.
func (x reset) mends() bool { return x.kept.Handoff == nil }

// foldCopies returns each fork or join that may have taken effect, as a commit with no writes. Those with the same key are one.
func (c *checker) foldCopies(s *session, ids []opID) (copies []*commit) {
	byKey := map[string]*commit{}
	for _, id := range ids {
		this := &commit{span: c.spanOf(s, id), detail: c.detail(id), op: id, verdict: c.verdictOf(id), session: s, pending: allTime}
		switch first := byKey[this.key]; {
		case this.verdict != accepted && this.verdict != unknown:
		case first == nil || this.key == "":
			byKey[this.key], copies = this, append(copies, this)
		default:
			if first.span = (span{min(first.start, this.start), min(first.end, this.end)}); this.verdict == accepted {
				first.detail, first.op, first.verdict = this.detail, id, accepted
			}
		}
	}
	return copies
}

// A heritage is what forks and joins have brought a session, besides the reads of appendCopied.
type heritage struct {
	parts  []partRead
	pruned []*commit
}

// handOver gives each session its heritage.
func (c *checker) handOver() {
	sources := map[string]*memory{}
	for i := range c.sessions {
		for _, k := range c.sessions[i].copies {
			if id, known := c.sessionNames.ids[k.named.From]; known && sources[k.named.From] == nil {
				sources[k.named.From] = c.buildMemory(&c.sessions[id])
			}
		}
	}
	if c.forked = sources; len(sources) == 0 {
		return
	}
	inParallel(c.sessions, func(s *session) {
		for _, k := range s.copies {
			c.eachSource(k.named.From, map[string]bool{}, func(from *memory) { s.heritage.addPossible(k, from) })
			if from := c.sureSource(k); from != nil && (k.named.Pruned || from.refusedBefore(k) != nil) {
				s.heritage.pruned = append(s.heritage.pruned, k)
			} else if from != nil {
				s.heritage.addSure(k, from)
			}
		}
	})
	inParallel(c.sessions, func(s *session) {
		s.counts = Counts{}
		s.addParts(s.heritage.parts)
		s.pruned = newTimeline(slices.Concat(s.pruned.closed, s.heritage.pruned))
	})
}

// eachSource visits a session that was copied, and those that it had copied in turn.
func (c *checker) eachSource(name string, visited map[string]bool, visit func(*memory)) {
	from := c.forked[name]
	if from == nil || visited[name] {
		return
	}
	visited[name] = true
	visit(from)
	for _, earlier := range from.copies {
		c.eachSource(earlier.named.From, visited, visit)
	}
}

// sureSource returns the source of a copy that was answered, if their times compare exactly; or nil.
func (c *checker) sureSource(k *commit) *memory {
	if from := c.forked[k.named.From]; from != nil && k.verdict == accepted && from.clock == k.session.clock {
		return from
	}
	return nil
}

// appendCopied adds the reads that a session's copies may have brought, and again those that they must have.
// They are worked out for each check of the session, since a fleet's forks copy more reads than memory holds.
func (c *checker) appendCopied(reads []read, s *session) []read {
	for _, k := range s.copies {
		c.eachSource(k.named.From, map[string]bool{}, func(from *memory) {
			for i := range from.subjects {
				if sub := &from.subjects[i]; k.named.has(sub.id) {
					reads = append(reads, read{span: k.span, subject: sub.id, op: k.op, copied: true, original: from.oldestRead(sub)})
				}
			}
		})
		from := c.sureSource(k)
		if from == nil || slices.Contains(s.heritage.pruned, k) {
			continue
		}
		for i := range from.subjects {
			sub := &from.subjects[i]
			j := slices.IndexFunc(sub.reads.closed, func(r *read) bool {
				return k.named.has(sub.id) && r.sure && r.end < k.start && (!sub.id.listing() || !from.byTake(r)) &&
					from.mustCount(sub, r, step{nanos: never, position: beyond}, k)
			})
			if j >= 0 {
				r := sub.reads.closed[j]
				reads = append(reads, read{span: k.span, subject: sub.id, op: k.op, version: r.version, sure: true, copied: true, original: r})
			}
		}
	}
	return reads
}

// addPossible adds the parts that a copy may have brought from a session.
func (h *heritage) addPossible(k *commit, from *memory) {
	for shard, questions := range from.parts {
		for q := range questions {
			if k.named.has(subjectAsked(shard, q)) {
				h.parts = append(h.parts, partRead{span: k.span, op: k.op, shard: shard, Question: q})
			}
		}
	}
}

// oldestRead returns the read of a subject that may be the oldest, or nil if that is a take's, which a replay can make any age.
func (m *memory) oldestRead(sub *subject) (oldest *read) {
	if sub.reads.has(allTime, func(r *read) bool {
		if oldest == nil || r.start < oldest.start {
			oldest = r
		}
		return m.byTake(r)
	}) {
		return nil
	}
	return oldest
}

// addSure adds the parts that a copy which was answered must have brought.
func (h *heritage) addSure(k *commit, from *memory) {
	for shard, questions := range from.parts {
		for q, reads := range questions {
			for _, r := range reads.closed {
				if !r.sure || !k.named.has(subjectAsked(shard, q)) || r.end >= k.start || from.partMayBeGone(r, k, nil) {
					continue
				}
				page, replaced := r.page, false
				if page != nil && page.follows {
					page = new(*page)
					page.position, replaced = from.followed(r, k, func(g *partRead) bool { return g.end < k.start })
				}
				if !replaced {
					h.parts = append(h.parts, partRead{span: k.span, op: k.op, shard: shard, Question: q, sure: true, shown: from.answerTo(r), version: r.version, page: page})
				}
			}
		}
	}
}

// namesReserve reports whether an entry can be a copy in reserve. That was stale before the session wrote its shard, so no write was
// checked against it. Rule 5 therefore ends it only together with a fetch of the session's own.
func (m *memory) namesReserve(sub *subject, cm *commit, e staleEntry) bool {
	isReserve := func(r *read) bool {
		ends := func(w *read) bool {
			old := m.shards[e.subject.name()].met(w.write)
			fetches := func(g *read) bool { return g.sure && g.whole && g.write == nil && g.start >= r.end && g.end <= w.start }
			return w.sure && (old != nil && old.position <= e.read || sub.reads.has(span{r.end, w.start}, fetches))
		}
		since := span{r.start, cm.end}
		return r.copied && !r.sure && sub.writes.has(since, anything) && !sub.writes.has(since, ends)
	}
	unwritten := &subject{id: sub.id, reads: sub.reads}
	return m.mayCount(unwritten, cm, isReserve) || sub.reads.has(m.unretired(unwritten, cm), isReserve) && m.afterFault(lostSecondReport)
}

// refusedBefore returns the request which shows that the session was pruned when a commit was sent, and still is; or nil.
func (m *memory) refusedBefore(cm *commit) *commit {
	if p, ok := m.pruned.lastBefore(cm.start, anything); ok && !m.resets.has(span{p.start, cm.end}, reset.mends) {
		return p
	}
	return nil
}
