package httpapi_test

import (
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"readgate/internal/server/api"
)

func TestMCP(t *testing.T) {
	s := serveGuarded(t)
	secret := s.issue(`{"holder": "bob", "write": ["plans/"]}`).Secret
	type arguments = map[string]any
	// Each call has a new transport, so only the URL can be keeping the session.
	call := func(tool string, in arguments, isError bool, want ...string) {
		t.Helper()
		transport := &mcp.StreamableClientTransport{Endpoint: s.url + "/t/" + secret + "/s/task/mcp", HTTPClient: s.client}
		session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: in})
		if err != nil {
			t.Fatal(err)
		}
		var text string
		for _, content := range result.Content {
			switch c := content.(type) {
			case *mcp.TextContent:
				text += c.Text
			case *mcp.EmbeddedResource:
				text += string(c.Resource.Blob)
			}
		}
		equal(t, text+" is an error", result.IsError, isError)
		equal(t, text+" has the token", strings.Contains(text, secret), false)
		for _, part := range want {
			equal(t, text+" has "+part, strings.Contains(text, part), true)
		}
	}

	const ann = "/s/ann/v1/shards/plans/"
	first := s.do("PUT", ann+"a", "May\n", asAdmin).ok()
	s.do("PUT", ann+"binary", "\xff\x00", asAdmin).ok()
	call("list", arguments{"prefix": "plans/"}, false, `["plans/a","plans/binary"]`)
	call("read", arguments{"shard": "pay"}, true, "forbidden")
	call("read", arguments{"shard": "plans/b"}, true, "not_found")
	call("read", arguments{"shard": "plans/binary"}, false, "\xff\x00")
	call("read", arguments{"shard": "plans/a"}, false, `"version":`+first.version(), "May\n")
	s.do("PUT", ann+"a", "June\n", asAdmin).ok()
	call("write", arguments{"shard": "plans/b", "content": "x"}, true, "stale_read", "since="+first.version())
	call("read", arguments{"shard": "plans/a", "since": decode[struct{ Position int }](first).Position}, false, "-May\n+June\n")
	for range 2 {
		call("edit", arguments{"shard": "plans/a", "idempotency_key": "k", "edits": []arguments{{"old": "ne", "new": "ly"}}}, false, "position")
	}
	call("write", arguments{"shard": "plans/b", "content": "x"}, false, "position")
	call("delete", arguments{"shard": "plans/b"}, false, "position")
	equal(t, "content", s.do("GET", ann+"a", "", asAdmin).ok().body, "July\n")
	s.do("POST", "/mcp", "{}", asAdmin).want(400, api.NoSession)
}
