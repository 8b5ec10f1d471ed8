package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An excuse lets an answer pass that the read rules alone would forbid, since a node may lack some knowledge after a fault.
// Each is a cost to agents that the product should shed, so a report counts the answers that needed it. To count them,
// a session that has leaned on an excuse is checked again without it.

// An excuse is a bit, so that several make a set.
type excuse uint32

// They are taken away in this order, and an answer is counted under the one whose loss makes it a violation.
// Those that ask for no more than a fault come first, so that they count only what no other explains.
const (
	lostFirstReport excuse = 1 << iota
	lostSecondReport
	parallelRejects
	needsNoRead
	sameAnswer
	oldRefusal
	unproved
	forgottenRead
	takenBack
	lostGround
	forgiven
	unshownRecord
	disowned
	unseenCopy
	acrossReset
	forgottenAuthor
	trimmedRecord
	repeatedRequest
	fromSentText
	spanOfDoubt
)

// AnyExcuse is the key of Report.Excused for the sum of the others.
const AnyExcuse = "in all"

var excuseNames = map[excuse]string{
	spanOfDoubt:      "a request's arrival was in doubt",
	unproved:         "the reads at a commit's arrival were no longer known",
	forgottenRead:    "a rejection omitted a read that had been forgotten",
	lostFirstReport:  "an answered fetch permitted no write",
	lostSecondReport: "an answered fetch replaced no read",
	takenBack:        "a fetch was taken back",
	lostGround:       "a write rested on a fetch that was taken back",
	forgiven:         "a replaced read outlasted a write while a node was away",
	unshownRecord:    "a read was recorded that no answer showed",
	disowned:         "a parallel accept in scope commit may have retired a fetch",
	unseenCopy:       "a parallel commit copied unseen text",
	acrossReset:      "a commit crossed with a reset",
	parallelRejects:  "a session's parallel commits rejected each other",
	needsNoRead:      "a write that needs no read got unread_target",
	sameAnswer:       "a part or a search was stale with the same answer",
	forgottenAuthor:  "a session's own write passed for another's",
	trimmedRecord:    "the record no longer reached back to a page of the feed",
	oldRefusal:       "a refusal's read rejected a commit that it did not bear on",
	repeatedRequest:  "a repeated request was not held to a later refusal",
	fromSentText:     "a PUT may have been made from a text that was merged",
}

// Excuses returns every key that Report.Excused can have.
func Excuses() []string { return append(slices.Sorted(maps.Values(excuseNames)), AnyExcuse) }

// excuses reports whether an excuse applies. It does if its condition holds, unless this check is without it.
func (m *memory) excuses(e excuse, holds bool) bool {
	if holds {
		m.leanedOn |= e
	}
	return holds && m.without&e == 0
}

// afterFault is excuses for one that a strict check does not allow, and that has no other condition.
func (m *memory) afterFault(e excuse) bool { return m.excuses(e, !m.Strict) }

// countExcuses follows checkSession.
func (c *checker) countExcuses(s *session) {
	if !c.Strict { // which has no spans of doubt
		s.leanedOn |= spanOfDoubt
	}
	if s.leanedOn == 0 {
		return
	}
	counts, found := s.counts, 0
	defer func() { s.counts = counts }()
	if len(c.findings.found) > 0 {
		found = c.violationsWithout(0, s)
	}
	if c.violationsWithout(^excuse(0), s) <= found {
		return
	}
	s.excused = map[string]int{}
	for e := excuse(1); e <= spanOfDoubt; e <<= 1 {
		if s.leanedOn&e == 0 { // each check may add to these
			continue
		}
		if n := c.violationsWithout(e<<1-1, s) - found; n > 0 {
			s.excused[excuseNames[e]] = n
			s.excused[AnyExcuse] += n
			found += n
		}
	}
}

// violationsWithout checks a session again without some excuses, and reports nothing.
func (c *checker) violationsWithout(excuses excuse, s *session) (n int) {
	again := *c
	again.without, again.findings = excuses, newFindings()
	if excuses&spanOfDoubt != 0 {
		defer s.dateExactly()()
	}
	again.checkSession(s)
	for _, found := range again.findings.found {
		n += found
	}
	return n
}

// dateExactly takes the spans of doubt from the session's requests, until undo is called. A retry keeps the date of its first copy.
func (s *session) dateExactly() (undo func()) {
	resets, earliest := s.resets, convert(s.commits, func(cm *commit) int64 { return cm.earliest })
	exact := func(x reset) reset { x.earliest = x.start; return x }
	s.resets.closed, s.resets.open = convert(resets.closed, exact), convert(resets.open, exact)
	for _, cm := range s.commits {
		cm.earliest = max(cm.earliest, min(cm.firstSent, cm.start))
	}
	return func() {
		s.resets = resets
		for i, cm := range s.commits {
			cm.earliest = earliest[i]
		}
	}
}

// excusedText returns the lines in which a report lists the excuses that were needed, with the commonest first.
func excusedText(excused map[string]int) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d answers needed an excuse\n", excused[AnyExcuse])
	for _, name := range slices.SortedFunc(maps.Keys(excused), func(x, y string) int { return cmp.Or(excused[y]-excused[x], cmp.Compare(x, y)) }) {
		if name != AnyExcuse {
			fmt.Fprintf(&b, "%8d  excused: %s\n", excused[name], name)
		}
	}
	return b.String()
}
