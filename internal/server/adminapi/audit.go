package adminapi

import (
	"context"
	"net/http"

	"readgate/internal/server/edge"
)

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
func serveAudited(x *edge.Exchange, h http.Handler, r *http.Request, onBroken func()) {
	r = r.WithContext(context.WithValue(r.Context(), notesKey{}, &auditLine{routine: x.Target.ShowsHealth && (r.Method == http.MethodGet || r.Method == http.MethodHead)}))
	serveStandard(x, h, r, onBroken)
	audit(x, r) // in case its handler has sent nothing
}

// audit logs an operator's request, once. It comes before the answer's first byte, since a node may die while it sends a long one.
func audit(x *edge.Exchange, r *http.Request) {
	said, ok := r.Context().Value(notesKey{}).(*auditLine)
	if !ok || said.logged || said.notes == nil && said.routine {
		return
	}
	said.logged = true
	line := []any{"holder", x.Caller.Grant.Holder, "from", r.RemoteAddr, "method", r.Method, "path", r.URL.Path, "query", r.URL.RawQuery, "status", x.Event.Status}
	x.Server().Config().Logger.Info(edge.OperatorsRequest, append(line, said.notes...)...)
}
