package edge

import "time"

// This file keeps rule 11: a commit arrives with its first byte. Every request is dated by the
// earliest time at which that byte may have come, which can be long before the node looks at it.
// It may have lain in the socket of a stalled process, or behind other requests.

// Stalled is called when the node finds that it has not looked at its sockets for a while. It holds commits
// with keys until every request from that time has been read, since any of those may be a commit's first copy.
func (s *Server) Stalled(flush func()) {
	stall := s.arrivals.BeginStall()
	go func() {
		flush()
		stall.Drain()
		stall.End(time.Now())
	}()
}

// Arrive must come before every wait of a request that may be a commit, until it has reached the
// gateway. It ends the request's span there, and lets a retry that comes meanwhile be dated by it.
func (x *Exchange) Arrive() {
	x.filing.noteWait(x)
	if x.Caller.Arrival == nil {
		x.Caller.Arrival = x.server.cfg.Gateway.Arrive(x.Caller.Arrived)
	}
	x.Caller.Arrival.Hold(x.Caller.Session)
}

// BeforeLongWork comes before a request works on its body for long, or waits for more of it.
func (x *Exchange) BeforeLongWork() {
	x.GoAlone()
	x.filing.noteWait(x)
}
