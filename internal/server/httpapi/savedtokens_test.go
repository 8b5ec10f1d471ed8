package httpapi_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestARetirementThatWasAnsweredOutlivesACrash(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens.json")
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		start := func(g api.Gateway) *pipedNode {
			server := httpapi.New(httpapi.Config{Gateway: g, Tokens: httpapi.TokensRequired, AdminToken: "old", TokensFile: file, Status: func() any { return 0 }})
			server.ShareTokens(c.Nodes[1])
			return &pipedNode{server, t, listenOnPipes(t, server)}
		}
		const old = "Authorization: Bearer old"
		start(c.Nodes[1].Gateway()).do("GET /v1/cluster", "", old).ok()
		pipeNode(t, c.Nodes[0], 0).do("POST /v1/admin/tokens/retire", `{"secret": "old"}`, asAdmin).want(204, "")
		start(tableLost{c.Nodes[1].Gateway()}).do("GET /v1/cluster", "", old).want(503, readgate.Unavailable)
	})
}
