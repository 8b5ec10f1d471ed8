// Package adminapi is the front for operators. It lets handlers of package net/http answer them, and
// has the routes of tokens, epochs and health. Packages operator, dashboard and metrics have the others.
//
// It promises that a handler is called only for a token that may use it, that each request but the routine
// ones is logged before its answer begins, and that no content is shown after its token has ended.
package adminapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/url"
	"path"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/meaning"
	"readgate/internal/server/urltext"
)

// A Router has one node's routes for operators.
type Router struct {
	cfg    Config
	server *edge.Server
	tokens *access.Store
	mux    *http.ServeMux

	patterns     []string // of mux
	forLaunchers []string // some of those
	forPeople    []string // the same
	bases        map[string]Basis
	caughtUp     atomic.Bool // since the node started

	// The clock that has this name counts from started.
	clockName string
	started   time.Time

	// MostAreTroubled, KeepsAgentsOff and Needed, if they are set before Serve, are those of the node's monitor.
	MostAreTroubled, KeepsAgentsOff, Needed func() bool

	// LostTouchSince may be set before Serve, to that of the node's directory.
	LostTouchSince func(time.Time) bool
	// LogTime may be set before Serve, to that of the node's sequencer.
	LogTime func(time.Time) (term uint64, earliest, latest time.Duration)

	unrouted     atomic.Bool // as last logged
	routeChanges rate.Sometimes
}

// Config is what a Router knows of its node.
type Config struct {
	Check  func(node.Effect) node.Reasons // see node.Node.Check
	Status func() any                     // the JSON of /v1/cluster
	Remove func(context.Context, cluster.NodeID) error
	// Spared, if set, reports whether a load balancer should keep agents off the node.
	Spared func() bool
}

// New returns the router of a server.
func New(server *edge.Server, cfg Config) *Router {
	s := &Router{cfg: cfg, server: server, tokens: server.Tokens(), mux: http.NewServeMux(), bases: map[string]Basis{}, routeChanges: rate.Sometimes{Interval: time.Second}}
	s.LostTouchSince = func(time.Time) bool { return true }
	s.LogTime = func(time.Time) (uint64, time.Duration, time.Duration) { return 0, 0, 0 }
	s.clockName, s.started = rand.Text(), time.Now()
	s.mountAdmin()
	return s
}

// CheckNames is edge.Server.CheckNames.
func (s *Router) CheckNames(ctx context.Context, names ...string) error {
	return s.server.CheckNames(ctx, names...)
}

// Mount serves h to admins at a pattern of http.ServeMux. Call it before Serve.
//
// h sees the path without /t/{token}, so pages should link relatively. The
// request's body has arrived whole and is at most MaxCommitBytes. The answer
// may be streamed and flushed. The context has no deadline; it ends when a
// write fails or the server shuts down. The answer to a GET is sent only while its token lasts.
func (s *Router) Mount(pattern string, h http.Handler) {
	s.handle(pattern, func(w http.ResponseWriter, r *http.Request) {
		if r, err := s.admit(r); err != nil {
			WriteProblem(w, err)
		} else {
			h.ServeHTTP(w, r)
		}
	})
}

// handle adds a route, whose handler must begin with admit.
func (s *Router) handle(pattern string, h http.HandlerFunc) {
	s.patterns = append(s.patterns, pattern)
	s.mux.Handle(pattern, h)
}

// ServeMounted is the handler of all that has been mounted.
func (s *Router) ServeMounted(x *edge.Exchange) *api.Problem {
	ctx := access.WithGrant(x.Server().Running(), x.Caller.Grant)
	came := &arrival{caller: &x.Caller, hungUp: x.Req.Conn().HungUp, lostTouch: s.LostTouchSince, inSocket: x.Req.Conn().Began().Sub(x.Caller.Arrived)}
	ctx, cancel := context.WithCancel(withArrival(ctx, came))
	defer cancel()
	r, p := standardRequest(ctx, x)
	if p != nil {
		return p
	}
	came.heldSince, came.commandBegan = heldSinceIn(r.Header), dateByAge(r.Header, x.Caller.Arrived)
	came.commandEarliest = came.commandBegan
	_, pattern := s.mux.Handler(r)
	if pattern == "" {
		x.Event.Kind = edge.KindOther
		return api.Problemf(api.NoRoute, "Nothing answers %.20s at this path: shards are under /v1/shards/, and /v1/openapi.json describes the rest.", r.Method)
	}
	asLauncher := x.Caller.Grant.Reset && slices.Contains(s.forLaunchers, pattern)
	if slices.Contains(s.forPeople, pattern) {
		if p := checkPerson(x); p != nil {
			return p
		}
	} else if !mayOperate(x) && !asLauncher {
		return api.Problemf(api.Forbidden, "This path is for operators: use an admin token, or keep to /v1/shards/ and /v1/commits.")
	}
	x.Req.Conn().SetUnhurried(mayOperate(x)) // a restore sends several batches at once, over any link
	defer x.Req.Conn().SetUnhurried(false)
	if mayChange(r) {
		x.Arrive()
	}
	began := time.Now()
	if p := attachBody(x, r); p != nil {
		return p
	}
	came.upload = time.Since(began)
	serveAudited(x, s.mux, r, cancel)
	return nil
}

// standardRequest returns the request as net/http has it, less its credentials and body.
func standardRequest(ctx context.Context, x *edge.Exchange) (*http.Request, *api.Problem) {
	path, p := urltext.Unescape(x.Target.Path)
	if p != nil {
		return nil, p
	}
	query, p := urltext.StandardQuery(x.Target.Query)
	if p != nil {
		return nil, p
	}
	r := &http.Request{
		Method: string(x.Req.Header.Method()),
		URL:    &url.URL{Path: path, RawPath: x.Target.Path, RawQuery: query},
		Proto:  "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header:     make(http.Header),
		Host:       string(x.Req.Header.Host()),
		RemoteAddr: x.Req.Conn().RemoteAddr().String(),
	}
	r.RequestURI = r.URL.RequestURI()
	for name, value := range x.Req.Header.All() {
		r.Header.Add(string(name), string(value))
	}
	key, p := x.IdempotencyKey()
	if p != nil {
		return nil, p
	}
	r.Header.Set("Idempotency-Key", key)
	r.Header.Del("Authorization")
	r.Header.Del("Proxy-Authorization")
	return r.WithContext(ctx), nil
}

func attachBody(x *edge.Exchange, r *http.Request) *api.Problem {
	request := meaning.Request{Header: x.Req.Header}
	if mayChange(r) {
		if p := request.CheckHead(); p != nil {
			return p
		}
	}
	body, p := x.ReadChecked(&request, readgate.MaxCommitBytes)
	if p == nil && r.Method == http.MethodPut {
		_, p = request.CheckContent(body)
	}
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return p
}

func serveStandard(x *edge.Exchange, h http.Handler, r *http.Request, onBroken func()) {
	defer func() {
		// As in net/http, a panic cuts the answer short, so that the client can tell.
		if cause := recover(); cause != nil {
			x.Answer.Break()
			if cause != http.ErrAbortHandler { //nolint:errorlint // compared as net/http does
				x.Server().Config().Logger.Error("handler panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	x.Answer.Text.Reset()
	w := &responseWriter{x: x, request: r, header: make(http.Header), onBroken: onBroken}
	h.ServeHTTP(w, r)
	w.close()
}

// MountForLaunchers is MountJSONWithin for a route that is also open to tokens that may reset
// sessions. f must keep a caller that is no admin to its own sessions and folders.
func (s *Router) MountForLaunchers(pattern string, timeout time.Duration, f func(*http.Request, *access.Grant) (any, error)) {
	s.forLaunchers = append(s.forLaunchers, pattern)
	s.MountJSONWithin(pattern, timeout, func(r *http.Request) (any, error) { return f(r, access.GrantOf(r.Context())) })
}

// MountForPeople is MountJSONWithin for a route that reads or writes outside any session. f must keep a caller to its token's folders.
func (s *Router) MountForPeople(pattern string, timeout time.Duration, f func(*http.Request, *access.Grant) (any, error)) {
	s.forPeople = append(s.forPeople, pattern)
	s.MountJSONWithin(pattern, timeout, func(r *http.Request) (any, error) { return f(r, access.GrantOf(r.Context())) })
}

// checkPerson refuses a caller that its URL, token, proxy or connection ties to a session, unless it may reset that.
// Any other could take a new session for each request, so it gets past no rule that would have held it.
func checkPerson(x *edge.Exchange) *api.Problem {
	grant := x.Caller.Grant
	if !grant.HasSessions() || (x.Caller.Session != "" || x.Target.Authority != "") && !grant.MayReset() {
		return api.Problemf(api.Forbidden, "This path is for readgate sync, which needs a token for the folder and a request with no session. An agent keeps to /v1/shards/ and /v1/commits.")
	}
	if within := x.Server().Config().WithinRate; within != nil && !grant.Admin && !within(grant.Holder) {
		return api.Problemf(readgate.Overloaded, "Your holder has used up its quota of requests: send the same request again in a second.")
	}
	return nil
}

// MetricsPath is the only path that a token for metrics may use.
const MetricsPath = "/metrics"

// ShowsHealth reports whether a path is one that operators need while the cluster
// has no quorum. None of them changes anything, or shows a shard's content.
func ShowsHealth(p string) bool {
	switch p {
	case MetricsPath, "/v1/cluster", "/dashboard", "/dashboard/", "/dashboard/overview":
		return true
	}
	return strings.HasPrefix(p, "/dashboard/") && path.Ext(p) != "" // the page's files
}

// mayOperate reports whether the caller may use the operators' path that it asks for.
func mayOperate(x *edge.Exchange) bool {
	return x.Caller.Grant.Admin || x.Caller.Grant.Metrics && x.Target.Path == MetricsPath
}
