package edge

import (
	"cmp"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
)

// route takes a request through the steps that all share, and to its handler.
func (x *Exchange) route() *api.Problem {
	route := x.conn.match(x.Req.Header, &x.Target) // what does it ask for, and in which protocol?
	x.Front, x.Event.Kind, x.Event.TraceParent = route.Front, route.Kind, string(x.Req.Header.Peek("Traceparent"))
	if route.Kind == KindCalls {
		x.Req.AllHaveBodies()
	}
	x.change.upload.noteHead(x) // it may be the first copy of a commit
	x.filing.noteHead(x)
	p := cmp.Or(route.Problem, x.Front.Matched(x))
	if !route.Kind.usesRound() {
		x.GoAlone() // some take long
	}
	if p == nil && route.Kind != KindPublic {
		p = x.admit() // who sent it, and is there room?
	}
	if p == nil {
		p = route.Serve(x)
	}
	if p != nil {
		p = x.beforeRefusal(p)
	}
	return p
}

func (k Kind) usesRound() bool { return k == KindRead || k == KindCommit || k == KindCalls }

// match takes apart the URL of a request on the connection, which may be a pipelined one, and returns its route. It does not wait.
func (c *conn) match(h *http1.Header, t *Target) (route Route) {
	if *t, route.Problem = parseTarget(string(h.RequestURI())); route.Problem == nil {
		route.Problem = c.checkProxied(h, t)
	}
	if route.Problem == nil {
		route = c.server.cfg.Match(h, t)
	}
	if route.Kind == "" {
		route.Kind = KindOther
	}
	if route.Front == nil {
		route.Front = Plain{}
	}
	return route
}

// beforeRefusal takes from a request what its client would not send again. It returns nil if it has served the request after all.
func (x *Exchange) beforeRefusal(p *api.Problem) *api.Problem {
	if p.Code == readgate.Overloaded && x.mayBeNotice() {
		if p = (Post{x}).takeNotice(p); p == nil {
			return nil
		}
	}
	if x.Req.Length == http1.Chunked && asksAgain(x, p) {
		x.useUpStream(p)
	}
	x.challenge(p)
	return p
}

// Allow returns the handler for a method that a path does not take.
func Allow(methods string) Handler {
	return func(x *Exchange) *api.Problem {
		p := api.Problemf(api.MethodNotAllowed, "This path does not take %.20s: use %s.", x.Req.Header.Method(), methods)
		x.BeginProblem(p)
		x.Answer.Set("Allow", methods)
		x.SendJSON(ProblemType, p)
		return nil
	}
}
