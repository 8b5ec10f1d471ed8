package node_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func (s *stage) choose(node int, name, value string) {
	s.t.Helper()
	if _, err := s.Nodes[node].Choose(s.t.Context(), cluster.Choices{name: value}); err != nil {
		s.t.Fatal(err)
	}
}

// expectScope has a new session commit through each node, and checks whether that retired its read.
func (s *stage) expectScope(scope string) {
	s.t.Helper()
	for i, n := range s.Nodes {
		if n == nil {
			continue
		}
		name := "agent" + nodetest.Address(i) + "-" + time.Now().Format("150405.000")
		on := " node=" + nodetest.Address(i)[1:]
		s.Do(name + " get absent" + on)
		if answer := s.Do(name + " put " + name + " x" + on); !strings.HasPrefix(answer, "accepted") {
			s.t.Fatalf("node %d: %s", i, answer)
		}
		if reads := s.Do(name + " reads" + on); (reads == "none") != (scope == "commit") {
			s.t.Fatalf("node %d should be in scope %s, and left the reads %q", i, scope, reads)
		}
	}
}

// expectRefusal waits for a node to fail with an error that has some text, and stops it.
func (s *stage) expectRefusal(node int, text string) {
	s.t.Helper()
	select {
	case err := <-s.Nodes[node].Failed():
		if !strings.Contains(err.Error(), text) {
			s.t.Errorf("node %d failed with: %v", node, err)
		}
	case <-time.After(time.Minute):
		s.t.Fatalf("node %d goes on", node)
	}
	s.Stop(node)
}

// startedWith configures the nodes whose numbers are in scopes, at each of their starts.
func startedWith(scopes map[int]string) func(*node.Config) {
	return func(cfg *node.Config) {
		if scope := scopes[int(cfg.ID)]; scope != "" {
			cfg.Rules = cluster.Choices{cluster.ReadScope: scope}
		}
	}
}

func TestAChangeOfScopeHoldsOnEveryNodeAtOnceAndAfterAPowerCut(t *testing.T) {
	playOn(t, []int{1, 3, 6}, nil, func(s *stage) {
		s.expectScope("session")
		s.choose(len(s.Nodes)-1, cluster.ReadScope, "commit")
		s.expectScope("commit")
		s.Crash(s.all()...)
		s.restart(s.all()...)
		s.expectScope("commit")
		s.choose(0, cluster.ReadScope, "session")
		s.expectScope("session")
	})
}

func TestACommitInFlightIsDecidedByTheRulesAtItsPosition(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.choose(leader, cluster.ReadScope, "commit")
		s.Run("owner put plan 1 => accepted v1 \n agent get plan => v1 1")
		mend := s.lose(rpc.Submission, a, anyNode)
		commit := s.begin(a, "agent put out x")
		s.choose(leader, cluster.ReadScope, "session")
		mend()
		s.expect(commit, "accepted v2")
		s.Run("agent reads => out:v2 plan:v1")
	})
}

func TestANodeThatHasNotHeardOfAChangeDecidesNothingByTheOldRules(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		leader, a, _ := s.roles()
		s.choose(leader, cluster.ReadScope, "commit")
		s.on(a, "owner put plan 1 => accepted v1", "agent get plan => v1 1")
		mendLog, mendEchoes := s.lose(rpc.Raft, leader, a), s.lose(rpc.HeartbeatReply, anyNode, a)
		s.choose(leader, cluster.ReadScope, "session")
		commit := s.begin(a, "agent put out x")
		time.Sleep(200 * time.Millisecond)
		mendLog()
		mendEchoes()
		s.expect(commit, "accepted v2")
		s.Run("agent reads => out:v2 plan:v1")
	})
}

func TestANodesFlagMustAgreeWithTheCluster(t *testing.T) {
	scopes := map[int]string{0: "session"}
	play(t, nodetest.Options{Nodes: 3, Configure: startedWith(scopes)}, func(s *stage) {
		s.Stop(2)
		s.choose(0, cluster.ReadScope, "commit")
		scopes[2] = "commit" // which its own disk does not know
		s.restart(2)
		s.expectScope("commit")

		s.Stop(0)
		s.Restart(0)
		s.expectRefusal(0, "started with --read-scope=session, but the cluster has --read-scope=commit")
		delete(scopes, 0)
		s.restart(0)
		s.expectScope("commit")
	})
}

// upgrade starts the nodes on disks of format 4, which has no stored rules.
func (s *stage) upgrade() {
	s.Crash(s.all()...)
	if err := s.load("testdata/format4.zip"); err != nil {
		s.t.Fatal(err)
	}
	s.restart(s.all()...)
}

func TestAnUpgradedClusterTakesItsScopeFromTheNodeThatNamesOne(t *testing.T) {
	scopes := map[int]string{}
	play(t, nodetest.Options{Nodes: 3, Configure: startedWith(scopes)}, func(s *stage) {
		scopes[0] = "commit" // as after cluster init --read-scope commit, and a plain join
		s.upgrade()
		s.expectScope("commit")

		s.Stop(1)
		scopes[1] = "session"
		s.Restart(1)
		s.expectRefusal(1, "but the cluster has --read-scope=commit")
	})
}

func TestAnUpgradedClusterStoresTheDefaultsInTheEnd(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.upgrade()
		s.expectScope("session")
		time.Sleep(4 * time.Minute)
		if got := s.Nodes[0].Status().Settings; len(got) != 1 {
			t.Errorf("before every node has had time to start, it has stored %v", got)
		}
		s.eventually("the defaults are stored", func() bool { return maps.Equal(s.Nodes[0].Status().Settings, cluster.Defaults()) })
	})
}
