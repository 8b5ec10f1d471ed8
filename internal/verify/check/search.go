package check

// A search is a question about a folder, so it is kept among its session's parts, under its prefix. Its answer
// names its position, and so can be held against each shard's text there. This file has what differs from a part.

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/verify/history"
)

// searchFetch is the kind of a row that is a search.
const searchFetch = partFetch + 1

// These are from docs/conflicts.md and docs/design/input.md.
const maxShownLines, maxShownLineBytes, maxKeptAnswers = 100, 500, 8

// A searchPage is the request and the answer of such a row.
type searchPage struct {
	history.Search
	prefix   nameID
	after    string
	position readgate.Position
	matches  []history.Match
	full     bool
	follows  bool // it is a page of the feed, to which each version makes a difference
	since    readgate.Position
}

// Question returns what the page answers.
func (p *searchPage) Question() history.Question {
	if p.follows {
		return history.Question{Kind: history.Followed}
	}
	return p.Search.Question()
}

func (p *searchPage) showsLines() bool { return p.Text != "" && !p.NamesOnly }

// subjectAsked returns the shard or the folder that a question is about.
func subjectAsked(name nameID, q history.Question) subjectID {
	return subjectOf(name, q.OfFolder())
}

// addSearch makes the next row that of a search.
func (t *table) addSearch(r *row, op *history.Op) {
	r.kind, r.version, r.flag = searchFetch, op.Position, op.Unseen
	t.searches[opID(t.rowCount)] = &searchPage{op.Part.Search(), r.shard, op.Cursor, op.Position, slices.Clone(op.Matches), op.More && !op.Unknown(), op.Part.Kind == history.Followed, op.Version}
}

// addMatches gives each version that a search showed a row of its own, as a HEAD.
func (t *table) addMatches(search opID, matches []history.Match) {
	for _, match := range matches {
		if of, shard := *t.row(search), t.names.id(match.Shard); match.Version != 0 && of.status == http.StatusOK {
			t.add(of.source, shard, &history.Op{Kind: history.Head, StartNanos: of.start, EndNanos: of.end, Status: http.StatusOK, Version: match.Version})
			t.row(opID(t.rowCount - 1)).session = of.session
		}
	}
}

// lostMatches returns the reads that a search may have made, if its answer was lost.
func (m *memory) lostMatches(search opID) (reads []read) {
	if page := m.searches[search]; m.row(search).unknown() && page.showsLines() {
		for _, sh := range m.covered(page) {
			reads = append(reads, read{span: m.spanOf(m.session, search), subject: subjectOf(sh.name, false), op: search})
		}
	}
	return reads
}

// covered returns the shards of which a page tells, in order.
func (c *checker) covered(p *searchPage) (shards []*shard) {
	for _, sh := range c.above(c.folders[p.prefix].shards, p.after) {
		name := c.name(sh.name)
		if p.full && len(p.matches) > 0 && name > p.matches[len(p.matches)-1].Shard {
			break
		}
		if fits, _ := path.Match(p.Glob, path.Base(name)); fits || p.Glob == "" {
			shards = append(shards, sh)
		}
	}
	return shards
}

// shownOf returns what a page has of a shard that it covers.
func (c *checker) shownOf(p *searchPage, sh *shard) (answer, readgate.Position) {
	for _, match := range p.matches {
		if match.Shard == c.name(sh.name) {
			return answer{found, history.Sum([]byte(match.Lines))}, match.Version
		}
	}
	return answer{outcome: missing}, 0
}

// findIn returns what a version adds to the page.
func (p *searchPage) findIn(v *version) answer {
	switch {
	case p.follows:
		return answer{found, history.Sum(fmt.Append(nil, v.position))}
	case v.presence == absent:
		return answer{outcome: missing}
	case v.presence == present && p.Text == "":
		return answer{found, history.Sum(nil)}
	case v.text == nil || !plain(v.text.text()):
		return answer{}
	}
	var lines []string
	for line := range strings.Lines(v.text.text()) {
		if strings.Contains(line, p.Text) {
			lines = append(lines, strings.TrimSuffix(line, "\n")+"\n")
		}
	}
	switch {
	case lines == nil:
		return answer{outcome: missing}
	case p.NamesOnly:
		lines = nil
	case len(lines) >= maxShownLines || slices.ContainsFunc(lines, func(line string) bool { return len(line) > maxShownLineBytes }):
		return answer{}
	}
	return answer{found, history.Sum([]byte(strings.Join(lines, "")))}
}

// checkSearch checks a search's answer, and that no commit was accepted for which it counted and had changed.
func (m *memory) checkSearch(r *partRead) {
	if r.page.follows && r.page.full { // it only moves on a read that it continues
		return
	}
	shards := m.covered(r.page)
	if m.row(r.op).kind == searchFetch && !r.page.follows && !m.checkMatches(r, shards) {
		return
	}
	for _, cm := range m.judged {
		if cm.start <= r.end {
			continue
		} else if m.partMayBeGone(r, cm, nil) {
			return
		}
		page, replaced := *r.page, false
		if page.follows {
			if page.position, replaced = m.followed(r, cm, anything); replaced {
				return
			}
		}
		for i := 0; i < len(shards) && cm.verdict == accepted; i++ {
			if v := m.changedByOthers(&page, shards[i], cm); v != nil {
				m.violation(StaleAccepted, ops(r.op, v.witness, cm.op),
					"the commit at position %d was accepted, though its search of %q went stale by %d", cm.position, m.name(r.shard), v.position)
				return
			}
		}
	}
}

// followed returns how far later pages may have moved a read of the feed on by a commit's arrival, skipping no other session's write.
// It stops at one that may have reached the present, if that passes the test for a read of its own.
func (m *memory) followed(r *partRead, cm *commit, standsAlone func(*partRead) bool) (_ readgate.Position, replaced bool) {
	missed := func(after, through readgate.Position) bool {
		return slices.ContainsFunc(m.covered(r.page), func(sh *shard) bool {
			return slices.ContainsFunc(sh.since(after), func(v version) bool { return v.position <= through && v.by != nil && v.by.session != m.session })
		})
	}
	for reached := r.page.position; ; {
		from := reached
		complete := m.parts[r.shard][r.Question].has(span{r.start, cm.end}, func(g *partRead) bool {
			page := m.searches[g.op]
			if g == r || page == nil || !g.whole || g.start > cm.arrivedBy() || missed(reached, page.since) {
				return false
			}
			if !page.full && standsAlone(g) {
				return true
			}
			if reached = max(reached, page.position); !g.sure {
				reached = max(reached, m.lastWriteBy(r.page, cm.everywhere().end))
			}
			return false
		})
		if complete || reached == from {
			return reached, complete
		}
	}
}

// lastWriteBy returns the latest version that any shard of a page may have had by a time.
func (m *memory) lastWriteBy(p *searchPage, nanos int64) (last readgate.Position) {
	for _, sh := range m.covered(p) {
		for _, v := range sh.since(max(last, p.position)) {
			if v.start <= nanos {
				last = v.position
			}
		}
	}
	return last
}

// checkMatches reports whether a page is right about each shard at its position, and that position was current.
func (m *memory) checkMatches(r *partRead, shards []*shard) bool {
	p, shownCount := r.page, 0
	m.counts.Reads++
	if proof := m.order.settled(p.position+1, m.clock); proof.nanos < r.start {
		m.violation(OldRead, ops(proof.op, r.op), "a search is of position %d, after %d was settled", p.position, proof.position)
	}
	for _, sh := range shards {
		shown, at := m.shownOf(p, sh)
		if shown.outcome == found {
			shownCount++
		}
		v := &sh.versions[len(sh.versions)-len(sh.since(p.position))-1]
		if sh.doubt(r.end+m.clock.uncertaintyNanos) == 0 && (p.findIn(v).differs(shown) || at != 0 && at != v.position) {
			m.violation(WrongSearch, ops(v.witness, r.op), "a search is wrong about %q", m.name(sh.name))
			return false
		}
	}
	if shownCount != len(p.matches) || p.Limit > 0 && shownCount > p.Limit {
		m.violation(WrongSearch, ops(r.op), "a page has a shard twice, one that it does not select, or too many")
		return false
	}
	return true
}

// changedByOthers returns a version by which other sessions had surely changed what a shard adds to a page, as an accepted commit found it; or nil.
func (m *memory) changedByOthers(p *searchPage, sh *shard, cm *commit) *version {
	versions := sh.since(p.position)
	versions = versions[:max(0, len(versions)-len(sh.since(cm.position-1)))]
	known, _ := m.shownOf(p, sh)
	if len(versions) == 0 || sh.doubt(cm.everywhere().end) != 0 || !p.findIn(&versions[len(versions)-1]).differs(known) {
		return nil
	}
	mayBeOwn := func(v *version) bool { return v.by == nil || v.by.session == m.session }
	for i := range versions {
		if v := &versions[i]; mayBeOwn(v) {
			known = p.findIn(v)
		} else if (i+1 == len(versions) || mayBeOwn(&versions[i+1])) && p.findIn(v).differs(known) {
			return v
		}
	}
	return nil
}

// checkStaleSearch checks an entry of a stale_read. It reports whether the search may have had another answer, or been beyond checking.
func (m *memory) checkStaleSearch(cm *commit, e stalePart) (needed bool) {
	prefix, answers := e.subject.name(), 0
	// What a name has written may be taken for an earlier memory's, or its author be forgotten.
	ownCommit := m.order.at(e.current) != nil && m.order.at(e.current).session == m.session && m.order.at(e.current).end < cm.start
	mayDisown := m.resets.has(allTime, anything) || m.excuses(forgottenAuthor, m.Forgets && len(m.copies) > 0 || m.Evicts && !ownCommit)
	mayBeStale := func(r *partRead) bool {
		answers++
		return r.page == nil || m.row(r.op).kind == searchFetch && !r.whole || answers > maxKeptAnswers ||
			slices.ContainsFunc(m.covered(r.page), func(sh *shard) bool {
				shown, _ := m.shownOf(r.page, sh)
				differs, byOthers := false, mayDisown
				for _, v := range sh.since(r.page.position) {
					if v.start <= cm.everywhere().end {
						differs, byOthers = differs || r.page.findIn(&v) != shown, byOthers || v.by == nil || v.by.session != m.session
					}
				}
				return differs && byOthers || sh.doubt(cm.everywhere().end) != 0
			})
	}
	switch {
	case !m.mayCountPart(prefix, e.Question, cm, anything):
		m.violation(UnjustifiedRejection, ops(cm.op), "no %v of %q counts", e.Question, m.name(prefix))
	case m.mayCountPart(prefix, e.Question, cm, mayBeStale):
		return true
	case m.excuses(trimmedRecord, e.Kind == history.Followed && !m.KeepsRecord): // it is stale too if the record no longer reaches back to it
	case !m.afterFault(sameAnswer):
		m.violation(UnjustifiedRejection, ops(cm.op), "no other session has changed the answer to the %v of %q", e.Question, m.name(prefix))
	}
	return false
}
