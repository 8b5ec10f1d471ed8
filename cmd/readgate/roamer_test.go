package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"readgate/internal/server/operator"
)

func TestChangesOutliveTheNodesThatTheyBeganWith(t *testing.T) {
	var member atomic.Value
	serve := func(more bool) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"nodes": [{"url": %q}], "more": %v}`, member.Load(), more) // both a status and a page
		}))
		t.Cleanup(server.Close)
		return server
	}
	first, added := serve(true), serve(false)
	member.Store(first.URL)
	cmd := withRoamer(&cobra.Command{}, func(ctx context.Context, nodes *roamer, _ []string) error {
		return eachChange(ctx, nodes, url.Values{}, false, func([]operator.Commit) error {
			if nodes.learned = (time.Time{}); member.Swap(added.URL) == added.URL {
				first.Close()
			}
			return nil
		})
	})
	cmd.SetArgs([]string{"--url", first.URL})
	must(t, cmd.ExecuteContext(t.Context()))
}
