package httpapi

import (
	"slices"
	"strings"

	"readgate/internal/server/adminapi"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
	"readgate/internal/server/mcpapi"
	"readgate/internal/server/restapi"
)

// A route is one of the node's own paths. Whoever adds one thereby keeps mounts from it, and from all beneath it.
type route struct {
	path  string
	named bool // a name follows the path
	// yields is set if a mount that names a host may take the path. No other route yields: a rejection links to
	// agents' routes, an agent would take an absent shard for an empty answer, and a command a shard's answer for its own success.
	yields bool

	// These serve a GET or a HEAD, a POST, a DELETE, a PUT or a PATCH, and an OPTIONS. all serves any method.
	fetch, post, remove, put, options, all edge.Route
	// each, if set, makes the route for each request, with any method.
	each func() edge.Route
	// allowed is what any other method is told to use.
	allowed string
}

const listPath = "/v1/shards"

// routes are tried in order, so the hot path comes first.
type routes []route

func to(kind edge.Kind, serve edge.Handler) edge.Route { return edge.Route{Kind: kind, Serve: serve} }

func routesOf(operators *adminapi.Router) routes {
	const fetches, posts = "GET, HEAD", "POST"
	commitOne := to(edge.KindCommit, restapi.CommitOne)
	copyReads, admin := to(edge.KindSession, restapi.CopyReads), to(edge.KindAdmin, operators.ServeMounted)
	return routes{
		{path: edge.ShardsPath, named: true, fetch: to(edge.KindRead, restapi.Read), post: commitOne, remove: commitOne, put: commitOne, allowed: "GET, HEAD, PUT, POST, PATCH, DELETE"},
		{path: listPath, fetch: to(edge.KindList, restapi.List), allowed: fetches},
		{path: "/v1/commits", post: to(edge.KindCommit, restapi.CommitMany), allowed: posts},
		{path: "/mcp", each: mcpapi.Route},
		{path: "/mcp/", each: mcpapi.Route},
		{path: restapi.PartsPath, named: true, fetch: to(edge.KindRead, restapi.ReadPart), allowed: fetches},
		{path: "/v1/search", fetch: to(edge.KindList, restapi.Search), allowed: fetches},
		{path: "/v1/takes", post: to(edge.KindCommit, restapi.Take), allowed: posts},
		{path: restapi.DiffsPath, named: true, fetch: to(edge.KindDiff, restapi.Diff), allowed: fetches},
		{path: "/v1/changes", fetch: to(edge.KindChanges, restapi.Changes), allowed: fetches},
		// No error may suggest a reset.
		{path: "/v1/session", fetch: to(edge.KindSession, restapi.Session), remove: to(edge.KindReset, restapi.Reset), allowed: fetches},
		{path: "/v1/session/reset", post: to(edge.KindReset, restapi.ResetKeeping), allowed: posts},
		{path: "/v1/session/fork", post: copyReads, allowed: posts},
		{path: "/v1/session/join", post: copyReads, allowed: posts},
		public("/v1/openapi.json", openAPI),
		public("/healthz", operators.Alive),
		public("/readyz", operators.Ready),
		public("/routez", operators.Routable),
		public("/servez", operators.Serving),
		public("/stopz", operators.Stoppable),
		// Router.Mount has what is beneath these.
		{path: "/v1/admin", all: admin},
		{path: "/v1/cluster", all: admin},
		{path: "/v1/sync", all: admin},
		{path: adminapi.MetricsPath, all: admin, yields: true},
		{path: "/dashboard", all: admin, yields: true},
		{path: "/debug", all: admin, yields: true},
		// Package edge takes off what begins with these.
		{path: "/s", all: admin},
		{path: "/t", all: admin},
	}
}

// public returns a route that needs no token. It refuses a request whose client would take a 200 to mean
// that something was stored. OPTIONS is served, since HAProxy checks health with it by default.
func public(path string, handle edge.Handler) route {
	a := to(edge.KindPublic, handle)
	return route{path: path, yields: true, fetch: a, options: a, allowed: "GET, HEAD, OPTIONS"}
}

// find returns the route of a request for a path, and false if the table has none.
func (rs routes) find(h *http1.Header, path string) (edge.Route, bool) {
	if path == edge.ShardsPath && (h.IsGet() || h.IsHead()) {
		path = listPath
	}
	for i := range rs {
		if r := &rs[i]; path == r.path || r.named && strings.HasPrefix(path, r.path) {
			return r.byMethod(h), true
		}
	}
	return edge.Route{}, false
}

func (r *route) byMethod(h *http1.Header) (a edge.Route) {
	switch {
	case r.each != nil:
		a = r.each()
	case r.all.Serve != nil:
		a = r.all
	case h.IsGet(), h.IsHead():
		a = r.fetch
	case h.IsPut(), h.IsPatch():
		a = r.put
	case h.IsPost():
		a = r.post
	case h.IsDelete():
		a = r.remove
	case h.IsOptions():
		a = r.options
	}
	switch {
	case a.Serve != nil:
		return a
	case r.fetch.Kind == edge.KindPublic:
		return to(edge.KindPublic, edge.Allow(r.allowed))
	}
	return to(edge.KindOther, edge.Allow(r.allowed))
}

// ownPaths is the table for those who look only at its paths.
var ownPaths = routesOf(nil)

// routeOver returns the route that a path is, or lies beneath, or nil.
func routeOver(path string) *route {
	i := slices.IndexFunc(ownPaths, func(r route) bool {
		rest, ok := strings.CutPrefix(path, strings.TrimSuffix(r.path, "/"))
		return ok && (rest == "" || rest[0] == '/')
	})
	if i < 0 {
		return nil
	}
	return &ownPaths[i]
}
