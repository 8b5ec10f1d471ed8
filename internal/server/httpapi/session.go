package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// maxSessionWait bounds the wait that GET /v1/session can be asked for.
const maxSessionWait = 5 * time.Minute

// memory returns the session's reads. If the request asks for it, it first waits
// until one of them is stale.
func (x *exchange) memory() (api.Memory, *api.Problem) {
	if !x.query.Has("wait") {
		return x.caller.Memory(x.ctx)
	}
	// By default a quarter of the request's time is kept for the answer.
	timeout := x.server.clock.Timeout
	wait, p := parseWait(string(x.query.Peek("wait")), timeout-timeout/4)
	if p != nil {
		return api.Memory{}, p
	}
	waiting, stop := context.WithDeadline(x.server.streams, x.conn.began.Add(wait))
	defer stop()
	ctx, cancel := context.WithDeadline(context.Background(), x.conn.began.Add(max(timeout, wait+timeout/4)))
	defer cancel()
	return x.caller.AwaitStale(ctx, waiting)
}

func parseWait(text string, usual time.Duration) (time.Duration, *api.Problem) {
	if text == "" || strings.EqualFold(text, "true") {
		return usual, nil
	}
	if strings.EqualFold(text, "false") {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(strings.TrimSuffix(text, "s"), 64)
	if err == nil && seconds >= 0 && seconds <= maxSessionWait.Seconds() {
		return time.Duration(seconds * float64(time.Second)), nil
	}
	return 0, api.Problemf(api.BadRequest, "The wait must be a number of seconds from 0 to %.0f: fix it, or send ?wait with no value.", maxSessionWait.Seconds())
}

type grantKey struct{}

// MountForLaunchers is MountJSON for a route that is also open to tokens that may reset
// sessions. f must keep a caller that is no admin to its own sessions and folders.
func (s *Server) MountForLaunchers(pattern string, f func(*http.Request, *access.Grant) (any, error)) {
	s.forLaunchers = append(s.forLaunchers, pattern)
	s.MountJSON(pattern, func(r *http.Request) (any, error) { return f(r, r.Context().Value(grantKey{}).(*access.Grant)) })
}
