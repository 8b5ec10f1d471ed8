package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate/internal/gateway/admission"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// maxSessionWait bounds the wait that GET /v1/session can be asked for.
const maxSessionWait = 5 * time.Minute

// memory returns the session's reads. If the request asks for it, it first waits
// until one of them is stale.
func (x *exchange) memory() (api.Memory, *api.Problem) {
	if p := x.caller.HasSession(); p != nil {
		return api.Memory{}, p
	}
	if _, p := x.rename(); p != nil {
		return api.Memory{}, p
	}
	query := x.target.args()
	if !query.Has("wait") {
		return x.look()
	}
	// By default a quarter of the request's time is kept for the answer.
	timeout := x.server.clock.Timeout
	wait, p := parseWait(string(query.Peek("wait")), timeout-timeout/4)
	if p != nil {
		return api.Memory{}, p
	}
	x.GoAlone()
	began := time.Now().Add(-x.budget.waited)
	waiting, stop := context.WithDeadline(x.server.streams, began.Add(wait))
	defer stop()
	answering, cancel := context.WithDeadline(context.Background(), began.Add(max(timeout, wait+timeout/4)))
	defer cancel()
	for {
		memory, p := x.look()
		gone := x.caller.HungUp != nil && x.caller.HungUp()
		if p != nil || memory.Stale || memory.Pruned || gone || waiting.Err() != nil {
			return memory, p
		}
		if !x.awaitDoom(waiting) {
			return api.Memory{}, overloaded
		}
		// However long the wait may be, a look has no more time than any request.
		look, cancel := context.WithTimeout(answering, timeout)
		_ = cancel // the end of answering frees it
		x.budget.endWith(look)
	}
}

// look returns the session's reads, if the request's token has lasted until they were found.
func (x *exchange) look() (api.Memory, *api.Problem) {
	memory, p := x.caller.Memory(x.ctx)
	if p != nil {
		return api.Memory{}, p
	}
	if err := x.caller.Grant.Check(x.ctx); err != nil {
		return api.Memory{}, api.ProblemOf(err)
	}
	return memory, nil
}

// awaitDoom is the wait between two looks. It reports false if the request must give up its room to others.
func (x *exchange) awaitDoom(waiting context.Context) bool {
	kept, evict := context.WithCancelCause(admission.With(waiting, &x.pass))
	defer evict(nil)
	x.server.admission.BeginIdle(&x.conn.stall, &x.pass, eviction(evict))
	defer x.conn.stall.End()
	x.server.cfg.Gateway.AwaitDoom(kept, x.caller.Session, func() bool { return x.caller.HungUp() || !x.caller.Grant.Holds() })
	return !errors.Is(context.Cause(kept), admission.ErrOverloaded)
}

// An eviction ends a wait, where a stalled client's connection would be closed.
type eviction context.CancelCauseFunc

func (evict eviction) Close() error {
	evict(admission.ErrOverloaded)
	return nil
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

// MountForLaunchers is MountJSONWithin for a route that is also open to tokens that may reset
// sessions. f must keep a caller that is no admin to its own sessions and folders.
func (s *Server) MountForLaunchers(pattern string, timeout time.Duration, f func(*http.Request, *access.Grant) (any, error)) {
	s.forLaunchers = append(s.forLaunchers, pattern)
	s.MountJSONWithin(pattern, timeout, func(r *http.Request) (any, error) { return f(r, access.GrantOf(r.Context())) })
}
