package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/core/observe"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

func (s *site) choose(name, value string) {
	s.t.Helper()
	s.do("PATCH", operator.SettingsPath, fmt.Sprintf("{%q: %q}", name, value)).ok()
}

func TestARepeatOfAnObservedCommitIsAnsweredAndCountedOnce(t *testing.T) {
	s := serveUnchecked(t, httpapi.Config{})
	s.choose(cluster.Observe, "true")
	put := func(headers ...string) string { return s.do("PUT", "/s/a/v1/shards/a", "x", headers...).ok().body }
	first := put("Idempotency-Key: 1")
	equal(t, "a repeat", put("Idempotency-Key: 1"), first)
	equal(t, "commits counted", decode[observe.Report](s.do("GET", operator.ObservedPath, "").ok()).ScopeSession.Commits, 1)
	s.choose(cluster.Observe, "false")
	equal(t, "a repeat once the cluster enforces", put("Idempotency-Key: 1"), first)
}

// A repeat finds its outcome before it is judged, and so skips steps that later ones may count on.
func TestEveryKindOfCommitCanBeRepeatedUnderEveryRule(t *testing.T) {
	s := serveUnchecked(t, httpapi.Config{})
	mcp := `{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "commit", "arguments": {"writes": [{"shard": "a", "append": "x"}]}}}`
	requests := [][3]string{
		{"PUT", "/v1/shards/a", "x"},
		{"DELETE", "/v1/shards/a", ""},
		{"POST", "/v1/commits", `{"writes": [{"shard": "a", "append": "x"}, {"shard": "d/b", "content": ""}]}`},
		{"POST", "/v1/commits", `{"writes": [{"shard": "a", "edits": [{"old": "absent", "new": ""}]}]}`},
		{"POST", "/mcp", mcp},
		{"DELETE", "/v1/session", ""},
	}
	sent := 0
	for _, rule := range [][2]string{
		{cluster.Observe, "true"}, {cluster.ReadScope, "commit"}, {cluster.Turns, "false"}, {cluster.Observe, "false"}, {cluster.Turns, "true"},
	} {
		s.choose(rule[0], rule[1])
		for _, r := range requests {
			for _, session := range []string{"/s/ann", "/s/bob"} { // so that some are rejected
				sent++
				key := fmt.Sprint("Idempotency-Key: ", sent)
				first, again := s.do(r[0], session+r[1], r[2], key), s.do(r[0], session+r[1], r[2], key)
				if r[1] == "/mcp" {
					again.body = lessReplayMark(t, again.body)
				}
				if first.status >= http.StatusInternalServerError || again.status != first.status || again.body != first.body {
					t.Errorf("after %v, %v got %d %s and then %d %s", rule, r, first.status, first.body, again.status, again.body)
				}
			}
		}
	}
}
