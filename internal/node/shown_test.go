package node_test

import (
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
)

func TestEveryAnswerShowsTheSameVersionAfterALoss(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Found: func(s *cluster.Settings) { s.Rules.Parts = "*" }}, func(s *stage) {
		a, b, survivor := s.roles()
		s.on(survivor, `ann put money {"left":100,"spent":7} => accepted v1`, "sleep 1s")
		s.isolate(survivor)
		s.loseSite(a, b)
		s.vouchAsAsked(a, true)
		s.AwaitReady()
		s.liftQuarantine(a)

		g := s.Nodes[a].Gateway()
		page, receipt, err := g.List(s.t.Context(), gateway.ListRequest{Session: "lister", Limit: 10})
		s.must(err)
		g.Settle(receipt, true)
		listed, receipts, err := g.Glance(s.t.Context(), gateway.GlanceRequest{Session: "lister", Shards: page.Shards, At: page.Position})
		s.must(err)
		g.Settle(receipts[0], true)
		if fetched := s.shownVersion(a, "money"); listed[0].Version != fetched {
			s.t.Errorf("a listing shows version %d, and a fetch %d", listed[0].Version, fetched)
		}
		s.Run(`
			bob get money?pointer:/left     => v2 100
			cy get money?pointer:/spent     => v2 7
			cy edit money 7 8               => accepted v3
			bob edit money 100 50 version=v2 => accepted v4`)
	})
}

func TestARejectionFromBetweenTwoLossesIsReplayedAsItWasGiven(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		a, b, survivor := s.roles()
		lose := func() {
			s.isolate(survivor)
			s.loseSite(a, b)
			s.vouchAsAsked(a, true)
			s.AwaitReady()
			s.liftQuarantine(a)
		}
		s.on(survivor, "ann put budget 900 => accepted v1", "sleep 1s")
		lose()
		s.on(survivor, "bob get budget => v2 900", "cy get budget => v2 900", "cy put budget 300 => accepted v3", "bob put plan x key=k => stale_read budget:v2>v3", "sleep 1s")
		lose()
		if replay := s.begin(survivor, "bob put plan x key=k")(); !strings.Contains(replay, "budget:v2>v3") {
			t.Errorf("the replay is %s", replay)
		}
	})
}
