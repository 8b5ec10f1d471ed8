package mcpapi_test

import (
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/mcpapi"
)

type allInParts struct{ api.Gateway }

func (allInParts) HasParts() bool      { return true }
func (allInParts) InParts(string) bool { return true }

// A caller with no session is refused before the gateway, so this covers all the decoding.
func FuzzServe(f *testing.F) {
	f.Add([]byte(`{"id": 1, "method": "ping", "params": {"_meta": {"io.modelcontextprotocol/protocolVersion": "2026-07-28"}}}`))
	f.Add([]byte(`[{"method": "notifications/cancelled", "params": {"requestId": "a"}}, {"id": "b", "method": "tools/list"}, {"id": 0, "method": "initialize"}]`))
	f.Add([]byte(`{"id": 1, "method": "tools/call", "params": {"name": "read", "arguments": {"shard": 1, "since": "2"}}}`))
	f.Add([]byte(`{"id": 1, "method": "tools/call", "params": {"name": "commit", "arguments": {"writes": "[{\"shard\": \"a\", \"delete\": true}]"}}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		a := mcpapi.NewAnswer().Serve(t.Context(), mcpapi.Post{Caller: &api.Caller{Gateway: allInParts{}}, Body: body, Arrive: func() {}, Committing: new(gateway.Committing)})
		defer a.Release()
		if len(a.Calls) == 0 || (a.Status == 202) != (len(a.Body) == 0) || len(a.Body) > 0 && !jsontext.Value(a.Body).IsValid() {
			t.Errorf("got %d %q", a.Status, a.Body)
		}
	})
}
