package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"readgate/internal/server/adminapi"
)

// The proxy plays a node that lags, and so dates a command before the changes that it was run for.
func TestASlowCommandFailsIfItLeavesWhatMayHaveComeBeforeIt(t *testing.T) {
	node := upAlone(t)
	target, err := url.Parse(node)
	must(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(adminapi.CommandAgeHeader, "3600000")
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	annSends(node, "plan", "PUT", "rogue")
	typeIn(t, "", "may have come after.*error: .*run it again", "revert", "--session", "ann", "--since", "1h", "--yes", "--url", proxy.URL)
	typeIn(t, "", "Reverted 1 shard", "revert", "--session", "ann", "--since", "1h", "--yes")
	typeIn(t, "", "error: .*left 1 .*run it again", "trash", "purge", "plan", "--yes", "--url", proxy.URL)
	typeIn(t, "", "^Purged 1 version", "trash", "purge", "plan", "--yes")
}
