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

// Note adds some attributes, as package slog takes them, to the log's line for an operator's request.
// A request that changes nothing is logged only if it has a note.
func Note(r *http.Request, attributes ...any) {
	if notes, ok := r.Context().Value(notesKey{}).(*[]any); ok {
		*notes = append(*notes, attributes...)
	}
}

// serveAudited serves an operator's request, and logs it.
func (x *exchange) serveAudited(r *http.Request, onBroken func()) {
	var notes []any
	x.serveStandard(x.server.admin, r.WithContext(context.WithValue(r.Context(), notesKey{}, &notes)), onBroken)
	if notes == nil && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		return
	}
	line := []any{"holder", x.caller.Grant.Holder, "from", r.RemoteAddr, "method", r.Method, "path", r.URL.Path, "query", r.URL.RawQuery, "status", x.event.Status}
	x.server.cfg.Logger.Info("an operator's request", append(line, notes...)...)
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
