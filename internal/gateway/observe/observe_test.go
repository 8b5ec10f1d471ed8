package observe

import (
	"fmt"
	"testing"

	"readgate"
)

var stale = &Findings{{Verdict: readgate.StaleRead, Name: "budget", By: "bob"}, {Verdict: readgate.Accepted}}

func TestManySessionsLeaveTheTotalsAndTheWorstWhole(t *testing.T) {
	var c Counter
	c.Count(1, "worst", stale)
	for i := range 3 * maxSessions {
		c.Count(1, "worst", stale)
		c.Count(1, fmt.Sprint("task", i), stale)
	}
	r := c.Report()
	if !r.Trimmed || len(r.Sessions) > maxSessions || r.ScopeSession.StaleRead != 6*maxSessions+1 || r.ScopeCommit.Rejected() != 0 {
		t.Errorf("%d sessions, trimmed: %v, counts %+v and %+v", len(r.Sessions), r.Trimmed, r.ScopeSession, r.ScopeCommit)
	}
	if s := r.Sessions[0]; s.Name != "worst" || s.ScopeSession.Count != 3*maxSessions+1 {
		t.Errorf("the first session is %+v", s)
	}
}

func TestOnlyTheLatestRulesAreCounted(t *testing.T) {
	var c Counter
	c.Count(1, "before", stale)
	c.Count(2, "after", stale)
	c.Count(1, "late", stale)
	c.Add(&Report{})
	if r := c.Report(); r.ScopeSession.Commits != 1 || len(r.Sessions) != 1 || r.Sessions[0].Name != "after" {
		t.Errorf("%+v", r)
	}
}
