package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestPlusInAPrefix(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for _, name := range []string{"c++/a", "c++%20notes/a", "my%20notes/a", "my%20notes/b", "a+b/a", "x+y/a", "x%20y/a"} {
		s.do("PUT", "/s/writer/v1/shards/"+name, "").ok()
	}
	list := func(query string) answer { return s.do("GET", "/s/lister/v1/shards?"+query, "") }
	for prefix, want := range map[string]string{
		"c++/": "[c++/a]", "c%2B%2B%2F": "[c++/a]", "c++%20notes/": "[c++ notes/a]", "c%2B%2B+notes/": "[c++ notes/a]",
		"my+notes%2F": "[my notes/a my notes/b]", "my+notes/": "[my notes/a my notes/b]", "a+b/": "[a+b/a]",
		"x+y%2f": "[x y/a]", "x%2By/": "[x+y/a]", "no+such/": "[]",
	} {
		equal(t, prefix, fmt.Sprint(decode[api.Listing](list("prefix="+prefix).ok()).Shards), want)
	}
	next := decode[api.Listing](list("prefix=my+notes/&limit=1").ok()).Next
	equal(t, "second page", fmt.Sprint(decode[api.Listing](list("prefix=my+notes/&cursor="+*next).ok()).Shards), "[my notes/b]")

	detail := list("prefix=x+y/").want(400, api.BadRequest).problem.Detail
	equal(t, detail, strings.Contains(detail, `"x+y/" or "x y/"`), true)
	list("prefix=a/&prefix=b/").want(400, api.BadRequest)
}

func TestCreateIsNoticedUnderAPrefixWithAPlus(t *testing.T) {
	s := serveNode(t, httpapi.Config{})
	for i, c := range []struct{ prefix, created string }{{"c++/", "c++/a"}, {"a+b/", "a+b/a"}, {"d+e/", "d%20e/a"}, {"f+g%2F", "f%20g/a"}} {
		base := fmt.Sprintf("/s/%d/v1/shards", i)
		s.do("GET", base+"?prefix="+c.prefix, "").ok()
		s.do("PUT", "/s/writer/v1/shards/"+c.created, "").ok()
		s.do("PUT", base+"/summary", "").want(409, api.StaleRead)
	}
}

func TestPlusInASessionsName(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Naming: named(cluster.Naming{Query: "run"})})
	for value, want := range map[string]string{"c++": "c++", "a%2Bb": "a+b", "a%20b": "a b", "team%2Fa+b": "team/a b"} {
		s.do("GET", "/v1/shards/a?run="+value, "").ok()
		equal(t, value, (<-g.reads).Session, want)
	}
	s.do("GET", "/v1/shards/a?run=a+b", "").want(400, api.AmbiguousSession)
	s.do("GET", "/v1/shards/a?run=a&run=b", "").want(400, api.AmbiguousSession)
}

func TestOperatorsQueriesAreReadAsAgentsAre(t *testing.T) {
	s := serve(t, httpapi.Config{Gateway: newStub()}, func(server *httpapi.Server) {
		server.Admin.MountJSON("GET /echo", func(r *http.Request) (any, error) { return r.URL.Query().Get("name"), nil })
	})
	for value, want := range map[string]string{"c++/a": "c++/a", "a;b/": "a;b/", "a%2Fb+c": "a/b c"} {
		equal(t, value, decode[string](s.do("GET", "/echo?name="+value, "").ok()), want)
	}
	s.do("GET", "/echo?name=a+b", "").want(400, api.BadRequest)
	s.do("GET", "/echo?name=100%/", "").want(400, api.BadName)
}
