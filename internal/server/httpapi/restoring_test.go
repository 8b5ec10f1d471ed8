package httpapi_test

import (
	"testing"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// The token may be among those that the restore will bring.
func TestNoAgentIsToldToStopWhileARestoreIsAwaited(t *testing.T) {
	const unknown = "Authorization: Bearer rg_AAAAAAAAAAAAAAAAAAAAAAAAAA"
	n := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Restored, s.Awaits = true, 1 }}).Nodes[0]
	s := serve(t, httpapi.Config{Gateway: n.Gateway(), Tokens: edge.TokensRequired, AdminToken: "root", Timeout: time.Minute})
	s.do("GET", "/s/a/v1/shards/a", "", unknown).want(503, readgate.Unavailable)
	s.do("DELETE", "/s/a/v1/session", "", unknown).want(503, readgate.Unavailable)
	s.do("GET", "/s/a/v1/shards/a", "").want(401, api.Unauthorized)
	for _, path := range []string{"/v1/admin/tokens", "/v1/cluster", "/metrics"} {
		s.do("GET", path, "", unknown).want(401, api.Unauthorized)
	}
}
