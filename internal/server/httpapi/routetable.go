package httpapi

import (
	"slices"
	"strings"

	"readgate/internal/server/http1"
)

// A route is one of the node's own paths. Whoever adds one thereby keeps mounts from it, and from all beneath it.
type route struct {
	path  string
	named bool // a name follows the path
	// yields is set if a mount that names a host may take the path. No other route yields: a rejection links to
	// agents' routes, an agent would take an absent shard for an empty answer, and a command a shard's answer for its own success.
	yields bool

	// These serve a GET or a HEAD, a POST, a DELETE, a PUT or a PATCH, and an OPTIONS. all serves any method.
	fetch, post, remove, put, options, all action
	// allowed is what any other method is told to use.
	allowed string
}

type action struct {
	kind   Kind
	handle handler
}

const listPath = "/v1/shards"

// routes are tried in order, so the hot path comes first.
var routes []route

func init() { // the handlers lead back to the table
	const fetches, posts = "GET, HEAD", "POST"
	commitOne, mcp := action{KindCommit, (*exchange).commitOne}, action{KindMCP, (*exchange).serveMCP}
	copyReads, admin := action{KindSession, (*exchange).copyReads}, action{KindAdmin, (*exchange).serveAdmin}
	routes = []route{
		{path: shardsPath, named: true, fetch: action{KindRead, (*exchange).read}, post: commitOne, remove: commitOne, put: commitOne, allowed: "GET, HEAD, PUT, POST, PATCH, DELETE"},
		{path: listPath, fetch: action{KindList, (*exchange).list}, allowed: fetches},
		{path: "/v1/commits", post: action{KindCommit, (*exchange).commitMany}, allowed: posts},
		{path: "/mcp", all: mcp},
		{path: "/mcp/", all: mcp},
		{path: partsPath, named: true, fetch: action{KindRead, (*exchange).readPart}, allowed: fetches},
		{path: "/v1/search", fetch: action{KindList, (*exchange).search}, allowed: fetches},
		{path: "/v1/takes", post: action{KindCommit, (*exchange).take}, allowed: posts},
		{path: diffsPath, named: true, fetch: action{KindDiff, (*exchange).diff}, allowed: fetches},
		{path: "/v1/changes", fetch: action{KindChanges, (*exchange).changes}, allowed: fetches},
		// No error may suggest a reset.
		{path: "/v1/session", fetch: action{KindSession, (*exchange).session}, remove: action{KindReset, (*exchange).reset}, allowed: fetches},
		{path: "/v1/session/reset", post: action{KindReset, (*exchange).compact}, allowed: posts},
		{path: "/v1/session/fork", post: copyReads, allowed: posts},
		{path: "/v1/session/join", post: copyReads, allowed: posts},
		public("/v1/openapi.json", (*exchange).openAPI),
		public("/healthz", (*exchange).alive),
		public("/readyz", (*exchange).ready),
		public("/routez", (*exchange).routable),
		public("/servez", (*exchange).serving),
		// Server.Mount has what is beneath these.
		{path: "/v1/admin", all: admin},
		{path: "/v1/cluster", all: admin},
		{path: metricsPath, all: admin, yields: true},
		{path: "/dashboard", all: admin, yields: true},
		{path: "/debug", all: admin, yields: true},
		// parseTarget takes off what begins with these.
		{path: "/s", all: admin},
		{path: "/t", all: admin},
	}
}

// public returns a route that needs no token. It refuses a request whose client would take a 200 to mean
// that something was stored. OPTIONS is served, since HAProxy checks health with it by default.
func public(path string, handle handler) route {
	a := action{KindPublic, handle}
	return route{path: path, yields: true, fetch: a, options: a, allowed: "GET, HEAD, OPTIONS"}
}

func handlerOf(h *http1.Header, path string) (Kind, handler) {
	if path == shardsPath && (h.IsGet() || h.IsHead()) {
		path = listPath
	}
	for i := range routes {
		if r := &routes[i]; path == r.path || r.named && strings.HasPrefix(path, r.path) {
			a := r.actionOf(h)
			return a.kind, a.handle
		}
	}
	if h.IsConnect() {
		return KindOther, (*exchange).openTunnel
	}
	return KindAdmin, (*exchange).serveAdmin
}

func (r *route) actionOf(h *http1.Header) (a action) {
	switch {
	case r.all.handle != nil:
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
	case a.handle != nil:
		return a
	case r.fetch.kind == KindPublic:
		return action{KindPublic, allow(r.allowed)}
	}
	return action{KindOther, allow(r.allowed)}
}

// routeOver returns the route that a path is, or lies beneath, or nil.
func routeOver(path string) *route {
	i := slices.IndexFunc(routes, func(r route) bool {
		rest, ok := strings.CutPrefix(path, strings.TrimSuffix(r.path, "/"))
		return ok && (rest == "" || rest[0] == '/')
	})
	if i < 0 {
		return nil
	}
	return &routes[i]
}
