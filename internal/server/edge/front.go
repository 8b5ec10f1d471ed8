package edge

import (
	"sync/atomic"

	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// A Route says what a request is, and who serves it. Config.Match finds it from the head alone.
type Route struct {
	Kind  Kind
	Serve Handler
	// Front is the request's protocol, with whatever that keeps for this one request. It is nil for Plain.
	Front Front
	// Problem, if set, refuses the request before its sender is known.
	Problem *api.Problem
}

// A Handler answers its request, or returns the problem that does, or sets the request's next step, as Read and Commit do.
type Handler func(*Exchange) *api.Problem

// A Front is told of the steps that every request takes, in this order. Embed Plain, and add what differs.
type Front interface {
	// Matched comes before the request's sender is known. It is called even if the route has a problem.
	Matched(*Exchange) *api.Problem
	// Identified comes once the sender is known, and before the request is charged for anything.
	Identified(*Exchange) *api.Problem
	// Failed comes as soon as any step has returned a problem. The answer may be held back after that.
	Failed(*Exchange, *api.Problem)
	// Refuse sends the answer for a problem.
	Refuse(*Exchange, *api.Problem)
	// Answered comes once the answer has been written.
	Answered(*Exchange)
	// Prefetch may come before any of those. It begins to load what the front keeps into the processor's cache.
	Prefetch()
}

// Plain is the Front that adds nothing to a request's steps, and sends a problem as JSON.
type Plain struct{}

// Matched implements Front.
func (Plain) Matched(*Exchange) *api.Problem { return nil }

// Identified implements Front.
func (Plain) Identified(*Exchange) *api.Problem { return nil }

// Failed implements Front.
func (Plain) Failed(*Exchange, *api.Problem) {}

// Refuse implements Front.
func (Plain) Refuse(x *Exchange, p *api.Problem) {
	switch x.BeginProblem(p); p {
	case overloaded: // a flood has many of these
		x.Send(ProblemType, overloadedJSON)
	case overRate:
		x.Send(ProblemType, overRateJSON)
	default:
		x.SendJSON(ProblemType, p)
	}
}

// Answered implements Front.
func (Plain) Answered(*Exchange) {}

// Prefetch implements Front.
func (Plain) Prefetch() {}

// A Client is what fronts keep from one request of a connection to the next.
type Client struct {
	// Command is set if the connection is from one run of a tool. Its answers are then settled through that.
	Command atomic.Pointer[gateway.Command]
	// Notes is for a front's own use.
	Notes any
}

// Client returns that of the request's connection.
func (x *Exchange) Client() *Client { return &x.conn.client }

// Server returns the server that has the request.
func (x *Exchange) Server() *Server { return x.server }
