package httpapi

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// The log has a line for whatever an operator changes or takes out, and for requests that lacked a token or a right.

type notesKey struct{}

// An auditLine is what a handler has said of its request.
type auditLine struct {
	notes   []any
	routine bool
}

// Note adds some attributes, as package slog takes them, to the log's line for an operator's request.
// A request that changes nothing is logged only if it has a note.
func Note(r *http.Request, attributes ...any) {
	if said, ok := r.Context().Value(notesKey{}).(*auditLine); ok {
		said.notes = append(said.notes, attributes...)
	}
}

// Routine has a request that a program makes every few seconds logged like one that changes nothing.
func Routine(r *http.Request) {
	if said, ok := r.Context().Value(notesKey{}).(*auditLine); ok {
		said.routine = true
	}
}

// serveAudited serves an operator's request, and logs it.
func (x *exchange) serveAudited(r *http.Request, onBroken func()) {
	said := auditLine{routine: r.Method == http.MethodGet || r.Method == http.MethodHead}
	x.serveStandard(x.server.admin, r.WithContext(context.WithValue(r.Context(), notesKey{}, &said)), onBroken)
	if said.notes == nil && said.routine {
		return
	}
	line := []any{"holder", x.caller.Grant.Holder, "from", r.RemoteAddr, "method", r.Method, "path", r.URL.Path, "query", r.URL.RawQuery, "status", x.event.Status}
	x.server.cfg.Logger.Info("an operator's request", append(line, said.notes...)...)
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
