package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// maxSessionWait bounds the wait that GET /v1/session can be asked for.
const maxSessionWait = 5 * time.Minute

// session answers with the session's reads. If the request asks for it, it first waits
// until one of them is stale.
func (x *exchange) session() *api.Problem {
	if p := x.caller.HasSession(); p != nil {
		return p
	}
	if _, p := x.rename(); p != nil {
		return p
	}
	var wait time.Duration
	timeout := x.server.clock.Timeout
	if query := x.target.args(); query.Has("wait") {
		var p *api.Problem
		// By default a quarter of the request's time is kept for the answer.
		if wait, p = parseWait(string(query.Peek("wait")), timeout-timeout/4); p != nil {
			return p
		}
	}
	began := x.budget.began
	w := &waiter{until: began.Add(wait), answerBy: began.Add(max(timeout, wait+timeout/4))}
	memory, p := x.look()
	if p != nil {
		return p
	}
	return w.after(x, memory)
}

func (x *exchange) sendMemory(memory api.Memory) *api.Problem {
	x.begin(http.StatusOK)
	x.sendJSON(jsonType, memory)
	return nil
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
