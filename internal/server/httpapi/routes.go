package httpapi

import (
	"net/http"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/sigv4"
)

// route takes a request through the steps that all share, and to its handler.
func (x *exchange) route() *api.Problem {
	kind, handle, p := x.conn.match(x.req.Header, &x.target)
	if r := x.target.s3; r != nil && r.fromRclone {
		r.startsOver = x.conn.startsOver(&r.Request)
	}
	x.event.Kind, x.event.TraceParent = kind, string(x.req.Header.Peek("Traceparent"))
	x.change.upload.noteHead(x)
	if x.filing.noteHead(x); x.target.s3 != nil {
		x.closeIfNothingToContinue()
		x.followCommand()
	}
	if kind == KindCommit && x.target.mounted && x.target.query != "" {
		p = x.refuseOwnQuery()
	}
	if x.event.Kind != KindRead && x.event.Kind != KindCommit && x.event.Kind != KindMCP {
		x.GoAlone() // the others have no use for the round, and some take long
	}
	matched := p == nil
	if matched && x.event.Kind != KindPublic {
		p = x.admit()
	}
	if p == nil {
		p = handle(x)
	}
	if p != nil && x.target.s3 != nil && (!matched || x.conn.Surplus()) {
		x.noteUnidentifiedWrite()
	}
	if p != nil && p.Code == readgate.Overloaded && x.mayBeNotice() {
		p = x.takeNotice(p)
	}
	if p != nil && x.req.Length == http1.Chunked && retryable(p.Status) {
		x.useUpStream()
	}
	if p != nil {
		x.challenge(p)
	}
	return p
}

// match takes apart the URL of a request on the connection, which may be a pipelined one, and returns its handler. It does not wait.
func (c *conn) match(h *http1.Header, t *target) (kind Kind, handle handler, p *api.Problem) {
	if *t, p = parseTarget(string(h.RequestURI())); p != nil {
		return KindOther, nil, p
	}
	if p := c.checkProxied(h, t); p != nil {
		return KindOther, nil, p
	}
	if sigv4.ForS3(h, t.query) {
		if kind, handle, p = c.matchS3(h, t); t.s3 != nil {
			return kind, handle, p
		}
	}
	if p := t.followMount(h, c.server.cfg.ShardMounts); p != nil {
		return KindOther, nil, p
	}
	kind, handle = handlerOf(h, t.path)
	return kind, handle, nil
}

func allow(methods string) handler {
	return func(x *exchange) *api.Problem {
		p := api.Problemf(api.MethodNotAllowed, "This path does not take %.20s: use %s.", x.req.Header.Method(), methods)
		x.beginProblem(p)
		x.answer.Set("Allow", methods)
		x.sendJSON(problemType, p)
		return nil
	}
}

func (x *exchange) alive() *api.Problem {
	x.begin(http.StatusOK)
	x.send(textType, []byte("ok\n"))
	return nil
}

func (x *exchange) ready() *api.Problem { return x.freeOf(node.Unready) }

// serving answers a pod's readiness probe, which both paces a rollout and fills the Service. So it waits for the node
// to catch up once. After that only one of the unwell nodes that serve fails it, or full disks would take all pods out at once.
func (x *exchange) serving() *api.Problem {
	if !x.server.caughtUp.Load() && !x.server.cfg.Check(node.Unready).LeftToOperator() {
		return x.ready()
	}
	x.server.caughtUp.Store(true)
	return x.freeOf(node.Withdrawn)
}

// freeOf answers 200 unless the node is stopping, or has a reason with an effect.
func (x *exchange) freeOf(effect node.Effect) *api.Problem {
	if x.server.streams.Err() != nil {
		return api.Problemf(readgate.Unavailable, "This node is stopping: use another node.")
	}
	reasons := x.server.cfg.Check(effect)
	if len(reasons) == 0 {
		return x.alive()
	}
	p := api.Problemf(readgate.Unavailable, "%s Use another node, or try again in a second.", reasons)
	x.beginProblem(p)
	x.sendJSON(problemType, struct {
		*api.Problem
		Reasons node.Reasons `json:"reasons"`
	}{p, reasons})
	return nil
}

// routable answers a load balancer's health check.
func (x *exchange) routable() *api.Problem {
	if spared := x.server.cfg.Spared; spared != nil && spared() {
		return api.Problemf(readgate.Unavailable, "This node is drained, or is best left to its work for the cluster: send agents to the other nodes.")
	}
	if x.conn.Surplus() || x.server.http1.Full() {
		return api.Problemf(readgate.Unavailable, "This node has all the connections that it may have: send agents to the other nodes.")
	}
	return x.freeOf(node.Unserving)
}
