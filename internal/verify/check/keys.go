package check

import (
	"cmp"
	"net/http"
	"slices"

	"readgate"
	"readgate/internal/verify/history"
)

// A verdict is what is known of how a commit ended.
type verdict uint8

const (
	unknown verdict = iota // it may have been decided either way, or may yet be
	accepted
	staleRead
	unreadTarget
	notYourTurn
	outOfBounds
	nothingToTake
	unfit   // a 412 or an edit's 422: no outcome, but no rejection outranked it
	pruned  // a 410 session_pruned
	refused // any other answer that applied nothing
)

func (v verdict) rejection() bool { return staleRead <= v && v <= notYourTurn }
func (v verdict) outcome() bool   { return v == accepted || v.rejection() || v.finding() }

// finding reports whether the verdict tells of the shards, and finds no fault with the session's reads.
func (v verdict) finding() bool { return v == outOfBounds || v == nothingToTake }

const maxPosition = 1<<53 - 1

// A commit is one request, however many attempts carried it. Its span covers its
// arrival and its verdict.
type commit struct {
	span
	*detail
	op       opID // the attempt that tells most
	verdict  verdict
	position readgate.Position // if accepted
	session  *session
	// pending is when the attempt that was judged is known to have been in the server's hands,
	// unanswered: at some time within this span. Without such knowledge it is all of time.
	pending span
	// earliest is where its span of doubt begins: the server cannot take it to have arrived before then.
	earliest int64
	// bounded is set if the history itself shows that, for every copy but those in flight that were sent after it.
	bounded bool
	// shownEarliest is earliest without the copies for which it does not.
	shownEarliest int64
	// firstSent is the start of the first copy that may have dated it.
	firstSent int64
	// vague is set if any copy that may have been judged is marked so, or may have arrived behind another.
	vague bool
	// These are set for a blind commit that rule 4 surely, or possibly, does not take for a decision.
	noDecision, mayBeNoDecision bool
}

// A reset is one request too. It arrived between earliest and arrivedBy, as far as the server can tell.
type reset struct {
	span
	earliest, arrivedBy int64
	kept                selection
}

// everywhere returns the commit's span by the reference clock.
func (cm *commit) everywhere() span { return cm.widen(cm.session.clock.uncertaintyNanos) }

func (cm *commit) write(shard nameID) (write, bool) {
	for _, w := range cm.writes {
		if w.shard == shard {
			return w, true
		}
	}
	return write{}, false
}

func (d *detail) namesStale(id subjectID) bool {
	return slices.ContainsFunc(d.stale, func(e staleEntry) bool { return e.subject == id })
}

func (c *checker) verdictOf(id opID) verdict {
	r, code := c.row(id), c.code(id)
	switch {
	case r.unknown():
		return unknown
	case r.status == http.StatusOK:
		return accepted
	case code == "stale_read":
		return staleRead
	case code == "unread_target":
		return unreadTarget
	case code == "not_your_turn":
		return notYourTurn
	case code == "out_of_bounds":
		return outOfBounds
	case code == "nothing_to_take":
		return nothingToTake
	case r.status == http.StatusPreconditionFailed, code == string(readgate.EditMismatch):
		return unfit
	case code == string(readgate.SessionPruned):
		return pruned
	default:
		return refused
	}
}

// gatherCommits folds the session's attempts into commits and resets.
func (c *checker) gatherCommits(s *session) {
	var attempts, prunings []*commit
	var resets, copies []opID
	for _, id := range s.ops {
		c.checkForm(id)
		switch r := c.row(id); r.kind {
		case history.Commit:
			a := &commit{span: c.spanOf(s, id), detail: c.detail(id), op: id, verdict: c.verdictOf(id), position: r.version, session: s, pending: c.pendingOf(s, id)}
			a.earliest, a.bounded = c.earliestOf(s, id)
			a.firstSent, a.shownEarliest, a.vague = a.start, a.start, a.markedVague
			if a.bounded {
				a.shownEarliest = a.earliest
			}
			attempts = append(attempts, a)
			if a.verdict == pruned {
				prunings = append(prunings, a)
			}
		case history.Reset:
			resets = append(resets, id)
		case history.Copy:
			copies = append(copies, id)
		}
	}
	s.resets, s.pruned, s.copies = newTimeline(c.foldResets(s, resets)), newTimeline(prunings), c.foldCopies(s, copies)

	slices.SortFunc(attempts, func(a, b *commit) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.start, b.start))
	})
	for len(attempts) > 0 {
		n := 1
		for n < len(attempts) && attempts[0].key != "" && attempts[n].key == attempts[0].key {
			n++
		}
		c.foldKey(s, attempts[:n])
		attempts = attempts[n:]
	}
}

// foldResets returns each reset that may have taken effect. Those
// with the same key are one, so a replay cannot excuse a forgotten read.
func (c *checker) foldResets(s *session, ids []opID) (resets []reset) {
	byKey := map[string]int{}
	for _, id := range ids {
		if r := c.row(id); r.status != http.StatusNoContent && !r.unknown() {
			continue
		}
		this, key := reset{span: c.spanOf(s, id), kept: c.detail(id).named}, c.detail(id).key
		this.earliest, _ = c.earliestOf(s, id)
		this.arrivedBy = min(c.pendingOf(s, id).end, this.end)
		if i, ok := byKey[key]; ok && key != "" {
			all := &resets[i]
			all.span = span{min(all.start, this.start), min(all.end, this.end)}
			all.earliest, all.arrivedBy = min(all.earliest, this.earliest), max(all.arrivedBy, this.arrivedBy)
		} else {
			byKey[key], resets = len(resets), append(resets, this)
		}
	}
	return resets
}

// foldKey adds the commits of one key's attempts, which are in order of start.
func (c *checker) foldKey(s *session, attempts []*commit) {
	c.dateByFirstCopies(attempts)
	decided := c.checkOneOutcome(attempts)
	var open []*commit // different requests, any of which may have taken the key
	for _, a := range attempts {
		switch {
		case a.verdict == unfit:
			s.commits = append(s.commits, a)
		case a.verdict == unknown && decided == nil && !slices.ContainsFunc(open, a.sameRequest):
			open = append(open, a)
			if len(attempts) > 1 {
				a.pending = allTime // it stands for its retries too
			}
		}
	}
	if s.commits = append(s.commits, open...); decided == nil {
		return
	}
	if c.row(decided.op).flag {
		// Only replays arrived, so one of the lost attempts was decided.
		i := slices.IndexFunc(attempts, func(a *commit) bool {
			return a.verdict == unknown && a.start <= decided.end && a.sameRequest(decided)
		})
		if i < 0 {
			c.violation(FalseReplay, ops(decided.op), "no earlier attempt can have had this outcome")
		} else {
			decided.start, decided.pending = attempts[i].start, allTime
		}
	}
	s.commits = append(s.commits, decided)
}

// checkOneOutcome checks promise 5 on one key's attempts. It returns the one that
// was decided, or else a replay of it, ending when the outcome was first heard.
func (c *checker) checkOneOutcome(attempts []*commit) (decided *commit) {
	for _, a := range attempts {
		if !a.verdict.outcome() {
			continue
		}
		if decided == nil {
			decided = a
			continue
		}
		both, original := ops(decided.op, a.op), !c.row(a.op).flag
		switch {
		case !a.sameRequest(decided):
			c.violation(TwoOutcomes, both, "two different requests with one key were both given an outcome")
		case !a.sameOutcome(decided):
			c.violation(TwoOutcomes, both, "a retry got another outcome")
		case original && !c.row(decided.op).flag:
			c.violation(FalseReplay, both, "neither of two answers is marked as a replay")
		case original && decided.end < a.start:
			c.violation(FalseReplay, both, "a replay came before its original was sent")
		case original:
			a.end, decided = min(a.end, decided.end), a
		default:
			decided.end = min(decided.end, a.end)
		}
	}
	for _, a := range attempts {
		if decided != nil && a.verdict == unfit && decided.end < a.start && a.sameRequest(decided) {
			c.violation(TwoOutcomes, ops(decided.op, a.op), "a retry was judged again")
		}
	}
	return decided
}

func (cm *commit) sameRequest(o *commit) bool {
	if cm.Echo != o.Echo {
		return false
	}
	if cm.take != nil || o.take != nil {
		return cm.take != nil && o.take != nil && cm.take.Take == o.take.Take
	}
	return slices.EqualFunc(cm.writes, o.writes, write.equal)
}

func (cm *commit) sameOutcome(o *commit) bool {
	return cm.verdict == o.verdict && cm.position == o.position && sameSet(cm.stale, o.stale) && sameSet(cm.shards, o.shards) &&
		sameSet(cm.staleParts, o.staleParts) && (cm.take == nil || cm.take.sameAnswer(o.take))
}

func sameSet[T comparable](a, b []T) bool {
	if slices.Equal(a, b) {
		return true
	}
	return len(a) == len(b) && !slices.ContainsFunc(a, func(item T) bool { return !slices.Contains(b, item) })
}

// checkForm checks what one answer must satisfy whatever else happened.
func (c *checker) checkForm(id opID) {
	r := c.row(id)
	var fault string
	switch r.kind {
	case history.Get, history.Head, history.List, partFetch, searchFetch:
		switch {
		case r.status == http.StatusGone || r.status == http.StatusConflict:
			fault = "a read was rejected"
		case r.showsVersion() && r.version == 0 && r.shown().presence == present:
			fault = "a shard exists at version 0"
		}
	case history.Commit:
		switch v, d := c.verdictOf(id), c.detail(id); {
		case v == accepted && (r.version == 0 || r.version > maxPosition):
			fault = "a position is out of range"
		case (v.rejection() || v.finding()) != (r.status == http.StatusConflict):
			fault = "the status does not go with the code"
		case v == staleRead && len(d.stale)+len(d.staleParts) == 0, v.rejection() && v != staleRead && len(d.shards) == 0:
			fault = "a rejection names nothing"
		case (d.Receipt != "" || d.Shown != nil) && (d.Receipt == "" || v != staleRead || len(d.Shown) != len(d.stale)+len(d.staleParts)):
			fault = "a receipt does not come with a change for each stale read"
		}
	}
	if fault != "" {
		c.violation(Malformed, ops(id), "%s", fault)
	}
}
