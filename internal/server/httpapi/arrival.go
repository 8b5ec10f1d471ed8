package httpapi

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/server/api"
)

// This file keeps rule 11: a commit arrives with its first byte. Every request is dated by the
// earliest time at which that byte may have come, which can be long before the node looks at it.
// It may have lain in the socket of a stalled process, behind other requests, or in a proxy.

const (
	heldHeader = "Proxy-Held"
	maxHeld    = 24 * time.Hour
)

// allowForProxy dates the request back by the time for which a proxy says that it has held it.
func (x *exchange) allowForProxy() *api.Problem {
	value := x.req.Header.Peek(heldHeader)
	if len(value) == 0 {
		return nil
	}
	held, err := time.ParseDuration(string(value))
	if err != nil || held < 0 || held > maxHeld {
		return api.Problemf(api.BadRequest, "%s must be a length of time with its unit, such as 0.25s or 250ms: fix the proxy's configuration.", heldHeader)
	}
	// Proxies read their clocks only now and then, so a request that was not held at all may seem to have been.
	x.caller.Arrived = x.caller.Arrived.Add(-max(0, held-timing.MaxDatingError))
	return nil
}

// arrive fixes the request's arrival, because it is about to wait for something.
func (x *exchange) arrive() {
	if x.caller.Arrival == nil {
		x.caller.Arrival = x.server.cfg.Gateway.Arrive(x.caller.Arrived)
	}
	x.caller.Arrival.Hold(x.caller.Session)
}
