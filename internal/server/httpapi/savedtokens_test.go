package httpapi_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// neverConfirmed goes with tableLost, since a copy that the leader confirms needs no replica.
type neverConfirmed struct{ node.TokenPeers }

func (neverConfirmed) Confirm(context.Context, string, readgate.Position, readgate.Position) (readgate.Position, bool, error) {
	return 0, false, nil
}

func TestARetirementThatWasAnsweredOutlivesACrash(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens.json")
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		start := func(g api.Gateway) *pipedNode {
			server := httpapi.New(httpapi.Config{Gateway: g, Tokens: edge.TokensRequired, AdminToken: "old", TokensFile: file, Status: func() any { return 0 }})
			server.Admin.ShareTokens(c.TokenPeers(1), nil)
			return &pipedNode{server, t, listenOnPipes(t, server)}
		}
		const old = "Authorization: Bearer old"
		start(c.Nodes[1].Gateway()).do("GET /v1/cluster", "", old).ok()
		pipeNode(t, c.Nodes[0], 0).do("POST /v1/admin/tokens/retire", `{"secret": "old"}`, asAdmin).want(204, "")
		start(tableLost{c.Nodes[1].Gateway()}).do("GET /v1/cluster", "", old).want(503, readgate.Unavailable)
	})
}

func TestANodeWithoutTheTableAsksItsPeersWhetherATokenHasEnded(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		start := func(g api.Gateway, first, file string) *pipedNode {
			server := httpapi.New(httpapi.Config{Gateway: g, Tokens: edge.TokensRequired, AdminToken: first, TokensFile: filepath.Join(dir, file), Status: func() any { return 0 }})
			operator.Mount(server.Admin, c.Nodes[1])
			server.Admin.ShareTokens(neverConfirmed{c.TokenPeers(1)}, c.Nodes[1].Gateway().Directory.Version)
			return &pipedNode{server, t, listenOnPipes(t, server)}
		}
		informed := pipeNode(t, c.Nodes[0], 0)
		kept, _ := informed.issue(0)
		revoked, revoke := informed.issue(0)
		away := start(c.Nodes[1].Gateway(), "old", "saved")
		time.Sleep(time.Second)
		equal(t, "the error of stopping", away.Shutdown(t.Context()), nil)
		start(tableLost{c.Nodes[1].Gateway()}, "old", "none")
		time.Sleep(time.Second)
		revoke()
		informed.do("POST /v1/admin/tokens/retire", `{"secret": "old"}`, asAdmin).want(204, "")

		for _, file := range []string{"none", "saved"} {
			for _, line := range []string{"GET /v1/cluster", "POST " + operator.VouchPath + "?node=2", "DELETE " + operator.LostBundlesPath, "GET /debug/pprof/heap"} {
				start(tableLost{c.Nodes[1].Gateway()}, "old", file).do(line, "", "Authorization: Bearer old").want(401, api.Unauthorized)
			}
		}
		back := start(tableLost{c.Nodes[1].Gateway()}, "root", "saved")
		back.do("GET /v1/cluster", "", asAdmin).ok()
		back.do("GET /v1/cluster", "", kept).ok()
		back.do("GET /v1/cluster", "", revoked).want(401, api.Unauthorized)
		c.Stop(0)
		back.do("GET /v1/cluster", "", kept).ok()
		back.do("GET /v1/cluster", "", revoked).want(401, api.Unauthorized)
	})
}
