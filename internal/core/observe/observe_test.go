package observe

import (
	"fmt"
	"testing"
	"time"

	"readgate"
	"readgate/internal/net/wire/wiretest"
)

var stale = &Findings{{Verdict: readgate.StaleRead, Name: "budget", By: "bob"}, {Verdict: readgate.Accepted}}

const maxSessions = MaxSessionsOfCluster

func count(c *Counter, version uint64, session string) {
	c.Add(ReportOf(version, time.Unix(1, 0), session, stale), maxSessions)
}

func FuzzMessages(f *testing.F) { wiretest.Fuzz(f, new(Report)) }

func TestManySessionsLeaveTheTotalsAndTheWorstWhole(t *testing.T) {
	var c Counter
	count(&c, 1, "worst")
	for i := range 3 * maxSessions {
		count(&c, 1, "worst")
		count(&c, 1, fmt.Sprint("task", i))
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
	count(&c, 1, "before")
	count(&c, 2, "after")
	count(&c, 1, "late")
	c.Add(&Report{}, maxSessions)
	if r := c.Report(); r.ScopeSession.Commits != 1 || len(r.Sessions) != 1 || r.Sessions[0].Name != "after" {
		t.Errorf("%+v", r)
	}
}
