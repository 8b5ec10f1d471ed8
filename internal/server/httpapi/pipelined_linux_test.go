package httpapi_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// This needs real sockets, since a pipe holds no bytes that its reader has not asked for.
func TestRetryGainsNothingFromACopyThatLiesUnreadBehindADownload(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	s.do("PUT", "/s/owner/v1/shards/other", strings.Repeat("x", readgate.MaxShardBytes)).ok()
	s.do("PUT", bobsBudget, "900").ok()
	s.do("GET", "/s/ann/v1/shards/budget", "").ok()
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()
	download := s.stall("GET /s/bob/v1/shards/other")
	for !g.Arrivals().AnyBusy() {
		time.Sleep(time.Millisecond)
	}
	download.say(stalePut)
	s.do("GET", bobsBudget, "").ok()
	equal(t, "the status", s.do("PUT", bobsBudget, "stale", "Idempotency-Key: k").status, 409)
}

func TestLittleIsParsedOfAPipelineWhoseClientLeftInAStall(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	var parsed atomic.Int64
	s := serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute}, func(s *httpapi.Server) { s.Observe(func(*edge.Event) { parsed.Add(1) }) })
	s.do("PUT", "/s/owner/v1/shards/other", strings.Repeat("x", readgate.MaxShardBytes)).ok()
	s.do("PUT", bobsBudget, "900").ok()
	s.do("GET", "/s/ann/v1/shards/budget", "").ok()
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()

	flushed := make(chan struct{})
	s.Stalled(func() { <-flushed })
	pipeline := s.dial(head("GET /s/eve/v1/shards/other") + strings.Repeat(head("GET /healthz"), 1000) + stalePut)
	for !g.Arrivals().AnyBusy() {
		time.Sleep(time.Millisecond)
	}
	equal(t, "the error of closing", pipeline.Close(), nil)
	for g.Arrivals().AnyHidden() || g.Arrivals().AnyBusy() {
		time.Sleep(time.Millisecond)
	}
	close(flushed)
	if n := parsed.Load(); n > 100 {
		t.Errorf("%d requests were parsed", n)
	}
	s.do("GET", bobsBudget, "").ok()
	equal(t, "the status of a retry of one that was not", s.do("PUT", bobsBudget, "stale", "Idempotency-Key: k").status, 409)
}
