package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/server/identity"
)

// The log has a line for each of an operator's requests but the routine ones, and for requests that lacked a token or a right.

const operatorsRequest = "an operator's request"

type notesKey struct{}

// An auditLine is what a handler has said of its request.
type auditLine struct {
	notes           []any
	routine, logged bool
}

// Note adds some attributes, as package slog takes them, to the log's line for an operator's request. Call it before the answer begins.
func Note(r *http.Request, attributes ...any) {
	if said, ok := r.Context().Value(notesKey{}).(*auditLine); ok {
		said.notes = append(said.notes, attributes...)
	}
}

// Routine keeps a request out of the log, unless it has a note. It is for those that a program makes every few seconds, and that show no content.
func Routine(r *http.Request) {
	if said, ok := r.Context().Value(notesKey{}).(*auditLine); ok {
		said.routine = true
	}
}

// serveAudited serves an operator's request, and logs it.
func (x *exchange) serveAudited(r *http.Request, onBroken func()) {
	r = r.WithContext(context.WithValue(r.Context(), notesKey{}, &auditLine{routine: x.head().Route == identity.ForWatchers}))
	x.serveStandard(x.server.admin, r, onBroken)
	x.audit(r) // in case its handler has sent nothing
}

// audit logs an operator's request, once. It comes before the answer's first byte, since a node may die while it sends a long one.
func (x *exchange) audit(r *http.Request) {
	said, ok := r.Context().Value(notesKey{}).(*auditLine)
	if !ok || said.logged || said.notes == nil && said.routine {
		return
	}
	said.logged = true
	line := []any{"holder", x.caller.Grant.Holder, "from", r.RemoteAddr, "method", r.Method, "path", r.URL.Path, "query", r.URL.RawQuery, "status", x.event.Status}
	x.server.cfg.Logger.Info(operatorsRequest, append(line, said.notes...)...)
}

// An admin token works on the agents' routes too, where a whole fleet may be using it. So a node logs
// only so many of one holder's requests there in a second, and at once.
const adminLinesPerSecond, adminLinesAtOnce = 10, 100

type adminLines struct {
	limit    *rate.Limiter
	unlogged atomic.Int64
}

// auditAsAgent logs a request that an admin token makes of an agent's route, before it is served.
func (x *exchange) auditAsAgent() {
	grant := x.caller.Grant
	if !grant.Admin || grant.Holder == "" || !x.needsSession() {
		return
	}
	found, ok := x.server.adminLines.Load(grant.Holder)
	if !ok {
		found, _ = x.server.adminLines.LoadOrStore(grant.Holder, &adminLines{limit: rate.NewLimiter(adminLinesPerSecond, adminLinesAtOnce)})
	}
	lines := found.(*adminLines)
	if !lines.limit.Allow() {
		lines.unlogged.Add(1)
		return
	}
	// What a URL has percent-encoded would get past the log's hiding of tokens.
	path, _ := url.PathUnescape(x.target.path)
	x.server.cfg.Logger.Info(operatorsRequest, "holder", grant.Holder, "from", x.conn.RemoteAddr().String(), "method", string(x.req.Header.Method()),
		"path", path[:min(len(path), readgate.MaxNameBytes)], "session", x.caller.Session, "others_unlogged", lines.unlogged.Swap(0))
}

// denialGap is the least time between two lines about 401s and 403s, which anybody can cause.
const denialGap = 100 * time.Millisecond

type denials struct {
	lines    rate.Sometimes
	unlogged atomic.Int64
}

// logDenial is called once a request has been answered.
func (x *exchange) logDenial() {
	e, d := &x.event, &x.server.denials
	if e.Status != http.StatusUnauthorized && e.Status != http.StatusForbidden {
		return
	}
	d.unlogged.Add(1)
	d.lines.Do(func() {
		var holder string
		if x.caller.Grant != nil {
			holder = x.caller.Grant.Holder
		}
		x.server.cfg.Logger.Info("a request was denied", "status", e.Status, "code", e.Code, "kind", e.Kind,
			"holder", holder, "shard", e.Shard, "from", x.conn.RemoteAddr().String(), "others_unlogged", d.unlogged.Swap(0)-1)
	})
}
