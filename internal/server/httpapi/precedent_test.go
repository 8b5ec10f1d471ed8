package httpapi_test

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// getsOn returns a function that sends GETs on one connection, which differ only in the shard's name.
func getsOn(t *testing.T, c net.Conn, base string, headers ...string) func(shard string) answer {
	t.Cleanup(func() { _ = c.Close() })
	return func(shard string) answer {
		t.Helper()
		fmt.Fprint(c, head("GET "+base+"/v1/shards/"+shard, headers...))
		return answerOn(t, c)
	}
}

func TestGetThatRepeatsItsConnectionsLastIsCheckedLikeAnyOther(t *testing.T) {
	for _, end := range []string{"is revoked", "expires"} {
		t.Run(end, func(t *testing.T) {
			withOneNode(t, func(t *testing.T, n *pipedNode) {
				n.do("PUT /s/a/v1/shards/%C3%A9", "text", asAdmin).ok()
				bearer, revoke := n.issue(map[string]time.Duration{"expires": time.Second}[end])
				get := getsOn(t, n.dial(""), "/s/bob", bearer)
				get("absent").want(http.StatusNotFound, api.NotFound)
				equal(t, "content", get("%C3%A9").ok().body, "text")
				get("a//b").want(http.StatusBadRequest, api.BadName)
				get(bearer[len("Authorization: Bearer "):]).want(http.StatusBadRequest, api.BadName)
				n.do("PUT /s/bob/v1/shards/%C3%A9", "the fetch permits this", bearer).ok()
				if end == "is revoked" {
					revoke()
				}
				time.Sleep(time.Second + timing.MaxBlindSpell)
				get("absent").want(http.StatusUnauthorized, api.Unauthorized)
			})
		})
	}
}

func TestGetThatRepeatsItsConnectionsLastFollowsANewNaming(t *testing.T) {
	g, naming := newStub(), make(chan cluster.Naming, 1)
	naming <- cluster.Naming{}
	s := serve(t, httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, Naming: func() (cluster.Naming, bool) {
		n := <-naming
		naming <- n
		return n, true
	}})
	get := getsOn(t, s.dial(""), "/s/bob", "X-Task: other")
	for _, shard := range []string{"a", "b"} {
		get(shard).ok()
		read := <-g.reads
		equal(t, "read", read.Session+" "+read.Shard, "bob "+shard)
	}
	<-naming
	naming <- cluster.Naming{Header: "X-Task", Changes: 1}
	get("c").want(http.StatusBadRequest, api.AmbiguousSession)
}

func TestMCPReadThatRepeatsItsConnectionsLastIsAnsweredLikeAnyOther(t *testing.T) {
	withOneNode(t, func(t *testing.T, n *pipedNode) {
		n.do("PUT /s/a/v1/shards/text", "a \"line\"\n", asAdmin).ok()
		n.do("PUT /s/a/v1/shards/bytes", "\xff\x00", asAdmin).ok()
		token := decode[adminapi.IssuedToken](n.do("POST /v1/admin/tokens", `{"holder": "ann", "write": [""]}`, asAdmin).ok()) // an admin's posts are all parsed
		bearer := "Authorization: Bearer " + token.Secret
		post := func(c net.Conn, body string) answer {
			t.Helper()
			fmt.Fprint(c, head("POST /s/bob/mcp", bearer, fmt.Sprint("Content-Length: ", len(body)))+body)
			return answerOn(t, c)
		}
		kept := n.dial("")
		defer kept.Close()
		read := func(id int, shard string) string { return toolCall(id, "read", fmt.Sprintf(`{"shard": %q}`, shard)) }
		for i, shard := range []string{"absent", "text", "bytes", "absent", "a//b", "", `a"b`, "text"} {
			fresh := n.dial("")
			equal(t, "answer for "+shard, post(kept, read(7*i, shard)).ok().body, post(fresh, read(7*i, shard)).ok().body)
			_ = fresh.Close()
		}
		n.do("PUT /s/a/v1/shards/other", "text", asAdmin).ok()
		post(kept, read(100, "other")).ok()
		post(kept, `{"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 100}}`).want(http.StatusAccepted, "")
		n.do("PUT /s/bob/v1/shards/other", "a cancelled read permits nothing", bearer).want(http.StatusConflict, api.UnreadTarget)
		post(kept, read(101, "other")).ok()
		n.do("PUT /s/bob/v1/shards/other", "the next does", bearer).ok()
		n.do("DELETE /v1/admin/tokens/"+token.ID, "", asAdmin).want(http.StatusNoContent, "")
		time.Sleep(time.Second + timing.MaxBlindSpell)
		post(kept, read(102, "text")).want(http.StatusUnauthorized, api.Unauthorized)
	})
}

func TestMCPReadThatRepeatsItsConnectionsLastIsRefusedAsAToolsResult(t *testing.T) {
	var requests atomic.Int32
	s := serveNode(t, httpapi.Config{AdminToken: "root", WithinRate: func(string) bool { return requests.Add(1) != 2 }})
	bearer, c := s.bearer(`{"holder": "team", "write": [""]}`), s.dial("")
	for id, want := range []readgate.Code{api.NotFound, readgate.Overloaded, api.NotFound} {
		body := toolCall(id, "read", readBudget)
		fmt.Fprint(c, head("POST "+mcpPath, bearer, fmt.Sprint("Content-Length: ", len(body)))+body)
		if got := decode[toolResponse](answerOn(t, c).ok()); got.ID != id || got.code() != want {
			t.Errorf("call %d got %+v, want %q", id, got, want)
		}
	}
}
