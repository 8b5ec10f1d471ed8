package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"
)

func TestALauncherAsksWhyOfItsOwnSessions(t *testing.T) {
	n := nodetest.Start(t, nodetest.Options{MaxReads: 4}).Nodes[0]
	server := httpapi.New(httpapi.Config{Gateway: n.Gateway(), Tokens: edge.TokensRequired, AdminToken: "root", Timeout: time.Minute})
	operator.Mount(server.Admin, n)
	server.Observe(monitor.New(n, slog.New(slog.DiscardHandler)).Observe)
	observed := make(chan struct{}, 1)
	server.Observe(func(e *edge.Event) {
		if e.Kind == edge.KindRead || e.Kind == edge.KindCommit {
			observed <- struct{}{}
		}
	})
	// The monitor sees a request only after its answer.
	ask := func(method, url, body string) {
		t.Helper()
		if status, text := ask(method, url, body); status == 0 {
			t.Fatal(text)
		}
		<-observed
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(ln) }()
	t.Cleanup(func() { _ = server.Shutdown(context.Background()) })
	url := "http://" + ln.Addr().String()
	t.Setenv("READGATE_URL", url)
	t.Setenv("READGATE_TOKEN", "root")
	issue := func(args ...string) string {
		lines := strings.Fields(typeIn(t, "", "rg_", append([]string{"token", "issue"}, args...)...))
		for _, word := range lines {
			if strings.HasPrefix(word, "rg_") {
				return word
			}
		}
		return ""
	}
	agent, finance := issue("planners", "--write", "/"), issue("finance", "--write", "/")
	launcher, bound := issue("planners", "--reset", "--read", "plans/"), issue("planners", "--reset", "--session", "task-2")
	stranger := issue("finance", "--reset", "--read", "/")

	task, clerk := url+"/t/"+agent+"/s/task-1/v1/shards/", url+"/t/"+finance+"/s/clerk/v1/shards/"
	for _, shard := range []string{"plans/a", "secret/b", "plans/c"} {
		ask(http.MethodGet, task+shard, "")
	}
	ask(http.MethodPut, clerk+"plans/a", "1")
	ask(http.MethodPut, clerk+"secret/b", "1")
	ask(http.MethodPut, task+"plans/c", "1")
	typeIn(t, "", `secret/b.*finance/clerk.*has used 3 of its 4 distinct reads`, "why", "planners/task-1")

	for _, method := range []string{http.MethodGet, http.MethodPut} {
		for range 8 {
			ask(method, clerk+"plans/a", "")
		}
	}
	typeIn(t, "", "finance/clerk looks shared.*name of its own", "why", "finance/clerk")

	issue("finance", "--write", "/", "--observe")
	typeIn(t, "", "Observe mode is on", "why", "finance/clerk")

	t.Setenv("READGATE_TOKEN", launcher)
	for _, name := range []string{"task-1", "planners/task-1"} {
		typeIn(t, "", `plans/a +0 +STALE.*by finance/\*.*other 1 read \(1 stale\).*2 stale reads`, "why", name)
		if all := typeIn(t, "", "plans/a", "why", "--json", name); strings.Contains(all, "secret") || strings.Contains(all, "clerk") {
			t.Errorf("the launcher was told too much: %s", all)
		}
	}
	typeIn(t, "", "forbidden", "history", "plans/a")
	typeIn(t, "2", `^\d+\n$`, "put", "plans/c", "--token", "root")
	ask(http.MethodPut, task+"plans/c", "3")
	typeIn(t, "", `"changes":[^]]*"by":"\(put\)".*"causes":[^]]*"by":"\(put\)"`, "why", "--json", "task-1")
	for token, want := range map[string]string{agent: "forbidden", bound: "forbidden", stranger: "No read counts"} {
		t.Setenv("READGATE_TOKEN", token)
		typeIn(t, "", want, "why", "planners/task-1")
	}
}
