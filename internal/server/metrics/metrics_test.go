package metrics_test

import (
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"sigs.k8s.io/yaml"

	"readgate"
	"readgate/internal/base/trail"
	"readgate/internal/gateway"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
	"readgate/internal/server/edge"
	"readgate/internal/server/metrics"
	"readgate/internal/server/monitor"
)

const alertsFile = "../../../docs/alerts.yml"

// scrape returns the metrics of a cluster of one that has observed the events.
func scrape(t *testing.T, events ...edge.Event) (text string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { text = scrapeNewNode(t, events) })
	return text
}

func scrapeNewNode(t *testing.T, events []edge.Event) string {
	n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
	m := monitor.New(n, slog.New(slog.DiscardHandler))
	steps := new(metrics.Steps)
	for _, e := range events {
		e.Began = time.Now()
		e.Trail.EndAfter(trail.Order, e.Duration)
		steps.Observe(&e)
		m.Observe(&e)
	}
	for _, kind := range []backups.Kind{backups.Whole, backups.Continuous, backups.Gap} {
		report := []readgate.Write{{Shard: kind.Shard(), Content: []byte(`{"time": "1999-12-31T00:00:00Z"}`)}}
		if _, err := n.Gateway().Commit(t.Context(), gateway.CommitRequest{Session: readgate.SystemSession("backup"), Forced: true, Writes: report}); err != nil {
			t.Fatal(err)
		}
	}
	go m.Run(t.Context())
	time.Sleep(2 * time.Second) // for it to confirm the sessions that keep failing
	var traffic transport.Traffic
	traffic[rpc.Raft].Frames.Add(3)
	traffic[rpc.Raft].Writes.Add(2)
	handler := metrics.Handler(metrics.Config{Node: n, Monitor: m, Traffic: &traffic, Version: "v1", FS: vfs.Default, Dir: t.TempDir(), CertificateExpiry: time.Now, Steps: steps})
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	if w.Code != 200 {
		t.Fatalf("status %d: %s", w.Code, w.Body)
	}
	return w.Body.String()
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestFigures(t *testing.T) {
	rejected := edge.Event{
		Kind: edge.KindCommit, Code: api.StaleRead, Session: "s",
		Outcome: readgate.Outcome{Verdict: readgate.StaleRead, Stale: []readgate.ShownRead{{Subject: readgate.Subject{Name: "a\"} 1\n"}, Carried: true}}},
	}
	text := scrape(t,
		edge.Event{Kind: edge.KindRead, Duration: 25 * time.Millisecond, SentBytes: 7},
		edge.Event{Kind: edge.KindRead, Duration: 26 * time.Millisecond, Code: api.NotFound},
		edge.Event{Kind: edge.KindCommit, Outcome: readgate.Outcome{Verdict: readgate.Accepted}},
		edge.Event{Kind: edge.KindCommit, Outcome: readgate.Outcome{Verdict: readgate.Accepted, Replayed: true}},
		rejected, rejected, rejected,
	)
	for _, line := range []string{
		`readgate_requests_total{code="ok",kind="read"} 1`,
		`readgate_sampled_requests_total{kind="read",within="0.032"} 2`,
		`readgate_sampled_step_seconds_total{kind="read",step="order",within="0.032"} 0.051`,
		`readgate_requests_total{code="not_found",kind="read"} 1`,
		`readgate_requests_total{code="ok",kind="commit"} 2`,
		`readgate_request_duration_seconds_bucket{kind="read",le="0.01"} 0`,
		`readgate_request_duration_seconds_bucket{kind="read",le="0.025"} 1`,
		`readgate_request_duration_seconds_bucket{kind="read",le="0.05"} 2`,
		`readgate_request_duration_seconds_sum{kind="read"} 0.051`,
		`readgate_sent_bytes_total{kind="read"} 7`,
		`readgate_verdicts_total{verdict="accepted"} 1`,
		`readgate_verdicts_total{verdict="stale_read"} 3`,
		`readgate_replays_total 1`,
		`readgate_recent_wasted_attempts 3`,
		`readgate_shard_wasted_attempts{kind="shard",name="a\"} 1\n"} 3`,
		`readgate_shard_waste_advice{kind="shard",name="a\"} 1\n",remedy="sessions"} 1`,
		`readgate_blocked_sessions 1`,
		`readgate_troubled_sessions{reason="carried_read"} 1`,
		`readgate_troubled_sessions{reason="shared_name"} 0`,
		`readgate_is_leader 1`,
		`readgate_peer_messages_total{purpose="raft"} 3`,
		`readgate_peer_writes_total{purpose="raft"} 2`,
		`readgate_partitions{state="whole"} 16`,
	} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("there is no line %s", line)
		}
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint: %v, %v", problems, err)
	}
}

// Every metric in an alert, and every label value that it selects, must be
// served even by a node that has answered nothing.
func TestAlertsSelectWhatIsServed(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	if err := yaml.Unmarshal([]byte(readFile(t, alertsFile)), &file); err != nil || len(file.Groups) == 0 {
		t.Fatalf("no rules: %v", err)
	}
	text := scrape(t)
	selector, matcher := regexp.MustCompile(`(readgate_\w+)(\{.*?\})?`), regexp.MustCompile(`(\w+)[=!~]+"(.*?)"`)
	for _, rule := range file.Groups[0].Rules {
		for _, s := range selector.FindAllStringSubmatch(rule.Expr, -1) {
			patterns := []string{s[1] + `[{ ]`}
			for _, m := range matcher.FindAllStringSubmatch(s[2], -1) {
				for value := range strings.SplitSeq(m[2], "|") {
					patterns = append(patterns, s[1]+`\{.*`+m[1]+`="`+value+`"`)
				}
			}
			for _, pattern := range patterns {
				if !regexp.MustCompile(`(?m)^` + pattern).MatchString(text) {
					t.Errorf("%s: nothing served matches %s", rule.Alert, pattern)
				}
			}
		}
	}
}

func TestPrometheusAcceptsTheAlerts(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip(err)
	}
	for _, args := range [][]string{{"check", "rules", alertsFile}, {"test", "rules", "testdata/alerts_test.yml"}} {
		if out, err := exec.CommandContext(t.Context(), promtool, args...).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	}
}

func TestObservedCommitsAreCountedOnce(t *testing.T) {
	spared := readgate.Outcome{Verdict: readgate.Accepted, Observed: readgate.StaleRead}
	replay := spared
	replay.Replayed = true
	text := scrape(t, edge.Event{Kind: edge.KindCommit, Outcome: spared}, edge.Event{Kind: edge.KindCommit, Outcome: replay})
	for _, line := range []string{`readgate_observed_commits_total{would_be="stale_read"} 1`, `readgate_verdicts_total{verdict="stale_read"} 0`, "readgate_observing 0"} {
		if !strings.Contains(text, line+"\n") {
			t.Errorf("there is no %s", line)
		}
	}
}
