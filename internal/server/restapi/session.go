package restapi

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"readgate/internal/server/api"
	"readgate/internal/server/edge"
)

// maxSessionWait bounds the wait that GET /v1/session can be asked for.
const maxSessionWait = 5 * time.Minute

// Session answers with the session's reads. If the request asks for it, it first waits
// until one of them is stale.
func Session(x *edge.Exchange) *api.Problem {
	if p := x.Caller.HasSession(); p != nil {
		return p
	}
	if _, p := x.Rename(); p != nil {
		return p
	}
	timeout := x.Server().Config().Timeout
	wait, p := waitOf(&x.Target, timeout-timeout/4) // by default a quarter of the request's time is kept for the answer
	if p != nil {
		return p
	}
	return x.AwaitStale(wait, sendMemory)
}

func sendMemory(x *edge.Exchange, memory api.Memory) *api.Problem {
	x.Begin(http.StatusOK)
	x.SendJSON(edge.JSONType, memory)
	return nil
}

// waitOf returns how long a request asks to wait. usual is for one that gives no number.
func waitOf(t *edge.Target, usual time.Duration) (time.Duration, *api.Problem) {
	query := t.Args()
	if !query.Has("wait") {
		return 0, nil
	}
	text := string(query.Peek("wait"))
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
