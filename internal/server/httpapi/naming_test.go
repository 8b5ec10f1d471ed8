package httpapi_test

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func named(naming cluster.Naming) func() (cluster.Naming, bool) {
	return func() (cluster.Naming, bool) { return naming, true }
}

func TestNoSessionIsNamedBeforeTheClustersWayIsKnown(t *testing.T) {
	var looks atomic.Int32
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Naming: func() (cluster.Naming, bool) {
		if looks.Add(1) < 3 {
			return cluster.Naming{}, false
		}
		return cluster.Naming{From: cluster.FromAddress}, true
	}})
	s.do("GET", "/v1/shards/a", "", basic("fleet", "old")).ok()
	equal(t, "session", (<-g.reads).Session, "127.0.0.1")
}

func TestAnAgentWithTwoAddressesHasOneSession(t *testing.T) {
	s := serveNode(t, httpapi.Config{Naming: named(cluster.Naming{From: cluster.FromAddress})})
	second, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		t.Skip("this host has no IPv6:", err)
	}
	go func() { _ = s.Serve(second) }() // until the server is shut down
	overIPv6 := *s
	overIPv6.url = "http://" + second.Addr().String()

	s.do("PUT", annsShards+"budget", "900").ok()
	overIPv6.do("GET", "/v1/shards/budget", "").ok()
	s.do("PUT", annsShards+"budget", "300").ok()
	a := s.do("PUT", "/v1/shards/plan", "spend 900")
	knownbug.Open(t, "dual-stack-splits-session", a.status != http.StatusOK, "the stale plan got %d", a.status)
}
