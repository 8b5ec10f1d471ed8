package edge

import (
	"readgate"
	"readgate/internal/server/api"
)

// Culprits keep one request that meets a bug from stopping node after node.
type Culprits interface {
	// Blame is the last that a node does before a request's panic ends it.
	Blame(session string)
	// Has reports whether another node has lately blamed a session.
	Has(session string) bool
}

// It is a 503, since the request that stopped the node may have been this commit's first copy.
var blamed = api.Problemf(readgate.Unavailable,
	"A request of your session has met a bug and stopped a node, so the session is refused for some minutes: tell the operator, and then send the same request again, with the same Idempotency-Key if it had one.")

func isBlamed(x *Exchange) bool {
	culprits := x.server.cfg.Culprits
	return culprits != nil && x.needsSession() && culprits.Has(x.Caller.Session)
}

// blameOnPanic is deferred by whoever serves a batch. It does not stop the panic: the node's state may be broken.
func (b *batch) blameOnPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	if x, s := b.served, b.server; x != nil && x.batch == b && x.Caller.Session != "" && s.cfg.Culprits != nil {
		s.cfg.Logger.Error("a request has met a bug, which stops the node", "session", x.Caller.Session, "kind", x.Event.Kind, "cause", cause)
		s.cfg.Culprits.Blame(x.Caller.Session)
	}
	panic(cause)
}
