package httpapi_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// behindProxy is a gateway whose cluster has --behind-http-proxy.
type behindProxy struct{ *stub }

func (behindProxy) Proxies() *cluster.Proxies { return &cluster.Proxies{All: true} }

func TestAnHTTPProxyIsRefusedUntilTheClusterDeclaresOne(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	signs := []string{
		"Via: 1.1 gate", "forwarded: proto=http", "X-Forwarded-For: 127.0.0.1", "X-Real-IP: ::1", "CDN-Loop: gate",
		"x-forwarded-proto: http", "X-Forwarded-Client-Cert: URI=spiffe://mesh/ann", "x-envoy-attempt-count: 1", "l5d-client-id: ann",
	}
	for _, sign := range append(signs, "X-Forwarded-For: 10.0.0.7") {
		for _, r := range [][2]string{{"GET", "/v1/shards/a"}, {"PUT", "/v1/shards/a"}, {"GET", "/v1/shards"}, {"POST", "/mcp"}, {"DELETE", "/v1/session"}} {
			s.do(r[0], "/s/ann"+r[1], "", sign).want(400, api.HTTPProxy)
		}
		s.do("GET", "/healthz", "", sign).ok()
	}
	equal(t, "something was read", strings.Contains(s.do("GET", "/s/ann/v1/session", "").ok().body, `"shard"`), false)
	s.do("GET", "/v1/admin/tokens", "", signs...).ok()
	s.do("GET", "/s/ann/v1/shards/a", "", "Proxy-Connection: keep-alive", "X-Request-Id: 1", "Traceparent: 0", "X-Amzn-Trace-Id: 1").want(404, api.NotFound) // clients send these

	s.choose(cluster.BehindHTTPProxy, "true")
	s.do("PUT", "/s/ann/v1/shards/a", "", signs...).ok()
	for _, repeats := range []string{"Proxy-Held: 0ms", "proxy-idempotency-key: 1"} {
		s.do("GET", "/s/ann/v1/shards/a", "", repeats).want(400, api.HTTPProxy)
		s.do("PUT", "/s/ann/v1/shards/a", "", repeats).want(400, api.HTTPProxy)
		s.do("PUT", "/v1/admin/shard?name=b", "", repeats).want(400, api.HTTPProxy)
	}
}

// Like HAProxy in mode http, this proxy sends a pipelined request on only once the one ahead of it has been answered.
func TestAProxyThatAddsNoHeaderHidesPipelining(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := pipeSite(t, nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway())
		s.leaveBobStale("300")
		proxy := &http.Server{Handler: &httputil.ReverseProxy{Transport: s.client.Transport, Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: "localhost"})
		}}}
		ln := make(pipes)
		go func() { _ = proxy.Serve(ln) }()
		defer proxy.Close()
		agent, proxys := net.Pipe()
		ln <- proxys
		fmt.Fprint(agent, head("GET "+bobsBudget)+put("/s/bob/v1/shards/plan", "spend 900"))
		answerOn(t, agent).ok()
		got := answerOn(t, agent).status
		knownbug.Open(t, "KB14", got != http.StatusOK, "the stale commit that was pipelined behind a read got %d", got)
	})
}

func TestEveryNodeTakesAProxyOnceTheClusterHasDeclaredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		leader := c.Leader()
		far := (leader + 1) % 3
		there := pipeNode(t, c.Nodes[far], time.Minute)
		c.Net.Pause(nodetest.Address(far))
		if _, err := c.Nodes[leader].Choose(t.Context(), cluster.Choices{cluster.BehindHTTPProxy: "true"}); err != nil {
			t.Fatal(err)
		}
		waiting := there.send("PUT /s/ann/v1/shards/a", "", asAdmin, "Via: 1.1 gate")
		synctest.Wait()
		c.Net.Resume(nodetest.Address(far))
		answerOn(t, waiting).ok()
	})
}

func TestRejectionSaysWhenAProxyMayHaveRepeatedTheCommit(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	s.do("PUT", "/s/ann/v1/shards/a", "").ok()
	warns := func(headers ...string) bool {
		return strings.Contains(s.do("PUT", "/s/bob/v1/shards/a", "", headers...).want(409, api.UnreadTarget).problem.Detail, "twice")
	}
	const forwarded = "X-Forwarded-For: 127.0.0.7"
	equal(t, "direct", warns(), false)
	s.choose(cluster.BehindHTTPProxy, "true")
	equal(t, "through a proxy", warns(forwarded), true)
	equal(t, "through one that adds no header", warns(), true)
	equal(t, "with the agent's key", warns(forwarded, "Idempotency-Key: k"), false)
}
