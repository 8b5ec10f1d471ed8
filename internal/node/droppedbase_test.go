package node_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/node/nodetest"
)

// playDroppedFetch plays a history with and without what once let the commit pass. The history returns the answer to a commit that rests on a dropped fetch.
func playDroppedFetch(t *testing.T, trigger string, history func(s *stage, triggered bool) string) {
	for name, triggered := range map[string]bool{"with ": true, "without ": false} {
		t.Run(name+trigger, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				if got := history(s, triggered); !strings.HasPrefix(got, "stale_read plan") && got != "unread_target plan" {
					s.t.Errorf("the commit got %s", got)
				}
			})
		})
	}
}

func TestLate304RestsOnItsBaseThoughACommitHasEndedItsRecord(t *testing.T) {
	playDroppedFetch(t, "a parallel commit", func(s *stage, parallel bool) string {
		_, a, _ := s.roles()
		s.Run("owner put plan 1 => accepted v1")
		g, base := s.answerFetch(a, agentsPlan)
		s.Run("sleep 100ms")
		_, unchanged := s.fetch(a, gateway.ReadRequest{Session: "agent", Shard: "plan", Conditional: true})
		if parallel {
			s.on(a, "sleep 10ms", "agent put notes x scope=commit => accepted v2")
		}
		s.answerLate(g, unchanged)
		s.Run("sleep 100ms")
		g.TakeBack(base)
		s.Run("sleep 100ms")
		return s.Do("agent put plan blind scope=commit")
	})
}

func TestStaleReadCountsAgainIfItsFetchIsDroppedBehindCancelledReads(t *testing.T) {
	playDroppedFetch(t, "a second call", func(s *stage, second bool) string {
		s.Run(readAndDecided + `
			agent put order x           => stale_read plan:v1>v3`)
		g, fetch := s.answerFetch(0, agentsPlan)
		s.Run(`sleep 100ms
			agent put notes y           => accepted v4
			agent get plan call=1       => v3 2
			agent put notes z           => accepted v5`)
		if second {
			s.Run("agent get plan call=2 => v3 2")
		}
		s.Run("sleep 100ms")
		g.TakeBack(fetch)
		s.Run("sleep 100ms \n agent cancel 2 \n agent cancel 1")
		return s.Do("agent put order old")
	})
}

func TestEchoWaitsForTheSlowNodeThatServedItsBase(t *testing.T) {
	playDroppedFetch(t, "a slow node", func(s *stage, slowed bool) string {
		_, a, b := s.roles()
		s.Run("owner put plan LONG => accepted v1")
		g, base := s.answerFetch(a, agentsPlan)
		s.Run("owner append plan 2 => accepted v2")
		s.on(b, "agent put plan blind key=j offer=o => stale_read plan:v1>v2 shows v1>LONG2")
		if slowed {
			s.Net.SetPath(nodetest.Address(a), nodetest.Address(b), slow(200*hop))
		}
		s.lose(rpc.Submission, a, anyNode)
		g.TakeBack(base)
		return s.Do(fmt.Sprint("agent put plan blind key=k echo=o node=", b))
	})
}

func TestOverwriteKeepsAStaleReadWhoseLaterFetchesAreAllUndone(t *testing.T) {
	playDroppedFetch(t, "a dropped fetch", func(s *stage, dropped bool) string {
		s.Run(readAndDecided + `
			agent get plan call=1       => v3 2
			agent append plan x         => accepted v4`)
		drop := func() {}
		if dropped {
			g, fetch := s.answerFetch(0, agentsPlan)
			drop = func() { g.TakeBack(fetch) }
		}
		s.Run("sleep 100ms \n agent put plan 0 => accepted v5")
		drop()
		s.Run("sleep 100ms \n agent cancel 1")
		return s.Do("agent put order old")
	})
}
