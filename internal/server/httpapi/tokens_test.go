package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

const asAdmin = "Authorization: Bearer root"

func serveGuarded(t *testing.T) *site {
	return serveNode(t, httpapi.Config{Tokens: httpapi.TokensRequired, AdminToken: "root"})
}

func (s *site) issue(grant string) httpapi.IssuedToken {
	s.t.Helper()
	return decode[httpapi.IssuedToken](s.do("POST", "/v1/admin/tokens", grant, asAdmin).ok())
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
