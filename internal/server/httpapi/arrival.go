package httpapi

// This file keeps rule 11: a commit arrives with its first byte. Every request is dated by the
// earliest time at which that byte may have come, which can be long before the node looks at it.
// It may have lain in the socket of a stalled process, or behind other requests.

// arrive fixes the request's arrival, because it is about to wait for something.
func (x *exchange) arrive() {
	if x.caller.Arrival == nil {
		x.caller.Arrival = x.server.cfg.Gateway.Arrive(x.caller.Arrived)
	}
	x.caller.Arrival.Hold(x.caller.Session)
}
