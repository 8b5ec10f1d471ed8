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

// Each node would take "now" for its own present, and a request that waits gives a node time to fail.
func TestFollowingFixesItsStartBeforeItWaits(t *testing.T) {
	var asked []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); r.URL.Path == operator.ChangesPath {
			asked = append(asked, fmt.Sprint(query.Get("since"), " ", query.Has("wait")))
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"next": 7}`)
	}))
	defer server.Close()
	pages := 0
	cmd := withRoamer(&cobra.Command{SilenceErrors: true, SilenceUsage: true}, func(ctx context.Context, nodes *roamer, _ []string) error {
		return eachChange(ctx, nodes, url.Values{"since": {"now"}}, true, func([]operator.Commit) error {
			if pages++; pages == 2 {
				return context.Canceled
			}
			return nil
		})
	})
	cmd.SetArgs([]string{"--url", server.URL})
	if err := cmd.ExecuteContext(t.Context()); fmt.Sprint(asked) != "[now false 7 true]" {
		t.Errorf("it asked for %q, and ended with %v", asked, err)
	}
}
