package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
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
