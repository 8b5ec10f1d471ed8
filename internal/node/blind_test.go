package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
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
