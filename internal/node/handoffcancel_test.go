package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
)

// renewedByMCP leaves ann with a stale read of the budget, which her call 5 has replaced.
const renewedByMCP = `
	owner put budget 900  => accepted v1
	ann get budget        => v1 900
	owner put budget 300  => accepted v2
	ann put plan 900      => stale_read budget:v1>v2
	ann get budget call=5 => v2 300
	sleep 1s`

func TestAHandOffCarriesWhatACancellationBringsBack(t *testing.T) {
	for name, rest := range map[string]string{
		"at once": `
			ann cancel 5
			late copy ann      => copied 1
			late put plan 900  => stale_read budget:v1>v2
			early put plan 900 => stale_read budget:v1>v2`,
		"after an accept": `
			early put notes x  => accepted v3
			ann cancel 5
			early put plan 900 => stale_read budget:v1>v2`,
		"in a second hand-off": `
			kid copy early     => copied 1
			ann cancel 5
			kid put plan 900   => stale_read budget:v1>v2
			early put plan 900 => stale_read budget:v1>v2`,
		"after the giver's reset": `
			ann reset          => done
			ann cancel 5
			early put plan 900 => stale_read budget:v1>v2`,
		"after the giver has forgotten the notice": `
			ann cancel 5
			sleep ` + (2 * timing.KeepNotices).String() + `
			ann get other call=6 => v0 absent
			early put plan 900   => stale_read budget:v1>v2`,
		"behind the receiver's own cancelled call": `
			early put notes x       => accepted v3
			early get budget call=1 => v2 300
			ann cancel 5
			early cancel 1
			early put plan 900      => stale_read budget:v1>v2`,
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3, 6}, nil, func(s *stage) {
				s.Run(renewedByMCP + "\n early copy ann => copied 1" + rest + "\n early get budget => v2 300")
				s.mustAccept("early put plan 300")
			})
		})
	}
}

func TestAReserveCountsForNothingUntilItsFetchIsUndone(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run("ann cancel 5 \n ann get other call=5 => v0 absent \n" + renewedByMCP + `
			kid copy ann budget   => copied 1
			ann cancel 6
			kid cancel 5
			kid reads             => budget:v2
			kid put plan 300      => accepted v3
			kid get budget        => v2 300
			ann cancel 5
			kid put plan 301      => accepted v4`)
	})
}

func TestAParentJoinsManyChildrenThatHaveReadAgain(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		const children = 40
		each := func(lines ...string) {
			for child := range children {
				for _, line := range lines {
					s.Run(strings.ReplaceAll(line, "#", fmt.Sprint(child)))
				}
			}
		}
		s.Run("owner put budget 900 => accepted v1")
		each("kid# get budget call=1 => v1 900")
		s.Run("owner put budget 300 => accepted v2 \n lead get budget => v2 300")
		each("kid# put plan# 900 => stale_read budget:v1>v2", "kid# get budget call=2 => v2 300", "lead copy kid# => copied 1")
		s.Run(`lead put sum 300 => accepted v3
			next copy lead      => copied 2
			next put other 300  => accepted v4
			kid7 cancel 2
			lead put sum 900    => stale_read budget:v1>v2
			next put other 900  => stale_read budget:v1>v2
			lead get budget     => v2 300
			lead put sum 301    => accepted v5`)
	})
}

func TestAHandOffCarriesTheStaleReadBehindAWrite(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		s.Run(renewedByMCP + `
			ann append budget 0 => accepted v3
			kid copy ann        => copied 1
			ann cancel 5
			kid put plan 900    => stale_read budget:v1>v3`)
	})
}

func TestAHandOffCarriesWhatATakeBackBringsBack(t *testing.T) {
	for _, logged := range []bool{true, false} {
		t.Run(fmt.Sprint("it is logged: ", logged), func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, a, b := s.roles()
				s.Run(readAndDecided + "\n agent put order x => stale_read plan:v1>v3")
				g, unproved := s.answerFetch(a, agentsPlan)
				s.on(b, "sleep 100ms", "kid copy agent => copied 2")
				if !logged {
					s.lose(rpc.Submission, a, anyNode)
				}
				g.TakeBack(unproved)
				s.on(b, "sleep 100ms", "kid put order old => stale_read plan:v1>v3")
			})
		})
	}
}

func TestAReceiverHeedsTheGiversNoticeThatIsNotInTheLog(t *testing.T) {
	for name, cancel := range map[string]func(context.Context, *gateway.Gateway){
		"held up":      func(ctx context.Context, g *gateway.Gateway) { _ = g.Cancel(ctx, "ann", 5) },
		"unidentified": func(_ context.Context, g *gateway.Gateway) { g.CancelFrom(77, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, []int{3}, nil, func(s *stage) {
				_, a, b := s.roles()
				s.Run(renewedByMCP)
				s.answerFetch(b, gateway.ReadRequest{Session: "ann", Shard: "other", Call: 7, Senders: [2]uint64{77}})
				s.on(b, "kid copy ann => copied 2")
				s.lose(rpc.Submission, a, anyNode)
				ctx, stop := context.WithTimeout(s.t.Context(), time.Second)
				defer stop()
				cancel(ctx, s.Nodes[a].Gateway())
				s.on(b, "kid put plan 900 => stale_read budget:v1>v2")
			})
		})
	}
}

func TestWithANodeDownAReserveCountsOnceIfItWouldForItsGiver(t *testing.T) {
	playOn(t, []int{3}, nil, func(s *stage) {
		leader, a, _ := s.roles()
		s.Run(renewedByMCP + `
			bob get budget        => v2 300
			bob put notes x       => accepted v3
			owner put budget 100  => accepted v4
			ann put plan 300      => stale_read budget:v2>v4
			ann get budget call=6 => v4 100
			bob get budget call=1 => v4 100
			sleep 1s`)
		s.Kill(a)
		s.on(leader, "warned copy ann => copied 1", "warned put first x => accepted v5",
			"kid copy bob => copied 2", "kid put plan 300 => stale_read budget:v2>v4", "kid get budget call=1 => v4 100", "kid put plan 100 => accepted v6")
	})
}
