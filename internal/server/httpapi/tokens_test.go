package httpapi_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

const asAdmin = "Authorization: Bearer root"

func serveGuarded(t *testing.T) *site {
	return serveNode(t, httpapi.Config{Tokens: edge.TokensRequired, AdminToken: "root"})
}

func (s *site) issue(grant string) adminapi.IssuedToken {
	s.t.Helper()
	return decode[adminapi.IssuedToken](s.do("POST", "/v1/admin/tokens", grant, asAdmin).ok())
}

// bearer returns the header of a new token.
func (s *site) bearer(grant string) string { return "Authorization: Bearer " + s.issue(grant).Secret }

func TestTokensLife(t *testing.T) {
	s := serveGuarded(t)
	const path = "/v1/shards/a"
	s.do("PUT", "/s/a"+path, "").want(401, api.Unauthorized)
	s.do("POST", "/v1/admin/tokens", `{"holder": "ann", "wirte": [""]}`, asAdmin).want(400, api.BadRequest)
	token := s.issue(`{"holder": "ann", "write": [""]}`)
	s.do("PUT", "/s/a"+path, "", "authorization: bearer "+token.Secret).ok()
	s.do("PUT", path, "", basic("a", token.Secret)).ok()
	s.do("PUT", "/t/"+token.Secret+"/s/a"+path, "", "Authorization: Bearer for-another-service").ok()
	s.do("PUT", "/s/a/t/"+token.Secret+path, "").ok()
	s.do("PUT", "/s/a/t/"+token.Secret+path, "", asAdmin).want(400, api.BadRequest)

	list := s.do("GET", "/v1/admin/tokens", "", asAdmin).ok().body
	equal(t, list+" has the ID and no secret", strings.Contains(list, token.ID) && !strings.Contains(list, token.Secret), true)
	equal(t, "listing", s.do("GET", "/s/a/v1/shards", "", asAdmin).ok().body, `{"shards":["a"],"next":null}`+"\n")
	s.do("DELETE", "/v1/admin/tokens/"+token.ID, "", asAdmin).want(204, "")
	s.do("GET", path, "", basic("a", token.Secret)).want(401, api.Unauthorized)
	s.do("DELETE", "/v1/admin/tokens/"+token.ID, "", asAdmin).want(404, api.NotFound)
}

func TestTokenHasOnlyItsRights(t *testing.T) {
	s := serveGuarded(t)
	ann := s.bearer(`{"holder": "ann", "read": ["docs/"], "write": ["plans/"]}`)
	s.do("GET", "/s/a/v1/shards/docs/a", "", ann).want(404, api.NotFound)
	s.do("GET", "/s/a/v1/shards?prefix=plans/", "", ann).ok()
	s.do("PUT", "/s/a/v1/shards/plans/a", "", ann).ok()
	for _, request := range []string{
		"GET /v1/shards/docs", "GET /v1/shards/docs2/a", "GET /v1/diffs/pay?from=1", "GET /v1/shards", "PUT /v1/shards/docs/a",
		"DELETE /v1/session", "GET /v1/cluster", "GET /v1/admin/tokens", "DELETE /v1/cluster/nodes/0", "GET /debug/pprof/",
	} {
		method, path, _ := strings.Cut(request, " ")
		equal(t, request, s.do(method, "/s/a"+path, "", ann).problem.Code, api.Forbidden)
	}
	s.do("POST", "/s/a/v1/commits", `{"writes": [{"shard": "plans/b", "content": ""}, {"shard": "docs/b", "content": ""}]}`, ann).want(403, api.Forbidden)
}

func TestHoldersDoNotShareSessions(t *testing.T) {
	s := serveGuarded(t)
	ann := s.bearer(`{"holder": "ann", "write": [""]}`)
	bob := s.bearer(`{"holder": "bob", "write": [""], "reset": true}`)
	s.do("PUT", "/s/task/v1/shards/a", "ann's", ann, "Idempotency-Key: k").ok()
	equal(t, "bob's reads", s.do("GET", "/s/task/v1/session", "", bob).ok().body, `{"reads":[]}`+"\n")
	s.do("PUT", "/s/task/v1/shards/a", "ann's", bob, "Idempotency-Key: k").want(409, api.UnreadTarget)
	s.do("GET", "/s/task/v1/shards/a", "", bob).ok()
	s.do("PUT", "/s/task/v1/shards/a", "bob's", bob).ok()
	s.do("DELETE", "/s/task/v1/session", "", bob).want(204, "")
	s.do("DELETE", "/s/ann%2Ftask/v1/session", "", bob).want(204, "")
	equal(t, "by", s.do("PUT", "/s/task/v1/shards/b", "", ann).want(409, api.StaleRead).problem.Stale[0].By, "bob/*")

	s.do("DELETE", "/s/task/v1/session", "", s.bearer(`{"holder": "ann", "reset": true}`)).want(204, "")
	s.do("PUT", "/s/task/v1/shards/b", "", ann).ok()
	s.do("PUT", "/s/"+strings.Repeat("x", 512)+"/v1/shards/c", "", ann).ok()
}

func TestNarrowTokenIsNotToldWhatAWiderOneRead(t *testing.T) {
	s := serveGuarded(t)
	wide, narrow := s.bearer(`{"holder": "ann", "read": [""]}`), s.bearer(`{"holder": "ann", "write": ["plans/"]}`)
	s.do("GET", "/s/a/v1/shards/salaries", "", wide)
	s.do("PUT", "/s/a/v1/shards/salaries", "", asAdmin).ok()
	rejection := s.do("PUT", "/s/a/v1/shards/plans/a", "", narrow).want(409, api.StaleRead)
	equal(t, "hidden", rejection.problem.Hidden, 1)
	told := rejection.body + s.do("GET", "/s/a/v1/session", "", narrow).ok().body
	equal(t, told+" names the shard", strings.Contains(told, "salaries"), false)
}

func TestTokenCanNameTheSessionAndScope(t *testing.T) {
	s := serveGuarded(t)
	ann := s.bearer(`{"holder": "ann", "write": [""], "session": "task", "scope": "commit"}`)
	s.do("GET", "/s/other/v1/shards/a", "", ann).want(400, api.AmbiguousSession)
	s.do("GET", "/v1/shards/a", "", ann).want(404, api.NotFound)
	s.do("PUT", "/v1/shards/b", "", ann).ok()
	equal(t, "reads", fmt.Sprint(decode[api.Memory](s.do("GET", "/s/task/v1/session", "", ann).ok()).Reads), "[]")
}

func TestUploadDoesNotOutliveItsToken(t *testing.T) {
	s := serveGuarded(t)
	token := s.issue(`{"holder": "ann", "write": [""]}`)
	w := s.dial(head("PUT /s/a/v1/shards/a", "Content-Length: 2", "Expect: 100-continue", "Authorization: Bearer "+token.Secret))
	if _, err := w.in.Discard(len("HTTP/1.1 100 Continue\r\n\r\n")); err != nil { // so the token has been checked once
		t.Fatal(err)
	}
	s.do("DELETE", "/v1/admin/tokens/"+token.ID, "", asAdmin).want(204, "")
	w.say("hi")
	w.answer().want(401, api.Unauthorized)
	s.do("GET", "/s/a/v1/shards/a", "", asAdmin).want(404, api.NotFound)
}

// A tokenTable is a stub that knows the token "rg_secret", and notes commits' deadlines.
type tokenTable struct {
	*stub
	rights    string
	delay     time.Duration
	down      atomic.Bool
	deadlines chan time.Time
}

func (g *tokenTable) Latest(context.Context, string) (readgate.Document, readgate.Position, error) {
	if time.Sleep(g.delay); g.down.Load() {
		return readgate.Document{}, 0, errors.New("no quorum")
	}
	sum := sha256.Sum256([]byte("rg_secret"))
	table := fmt.Appendf(nil, `{"format": 1, "tokens": [{"holder": "a", %s, "sha256": %q}]}`, g.rights, base64.StdEncoding.EncodeToString(sum[:]))
	return readgate.Document{Version: 1, Exists: true, Content: table}, 1, nil
}

func (g *tokenTable) BeginCommit(ctx context.Context, round *gateway.Round, r gateway.CommitRequest) gateway.Committing {
	deadline, _ := ctx.Deadline()
	g.deadlines <- deadline
	return g.stub.BeginCommit(ctx, round, r)
}

func TestWaitForTheTokenTableCountsAgainstTheDeadline(t *testing.T) {
	g := &tokenTable{stub: newStub(), rights: `"admin": true`, delay: 300 * time.Millisecond, deadlines: make(chan time.Time, 1)}
	const timeout = 20 * time.Second // deadlines are rounded to 1/128 of it, which must be less than the delay
	serve(t, httpapi.Config{Gateway: g, Timeout: timeout}).do("PUT", "/t/rg_secret/s/a/v1/shards/a", "text").ok()
	if left := time.Until(<-g.deadlines); left > timeout-g.delay {
		t.Errorf("the commit had %v left after waiting %v of %v", left, g.delay, timeout)
	}
}

func mountOperatorsPages(server *httpapi.Server) {
	for _, path := range []string{"/metrics", "/dashboard", "/dashboard/"} {
		server.Admin.MountJSON("GET "+path, func(*http.Request) (any, error) { return "fine", nil })
	}
}

func TestMetricsTokenAllowsNothingElse(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: &tokenTable{stub: newStub(), rights: `"metrics": true`}}, mountOperatorsPages)
	s.do("GET", "/t/rg_secret/metrics", "").ok()
	for _, path := range []string{"/dashboard", "/v1/cluster", "/v1/admin/tokens", "/debug/pprof/", "/v1/shards/a", "/v1/shards"} {
		s.do("GET", "/t/rg_secret/s/a"+path, "").want(403, api.Forbidden)
	}
}

func TestExpiredTokenIsToldSo(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: &tokenTable{stub: newStub(), rights: `"admin": true, "expires": "2001-01-01T00:00:00Z"`}})
	for _, path := range []string{"/v1/shards/a", "/v1/shards/a", "/v1/cluster"} {
		detail := s.do("GET", "/t/rg_secret/s/a"+path, "").want(401, api.Unauthorized).problem.Detail
		equal(t, detail, strings.Contains(detail, "has expired"), true)
	}
}

func TestIssuedTokenCanWatchANodeWithoutAQuorum(t *testing.T) {
	t.Parallel()
	g := &tokenTable{stub: newStub(), rights: `"admin": true`}
	s := serve(t, httpapi.Config{Gateway: g, Tokens: edge.TokensRequired, Timeout: time.Minute}, mountOperatorsPages)
	s.do("GET", "/t/rg_secret/dashboard/diff", "").ok()
	g.down.Store(true)
	time.Sleep(access.MaxTableAge)
	for _, path := range []string{"/metrics", "/v1/cluster", "/dashboard", "/dashboard/overview", "/dashboard/page.js"} {
		s.do("GET", "/t/rg_secret"+path, "").ok()
	}
	for _, path := range []string{"/dashboard/diff", "/v1/admin/tokens", "/s/a/v1/shards/a"} {
		s.do("GET", "/t/rg_secret"+path, "").want(503, readgate.Unavailable)
	}
}
