package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// These show that a budget is the node's, however unevenly its partitions use it.

func budgets(historyBytes, sessionBytes int64) func(*node.Config) {
	return func(cfg *node.Config) {
		cfg.HistoryBytes, cfg.SessionBytes, cfg.CheckpointEvery = historyBytes, sessionBytes, time.Second
	}
}

// rewrite gives a shard new versions of about 4 KB, none of which is a delta.
func (s *stage) rewrite(shard string, times int) {
	s.t.Helper()
	for i := range times {
		s.mustAccept(fmt.Sprintf("%s-writer put %[1]s %s", shard, marked(string(rune('a'+i%26)))))
	}
}

// kept returns the number of a shard's versions that can be read.
func (s *stage) kept(shard string) int {
	s.t.Helper()
	history, err := s.Nodes[0].Gateway().History(s.t.Context(), shard)
	s.must(err)
	for _, change := range history {
		_, err := s.Nodes[0].Gateway().Peek(s.t.Context(), shard, change.Version)
		s.must(err)
	}
	return len(history)
}

func TestOldVersionsGoOnlyPastTheNodesBudgetAndOldestFirst(t *testing.T) {
	const budget = 100_000 // for 24 old versions
	play(t, nodetest.Options{Nodes: 3, Configure: budgets(budget, 0)}, func(s *stage) {
		for i := range 10 {
			s.rewrite(fmt.Sprint("early", i), 2)
		}
		s.rewrite("busy", 11)
		time.Sleep(10 * time.Second)
		if early, busy := s.kept("early0"), s.kept("busy"); early != 2 || busy != 11 {
			s.t.Fatalf("within the budget, %d of 2 and %d of 11 versions are kept", early, busy)
		}
		s.rewrite("busy", 9)
		time.Sleep(10 * time.Second)
		for i := range 10 {
			if got, want := s.kept(fmt.Sprint("early", i)), 1+i/5; got != want {
				s.t.Errorf("past the budget, early%d has %d versions, want %d", i, got, want)
			}
		}
		if busy, used := s.kept("busy"), s.usage(0).HistoryBytes; busy != 20 || used > budget {
			s.t.Errorf("past the budget, %d of the 20 latest versions are kept, in %d bytes", busy, used)
		}
	})
}

func TestOneBusyShardMayUseAllOfASnapshotsAllowance(t *testing.T) {
	const budget = 20_000
	play(t, nodetest.Options{Nodes: 3, Configure: budgets(budget, 0)}, func(s *stage) {
		s.rewrite("busy", 1)
		read := s.snapshot()
		s.rewrite("busy", 14*budget/4000)
		time.Sleep(10 * time.Second)
		if content := read()["busy"]; content != marked("a") {
			s.t.Errorf("the snapshot has %.40q", content)
		}
	})
}

func TestASnapshotOutlastsItsNodesAbsence(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.rewrite("busy", 1)
		s.Net.Partition([]string{"n0"}, []string{"n1", "n2"})
		time.AfterFunc(100*time.Second, s.Net.Heal)
		if content := s.snapshot()()["busy"]; content != marked("a") {
			s.t.Errorf("the snapshot has %.40q", content)
		}
	})
}

func TestHistoryIsTrimmedSoonAfterASnapshotEnds(t *testing.T) {
	const budget = 20_000
	play(t, nodetest.Options{Nodes: 3, Configure: budgets(budget, 0)}, func(s *stage) {
		ctx, end := context.WithCancel(s.t.Context())
		_, err := s.Nodes[0].Gateway().Snapshot(ctx)
		s.must(err)
		s.rewrite("busy", 20)
		time.Sleep(20 * time.Second)
		held := s.usage(1).HistoryBytes
		end()
		time.Sleep(20 * time.Second)
		if kept := s.usage(1).HistoryBytes; kept > budget || held <= budget {
			s.t.Errorf("it has kept %d of %d bytes", kept, held)
		}
	})
}

func TestANodeThatWasAwayKeepsWhatASnapshotHolds(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*stage){
		"restarted": func(s *stage) {
			mend := s.lose(rpc.Hold, anyNode, 1)
			s.Stop(1)
			s.restart(1)
			time.Sleep(2 * time.Second)
			mend()
		},
		"cut off": func(s *stage) {
			s.Net.Partition([]string{"n1"}, []string{"n0", "n2"})
			time.Sleep(15 * time.Second)
			s.Net.Heal()
		},
		"the snapshot's node is not heard": func(s *stage) {
			mend := s.lose(rpc.Hold, anyNode, 1)
			time.Sleep(110 * time.Second)
			mend()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Configure: budgets(20_000, 0)}, func(s *stage) {
				s.snapshot()
				s.rewrite("busy", 20)
				time.Sleep(5 * time.Second)
				held := s.usage(1).HistoryBytes
				away(s)
				time.Sleep(20 * time.Second)
				if kept := s.usage(1).HistoryBytes; kept != held || held < 70_000 {
					s.t.Errorf("it has kept %d of %d bytes", kept, held)
				}
			})
		})
	}
}

func TestSessionsArePrunedOnlyPastTheNodesBudgetAndLongestIdleFirst(t *testing.T) {
	const budget = 100_000
	playOn(t, []int{3, 6}, budgets(0, budget), func(s *stage) {
		read := func(session string, names int) {
			for i := range names {
				s.Do(fmt.Sprintf("%s get %s%d", session, strings.Repeat("n", 200), i))
			}
		}
		read("idle", 1)
		read("large", 150) // a third of the budget
		time.Sleep(10 * time.Second)
		s.Run("large put plan 1 => accepted v1")

		// Tasks come and go, while the large session stays in use.
		for round := range 40 {
			for task := range 20 {
				read(fmt.Sprintf("task%d.%d", round, task), 1)
			}
			read("large", 1)
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Second)
		s.Run(`idle put notes 1 => session_pruned
			large put plan 2 => accepted v2
			task39.0 put notes 1 => accepted v3`)
		for i := range s.Nodes {
			if used := s.usage(i).SessionBytes; used > budget || used < budget/3 {
				s.t.Errorf("node %d has %d bytes of sessions", i, used)
			}
		}
	})
}
