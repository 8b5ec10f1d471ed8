package node_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node/nodetest"
)

// together sends a request for each of many agents at once, and counts the answers by their first words.
func (s *stage) together(agents int, format string) map[string]int {
	var answers []func() string
	for i := range agents {
		answers = append(answers, s.Go(fmt.Sprintf(format, i)))
	}
	counts := map[string]int{}
	for _, answer := range answers {
		counts[strings.Fields(answer())[0]]++
	}
	return counts
}

// A commit that has had its 503 is judged further, and may enter its shard's queue on the way.
func TestBlindCommitsThatRanOutOfTimeLeaveTheirShardWritable(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put log x => accepted v1")
		s.together(300, "hasty%d append log x + append note x key=k within=%[1]d00us")
		if got := s.together(12, "calm%d append log x + append memo x key=k within=20s"); got["accepted"] != 12 {
			t.Fatal(got)
		}
	})
}

func TestTakersWithFoldersOfTheirOwnGetEachShardOnce(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.together(8, "owner%d put open/%[1]d x")
		if got := fmt.Sprint(s.together(12, "agent%d take open/ doing/%[1]d/ key=k within=20s")); got != "map[accepted:8 nothing_to_take:4]" {
			t.Fatal(got)
		}
	})
}

func TestAConvoyKeepsEachRidersOwnOutcome(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`owner put n {"n":50} + put log LONG + put plan a => accepted v1`)
		s.together(5, "stale%d get plan")
		s.Run("owner put plan b => accepted v2")
		stale := make(chan map[string]int)
		go func() { stale <- s.together(5, "stale%d append log ! within=20s") }()
		appends := s.together(60, "agent%d append log x within=20s")
		adds := s.together(60, "agent%d add n /n -1 min=0 key=k within=20s")
		if got := fmt.Sprint(appends, <-stale, adds); got != "map[accepted:60] map[stale_read:5] map[accepted:50 out_of_bounds:10]" {
			t.Fatal(got)
		}
		for node := range 3 {
			log, n := s.Do(fmt.Sprint("eye get log node=", node)), s.Do(fmt.Sprint("eye get n node=", node))
			if !strings.HasSuffix(log, " LONG"+strings.Repeat("x", 60)) || !strings.HasSuffix(n, ` {"n":0}`) {
				t.Fatal(log, n)
			}
		}
	})
}

// Each commit writes the board and the log, and rests on a line of the board. They went one in a round, and most ran out of time.
func TestATeamSharesItsBoardThoughRoundsAreSlow(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6, Found: func(s *cluster.Settings) { s.Rules.Parts = "*" }}, func(s *stage) {
		const agents = 90
		var board strings.Builder
		for i := range agents {
			fmt.Fprintf(&board, `task-with-a-long-name-%d:open\n`, i)
		}
		s.Run(`owner put board ` + board.String() + ` + put log LONG + put n {"n":80} => accepted v1`)
		s.Net.SetConditions(memnet.Conditions{Delay: 20 * time.Millisecond})
		takes := s.together(agents, "agent%d takeline board open by%[1]d; key=take")
		ends := s.together(agents, "agent%d edit board by%[1]d; done + append log x + add n /n -1 min=0 key=end")
		if got := fmt.Sprint(takes, ends); got != "map[accepted:90] map[accepted:80 out_of_bounds:10]" {
			t.Fatal(got)
		}
		for node := range 3 {
			board, log := s.Do(fmt.Sprint("eye get board node=", node)), s.Do(fmt.Sprint("eye get log node=", node))
			if strings.Count(board, ":done") != 80 || strings.Count(board, ":by") != 10 || !strings.HasSuffix(log, " LONG"+strings.Repeat("x", 80)) {
				t.Fatal(board, log)
			}
		}
	})
}

// Each gateway's copy of such a session is out of date. A rider that is sent back for that takes all behind it along.
func TestBlindWritersThatChangeNodesShareConvoys(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		const agents, commits = 300, 14
		s.Run(`owner put n {"n":0} => accepted v1`)
		s.Net.SetConditions(memnet.Conditions{Delay: 5 * time.Millisecond})
		var failed atomic.Int64
		var team sync.WaitGroup
		for i := range agents {
			team.Go(func() {
				nodes := rand.New(rand.NewPCG(1, uint64(i)))
				for n := range commits {
					if got := s.Do(fmt.Sprintf("agent%d add n /n 1 key=%d node=%d", i, n, nodes.IntN(6))); !strings.HasPrefix(got, "accepted") {
						failed.Add(1)
					}
				}
			})
		}
		team.Wait()
		if got := s.Do("eye get n"); failed.Load() > 0 || !strings.HasSuffix(got, fmt.Sprintf(` {"n":%d}`, agents*commits)) {
			t.Fatalf("%d commits failed, and the shard is %s", failed.Load(), got)
		}
	})
}

func TestAReadMovesOnWithItsSessionsAppendToALargeShard(t *testing.T) {
	playOn(t, []int{1, 3, 6}, nil, func(s *stage) {
		s.Run("owner put log " + strings.Repeat("x", 2*admission.SmallBytes) + ` => accepted v1
			bob arrive early`)
		s.Do("bob get log")
		s.Run(`bob append log second           => accepted v2
			bob append log first arrival=early => accepted v3
			bob reads                          => log:v3
			bob put notes x                    => accepted v4
			ann arrive slow`)
		// The name's next agent has not seen what the last one appends.
		s.Run("ann reset => done")
		s.Do("ann get log")
		s.Run(`ann append log new           => accepted v5
			ann append log old arrival=slow => accepted v6
			ann put plan x                  => stale_read log:v5>v6`)
	})
}

// All but the first of them follow a version that has no position until their convoy is placed.
func TestAReadMovesOnWithItsSessionsAppendsInOneConvoy(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		const appends = 8
		s.Run("owner put log " + strings.Repeat("x", 2*admission.SmallBytes) + " => accepted v1")
		for i := range appends {
			s.on(0, fmt.Sprint("bob arrive early", i))
		}
		s.Do("bob get log")
		s.Run("bob append log seen => accepted v2")
		if got := s.together(appends, "bob append log x arrival=early%d node=0"); got["accepted"] != appends {
			t.Fatal(got)
		}
		s.mustAccept("bob put notes x")
	})
}

// Each is judged first on a log that does not exist, which no convoy can write.
func TestWritersThatBeginALogTogetherShareConvoys(t *testing.T) {
	play(t, nodetest.Options{Nodes: 6}, func(s *stage) {
		s.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
		if got := s.together(300, "agent%d append log x key=k"); got["accepted"] != 300 {
			t.Fatal(got)
		}
	})
}

// Only a convoy's first rider had precedence, so the convoy broke off at the first that wrote the other shard.
func TestBlindWritersOfTwoShardsGetThroughOnSlowDisks(t *testing.T) {
	playOnLogDisks(t, 3, func(s *stage, disks *syncTimes) {
		s.Run(`owner put n {"n":0} + put log x => accepted v1`)
		disks.set(100*time.Millisecond, s.all()...)
		var failed atomic.Int64
		var team sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for i := range 900 {
			writes := []string{"add n /n 1", "append log x", "add n /n 1 + append log x"}[random.IntN(3)]
			request := fmt.Sprintf("agent%d %s key=k node=%d", i, writes, random.IntN(3))
			team.Go(func() {
				if !strings.HasPrefix(s.Do(request), "accepted") {
					failed.Add(1)
				}
			})
			time.Sleep(15 * time.Millisecond)
		}
		if team.Wait(); failed.Load() > 0 {
			s.t.Errorf("%d commits failed", failed.Load())
		}
	})
}
