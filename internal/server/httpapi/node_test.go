package httpapi_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/transport"
	"readgate/internal/server/metrics"
	"readgate/internal/server/monitor"
	"readgate/internal/server/operator"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// serveNode serves a real node, and holds every answer against the OpenAPI document.
func serveNode(t *testing.T, cfg httpapi.Config) *site {
	t.Helper()
	s := serveUnchecked(t, cfg)
	s.check = conformTo(s.openAPI())
	return s
}

func serveUnchecked(t *testing.T, cfg httpapi.Config) *site {
	t.Helper()
	n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
	cfg.Gateway, cfg.Check, cfg.Remove = n.Gateway(), n.Check, n.Remove
	cfg.Status = func() any { return n.Status() }
	cfg.Timeout = time.Minute // however slow the machine
	return serve(t, cfg, func(server *httpapi.Server) {
		operator.Mount(server.Admin, n)
		server.Admin.Mount("GET /metrics", metrics.Handler(metrics.Config{
			Node: n, Monitor: monitor.New(n, slog.New(slog.DiscardHandler)), Traffic: new(transport.Traffic), FS: vfs.NewMem(),
		}))
	})
}

func (a answer) version() string { return a.header.Get("Shard-Version") }

func decode[T any](a answer) (value T) {
	a.t.Helper()
	if err := json.Unmarshal([]byte(a.body), &value); err != nil {
		a.t.Fatal(err)
	}
	return value
}

func TestTwoAgentsCollideAndOneRecovers(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const ann, bob, budget = "/s/ann/v1/shards/", "/s/bob/v1/shards/", "q3%2Fbudget%20%C3%A9%3F"
	equal(t, "version of an absent shard", s.do("GET", ann+budget, "").want(404, api.NotFound).version(), "0")
	first := s.do("PUT", ann+budget, "rent 10\nfood 5\n", "Content-Type: text/csv").ok().version()

	a := s.do("PUT", bob+budget, "blind").want(409, api.UnreadTarget)
	equal(t, "shards", fmt.Sprint(a.problem.Shards), "[q3/budget é?]")
	equal(t, "type", s.do("GET", bob+budget, "").ok().header.Get("Content-Type"), "text/csv")
	s.do("PUT", bob+"notes", "").ok()
	second := s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "q3/budget é?", "edits": [{"old": "10", "new": "12"}]}]}`).ok().version()

	rejected := s.do("PUT", bob+"plan", "spend 15", "Idempotency-Key: 1").want(409, api.StaleRead)
	stale := rejected.problem.Stale[0]
	equal(t, "stale", fmt.Sprintln(stale.Shard, stale.Read, stale.Current, stale.By, stale.Carried), fmt.Sprintln("q3/budget é?", first, second, "ann", true))

	diff := s.do("GET", stale.Diff, "").ok()
	equal(t, "diff's versions", diff.header.Get("Diff-From")+" "+diff.version(), first+" "+second)
	equal(t, "diff "+diff.body, strings.HasSuffix(diff.body, "-rent 10\n+rent 12\n food 5\n"), true)

	equal(t, "the link after the base URL", s.do("GET", "/s/bob"+stale.Diff, "").ok().version(), second)

	replayed := s.do("PUT", bob+"plan", "spend 15", `Idempotency-Key: "1"`).want(409, api.StaleRead)
	equal(t, "replay", replayed.header.Get("Idempotent-Replayed")+replayed.body, "true"+rejected.body)
	s.do("PUT", bob+"plan", "spend 17", "Idempotency-Key: 1").want(422, readgate.KeyReused)
	s.do("PUT", bob+"plan", "spend 17", "Idempotency-Key: 2").ok()
	equal(t, "replayed", s.do("PUT", bob+"plan", "spend 17", "Idempotency-Key: 2").ok().header.Get("Idempotent-Replayed"), "true")
}

func TestEmptyOldTextYieldsToTheErrorsAboveIt(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const edit = `{"writes": [{"shard": "a", "edits": [{"old": "", "new": "x"}]}]}`
	s.do("PUT", "/s/ann/v1/shards/a", "", "Idempotency-Key: k").ok()
	s.do("POST", "/s/ann/v1/commits", edit).want(422, readgate.EditMismatch)
	s.do("POST", "/s/ann/v1/commits", edit, "Idempotency-Key: k").want(422, readgate.KeyReused)
	s.do("POST", "/s/bob/v1/commits", edit).want(409, api.UnreadTarget)
	s.do("GET", "/s/bob/v1/shards/a", "").ok()
	s.do("PUT", "/s/ann/v1/shards/a", "2").ok()
	s.do("POST", "/s/bob/v1/commits", edit).want(409, api.StaleRead)
}

func TestDiffShowsNoVersionThatTheSessionDoesNotHold(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	old := s.do("PUT", "/s/ann/v1/shards/a", "withdrawn\n").ok().version()
	s.do("HEAD", "/s/glancer/v1/shards/a", "").ok()
	s.do("PUT", "/s/ann/v1/shards/a", "current\n").ok()
	for _, session := range []string{"ann", "bob", "glancer"} {
		a := s.do("GET", "/s/"+session+"/v1/diffs/a?from="+old, "").ok()
		equal(t, session+"'s diff", a.header.Get("Diff-From")+a.body, "current\n")
	}
	s.do("DELETE", "/s/bob/v1/shards/a", "").ok()
	s.do("GET", "/s/ann/v1/diffs/a?from="+old, "").want(404, api.NotFound)
}

func TestConditionalWrites(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	const path = "/s/a/v1/shards/a"
	s.do("PUT", path, "1", "If-Match: *").want(412, readgate.PreconditionFailed)
	tag := s.do("PUT", path, "1", "If-None-Match: *").ok().header.Get("ETag")
	s.do("PUT", path, "2", "If-None-Match: *").want(412, readgate.PreconditionFailed)
	s.do("POST", path, "2", "If-Match: W/"+tag).ok()
	s.do("DELETE", path, "", "If-Match: "+tag).want(412, readgate.PreconditionFailed)
	for _, rewritten := range []string{`"%s-gzip"`, `W/"%s--br"`, `"%s;gzip"`, `"%s-zstd-gzip"`} {
		current := s.do("GET", path, "").ok().version()
		s.do("PUT", path, "3", `If-Match: "`+current+`-b3a1"`).want(412, readgate.PreconditionFailed)
		s.do("PUT", path, "3", "If-Match: "+fmt.Sprintf(rewritten, current)).ok()
		s.do("PUT", path, "4", "If-Match: "+fmt.Sprintf(rewritten, current)).want(412, readgate.PreconditionFailed)
	}

	tag = s.do("HEAD", "/s/b/v1/shards/a", "").ok().header.Get("ETag")
	s.do("DELETE", "/s/b/v1/shards/a", "").want(409, api.UnreadTarget)
	s.do("GET", "/s/b/v1/shards/a", "", "If-None-Match: "+tag).ok()
	s.do("GET", "/s/b/v1/shards/a", "", "If-None-Match: "+tag).want(304, "")
	s.do("DELETE", "/s/b/v1/shards/a", "").ok()
}

func TestListingSessionAndReset(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	equal(t, "empty listing", s.do("GET", "/s/a/v1/shards?prefix=", "").ok().body, `{"shards":[],"next":null}`+"\n")
	s.do("POST", "/s/b/v1/commits", `{"writes": [{"shard": "d/1", "content": ""}, {"shard": "d/é", "append": "x"}, {"shard": "d/e/f", "content": ""}, {"shard": "d", "content": ""}]}`).ok()
	stale := s.do("PUT", "/s/a/v1/shards/x", "").want(409, api.StaleRead).problem.Stale
	equal(t, "stale listing", stale[0].Prefix != nil && *stale[0].Prefix == "", true)
	equal(t, "reads", len(decode[api.Memory](s.do("GET", "/s/a/v1/session", "").ok()).Reads), 1)

	s.do("DELETE", "/s/a/v1/session", "", "Idempotency-Key: r").want(204, "")
	equal(t, "replayed", s.do("DELETE", "/s/a/v1/session", "", "Idempotency-Key: r").want(204, "").header.Get("Idempotent-Replayed"), "true")
	equal(t, "reads after a reset", s.do("GET", "/s/a/v1/session", "").ok().body, `{"reads":[]}`+"\n")

	var names []string
	for next := new(""); next != nil; {
		page := decode[api.Listing](s.do("GET", "/s/a/v1/shards?prefix=d/&limit=2&cursor="+url.QueryEscape(*next), "").ok())
		names, next = append(names, page.Shards...), page.Next
	}
	equal(t, "names", fmt.Sprint(names), "[d/1 d/e/f d/é]")
	s.do("PUT", "/s/a/v1/shards/x", "").ok()
}

func TestOperatorsRoutes(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	equal(t, "leader", decode[struct{ Leader int }](s.do("GET", "/v1/cluster", "").ok()).Leader, 0)
	s.do("GET", "/healthz", "").ok()
	s.do("GET", "/readyz", "").ok()
	s.do("GET", "/routez", "").ok()
	s.do("DELETE", "/v1/cluster/nodes/x", "").want(400, api.BadRequest)
	s.do("DELETE", "/v1/cluster/nodes/9", "").want(404, api.NotFound)
	s.do("DELETE", "/v1/cluster/nodes/0", "").want(400, api.BadRequest)
}
