package node_test

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// What a gateway cannot tell from an honest agent's requests.

func TestFetchThatIsAnsweredWithinTheClocksErrorOfACommitsArrivalDoesNothingForIt(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		_, a, b := s.roles()
		s.Run("sleep 1m \n" + rejectedOnce) // the nodes started on a network with no delay, which measured their clocks exactly
		g, receipt := s.fetch(a, agentsPlan)
		arrived := time.Now()
		time.Sleep(hop / 2)
		g.Announce(receipt)
		g.Settle(receipt, true)
		outcome, err := s.Nodes[b].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "agent", Writes: []readgate.Write{{Shard: "plan"}}, Arrived: arrived})
		s.must(err)
		knownbug.Open(s.t, "kb8-first-byte-window", outcome.Verdict != readgate.Accepted, "the stale plan was accepted")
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
