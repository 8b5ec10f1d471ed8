package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// think is long enough for a gateway to fetch a session's past.
const think = "sleep 300ms"

// onEachOfSix plays a test once for each node, with another node as well. A session's
// replicas are on three of them, and some are members of the sequencer.
func onEachOfSix(t *testing.T, configure func(*node.Config), test func(s *stage, home, other int)) {
	t.Parallel()
	for home := range 6 {
		t.Run(fmt.Sprint("node ", home), func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6, Configure: configure}, func(s *stage) { test(s, home, (home+1)%6) })
		})
	}
}

// withoutLookup plays lines through a node, and checks that they ask no replica about a session or a version.
func (s *stage) withoutLookup(node int, lines ...string) {
	s.t.Helper()
	sent := s.measure(func() { s.on(node, lines...) })
	if sent[rpc.View].frames > 0 || sent[rpc.Heads].frames > 0 {
		s.t.Fatalf("%q asked for %d views and %d heads", lines, sent[rpc.View].frames, sent[rpc.Heads].frames)
	}
}

func TestCommitOfAnAgentThatStaysNeedsNoLookup(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, _ int) {
		for i, scope := range []string{"", " scope=commit"} {
			agent, shard := fmt.Sprint("agent", i), fmt.Sprint(" plan", i)
			s.on(home, agent+" get"+shard+" => v0 absent", think)
			s.withoutLookup(home,
				fmt.Sprintf("%s put%s a key=a%s => accepted v%d", agent, shard, scope, 2*i+1),
				fmt.Sprintf("%s get%s => v%d a", agent, shard, 2*i+1),
				fmt.Sprintf("%s put%s b%s => accepted v%d", agent, shard, scope, 2*i+2))
		}
	})
}

func TestKeptViewHasTheReadsMadeElsewhere(t *testing.T) {
	for name, after := range map[string][]string{
		"just before the commit": nil,
		"before other reads":     {"agent get plan => v0 absent", "agent get plan => v0 absent", "agent get plan => v0 absent", think},
	} {
		t.Run(name, func(t *testing.T) {
			onEachOfSix(t, nil, func(s *stage, home, other int) {
				s.on(home, "agent get plan => v0 absent", think)
				s.on(other, "agent get spec => v0 absent", "owner put spec 1 => accepted v1")
				s.on(home, after...)
				s.on(home, "agent put plan 1 key=k => stale_read spec:v0>v1")
			})
		})
	}
}

func TestKeptViewHasAReadWhoseResultWasLost(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, other int) {
		if home == s.Leader() { // whose messages to itself cannot be lost
			home, other = other, home
		}
		s.on(home, "agent get plan => v0 absent", think)
		mend := s.lose(rpc.Verdicts, s.Leader(), home)
		s.on(home, "agent get spec within=100ms => unavailable")
		mend()
		s.on(home, "agent get plan => v0 absent", think, think, think)
		s.on(other, "owner put spec 1 => accepted v1")
		// The read has been withdrawn by now, so the copy must not have it either.
		s.on(home, "agent reads => plan:v0", "agent put plan 1 key=k => accepted v2")
	})
}

func TestKeptViewKnowsKeysThatWereUsedElsewhere(t *testing.T) {
	for _, age := range []string{"sleep 1ms", "sleep 30s"} { // before and after a checkpoint
		t.Run(age, func(t *testing.T) {
			onEachOfSix(t, nil, func(s *stage, home, other int) {
				s.on(other, "agent append log x key=old => accepted v1", "agent reset => done", age)
				s.on(home, "agent get log => v1 x", "agent get log => v1 x", "agent get log => v1 x", think,
					"agent append log x key=old => accepted v1 replayed")
				s.withoutLookup(home, "agent append log y key=new => accepted v2")
				s.on(home, "agent append log y key=new => accepted v2 replayed", "auditor get log => v2 xy")
			})
		})
	}
}

func TestKeptViewIsPrunedAtTheLimitOfReads(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6, MaxReads: 2}, func(s *stage) {
		s.on(5, "agent get a => v0 absent", think, "agent get b => v0 absent", "agent get c => v0 absent")
		s.withoutLookup(5, "agent put a 1 key=k => session_pruned", "agent reset => done", "agent get a => v0 absent", "agent put a 1 key=k => accepted v1")
	})
}

func TestAgentThatWandersCostsNoFetchesOfItsPast(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.Run("agent get plan => v0 absent \n " + think)
		sent := s.measure(func() {
			for range 30 {
				s.Run("agent get plan => v0 absent")
				time.Sleep(200 * time.Millisecond)
			}
		})
		if n := sent[rpc.Pasts].frames; n > 0 {
			t.Errorf("its past was fetched %d times", n)
		}
	})
}

func TestKeptViewLearnsThatItsSessionWasPruned(t *testing.T) {
	cramped := func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = 1, 5*time.Second }
	for name, idle := range map[string]string{"by a cutoff": "sleep 1ms", "to a fingerprint": "sleep 2m"} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 6, Configure: cramped}, func(s *stage) {
				s.on(5, "agent get spec => v0 absent", think)
				s.eventually("the session was pruned", func() bool { return s.Do("agent reads") == "pruned" })
				s.on(5, idle, "agent get plan => v0 absent", "agent get plan => v0 absent", "agent get plan => v0 absent", think,
					"agent put plan 1 key=k => session_pruned")
			})
		})
	}
}

// With room again, no further cutoff keeps a gateway from using its copy.
func TestKeptViewDoesNotTakeAPrunedNameForNew(t *testing.T) {
	budget := int64(1)
	play(t, nodetest.Options{Nodes: 6, Configure: func(cfg *node.Config) { cfg.SessionBytes, cfg.CheckpointEvery = budget, 5*time.Second }}, func(s *stage) {
		for _, i := range s.all() {
			s.on(i, fmt.Sprintf("agent%d get spec => v0 absent", i))
		}
		time.Sleep(time.Minute)
		s.together(200, "later%d get spec") // whose cutoffs leave only tombstones of the first
		time.Sleep(time.Minute)
		s.shutDown(s.all()...)
		budget = 1 << 30
		s.restart(s.all()...)
		for _, i := range s.all() {
			get := fmt.Sprintf("agent%d get plan => v0 absent", i)
			s.on(i, get, get, get, think, fmt.Sprintf("agent%d put plan 1 => session_pruned", i)) // a key would be looked up
		}
	})
}

func TestNewSessionCostsNoFetchOfItsPast(t *testing.T) {
	onEachOfSix(t, nil, func(s *stage, home, _ int) {
		s.on(home, "owner put plan 1 => accepted v1", think)
		sent := s.measure(func() {
			s.on(home, "agent get plan => v1 1", "agent get spec => v0 absent", think, "agent put plan 2 key=k => accepted v2")
		})
		if sent[rpc.Pasts].frames+sent[rpc.View].frames+sent[rpc.EmptyPast].frames+sent[rpc.Stake].frames > 0 {
			s.t.Errorf("it has sent %v", sent)
		}
	})
}

func TestPlainCommitNeedsNoGoroutine(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		for _, options := range []string{"", " key=K", " scope=commit", " key=K scope=commit"} {
			t.Run(fmt.Sprint(nodes, options), func(t *testing.T) {
				play(t, nodetest.Options{Nodes: nodes}, func(s *stage) {
					keys := 0
					put := func(content, want string) string {
						keys++
						return "agent put plan " + content + strings.ReplaceAll(options, "K", fmt.Sprint(keys)) + " alone=never => " + want
					}
					const plan, spec = "agent get plan", "agent get spec"
					s.on(1, "owner get plan => v0 absent", think, "owner put plan 0 => accepted v1", think)
					s.on(1, plan+" => v1 0", spec+" => v0 absent", "sleep 2s", put("1", "accepted v2"))
					s.on(1, plan+" => v2 1", spec+" => v0 absent", "editor put spec 1 => accepted v3", "sleep 2s", put("2", "stale_read spec:v0>v3"))
					s.on(1, plan+" => v2 1", spec+" => v3 1", "sleep 2s", put("LONG", "accepted v4"))
				})
			})
		}
	}
}
