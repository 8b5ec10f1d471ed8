package httpapi_test

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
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
