package node_test

import (
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// What a gateway cannot tell from an honest agent's requests.

func TestFetchThatIsAnsweredJustAfterACommitArrivedDoesNothingForIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run(rejectedOnce)
		g, receipt := s.fetch(0, agentsPlan)
		s.Run("agent arrive upload")
		time.Sleep(10 * time.Millisecond)
		if receipt.Overdue() {
			s.answerLate(g, receipt)
		} else {
			g.Announce(receipt)
			g.Settle(receipt, true)
		}
		got := s.Do("agent put plan old arrival=upload")
		knownbug.Open(s.t, "kb8-first-byte-window", got != "accepted v3", "the stale plan got %q", got)
	})
}

func TestSecondHalfOfAPlanIsCheckedAgainstItsReadsInScopeCommit(t *testing.T) {
	play(t, nodetest.Options{}, func(s *stage) {
		s.Run(`owner put plan 1           => accepted v1
			agent get plan                => v1 1
			agent put half x scope=commit => accepted v2
			owner put plan 2              => accepted v3`)
		got := s.Do("agent put rest x scope=commit")
		knownbug.Open(s.t, "kb12-late-parallel-create", got != "accepted v4", "the stale plan got %q", got)
	})
}

func TestCommitWithoutAKeyIsNotAppliedAfterItsClientHasHungUp(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.Net.SetPath(nodetest.Address(a), nodetest.Address(leader), slow(100*hop))
		commit := s.begin(a, "agent put plan old")
		time.Sleep(140 * hop) // its barrier is back, and it is on its way
		s.HangUp("agent")
		s.on(leader, "auditor get plan => v0 absent")
		got := commit()
		knownbug.Open(s.t, "KB15", got != "accepted v1", "the commit was %s", got)
	})
}
