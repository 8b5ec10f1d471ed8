package httpapi_test

import (
	"context"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

func (*stub) Remember(context.Context, string, gateway.Waiter) error { return nil }

func TestTheQuarantineRemembersEverySessionThatItHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3, Found: func(s *cluster.Settings) { s.Restored = true }})
		n := pipeNode(t, c.Nodes[0], 0)
		n.do("GET /s/ahead/v1/changes?since=9000000", "", asAdmin).want(410, readgate.ChangesGone)
		n.do("GET /s/quiet/v1/changes?since=now", "", asAdmin).ok()
		n.do("GET /s/watched/v1/session", "", asAdmin).ok()
		n.do("GET /s/careless/v1/shards/a//b", "", asAdmin).want(400, api.BadName)
		n.do("POST /s/garbled/v1/commits", "{", asAdmin).want(400, api.BadRequest)
		n.do("POST /s/model/mcp", `{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`, asAdmin).ok()
		for _, session := range []string{"child", "fresh"} {
			n.do("DELETE /s/"+session+"/v1/session", "", asAdmin).want(204, "")
		}
		n.do("POST /s/child/v1/session/fork", `{"from": "parent"}`, asAdmin).ok()
		n.do("GET /s/fresh/v1/session", "", asAdmin).ok()
		n.do("DELETE "+operator.QuarantinePath, "", asAdmin).want(204, "")

		for _, session := range []string{"ahead", "quiet", "watched", "careless", "garbled", "model", "parent"} {
			if got := n.do("PUT /s/"+session+"/v1/shards/"+session, "x", asAdmin); got.problem.Code != readgate.SessionPruned {
				t.Errorf("after the lift, %s got %s", session, got.body)
			}
		}
		n.do("PUT /s/fresh/v1/shards/fresh", "x", asAdmin).ok()
		n.do("PUT /s/new/v1/shards/new", "x", asAdmin).ok()
	})
}
