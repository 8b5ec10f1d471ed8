package httpapi_test

import (
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestProxysKeyYieldsToTheAgents(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	put := func(headers ...string) string { return s.do("PUT", "/s/a/v1/shards/a", "x", headers...).ok().version() }
	equal(t, "a repeat", put("Proxy-Idempotency-Key: 1"), put("Proxy-Idempotency-Key: 1"))
	equal(t, "another request is new", put("Proxy-Idempotency-Key: 1") != put("Proxy-Idempotency-Key: 2"), true)
	equal(t, "the agent's retry", put("Proxy-Idempotency-Key: 3", "Idempotency-Key: k"), put("Proxy-Idempotency-Key: 4", "Idempotency-Key: k"))

	s.do("DELETE", "/s/a/v1/session", "", "Proxy-Idempotency-Key: 5").want(204, "")
	s.do("GET", "/s/a/v1/shards/a", "").ok()
	s.do("DELETE", "/s/a/v1/session", "", "Proxy-Idempotency-Key: 5").want(204, "")
	put() // the reset's repeat has left the read alone

	replayed := func(proxyKey string) string {
		return s.do("PUT", "/s/a/v1/shards/b", "", "Idempotency-Key: b", "Proxy-Idempotency-Key: "+proxyKey).ok().header.Get("Idempotent-Replayed")
	}
	equal(t, "only the agent's own retry is called a replay", replayed("6")+","+replayed("6")+","+replayed("7"), ",,true")
}

func TestRejectionSaysWhenAProxyMayHaveRepeatedTheCommit(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/a", "").ok()
	warns := func(headers ...string) bool {
		return strings.Contains(s.do("PUT", "/s/bob/v1/shards/a", "", headers...).want(409, api.UnreadTarget).problem.Detail, "twice")
	}
	const forwarded = "X-Forwarded-For: 127.0.0.7"
	equal(t, "direct", warns(), false)
	equal(t, "through a proxy", warns(forwarded), true)
	equal(t, "with the agent's key", warns(forwarded, "Idempotency-Key: k"), false)
	equal(t, "with the proxy's key", warns(forwarded, "Proxy-Idempotency-Key: k"), false)
}
