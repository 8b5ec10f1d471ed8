package httpapi

import (
	"path"
	"strings"

	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// headOf returns what package identity needs of a request on the connection, which may be a pipelined one.
func (c *conn) headOf(header *http1.Header, t *target, kind Kind) identity.Head {
	h := identity.Head{
		Header: header, Peer: &c.peer, Route: identity.ForAgents,
		URL: identity.URL{Base: t.base, Session: t.session, Token: t.token, Query: t.query, ForProxy: t.authority != ""},
	}
	if t.s3 != nil {
		h.URL.SignedPath, h.URL.Endpoint = t.whole, t.s3.host
	}
	switch {
	case kind == KindOther:
		h.Route = identity.ForNobody
	case kind == KindAdmin && (header.IsGet() || header.IsHead()) && showsHealth(t.path):
		h.Route = identity.ForWatchers
	case kind == KindAdmin:
		h.Route = identity.ForOperators
	}
	return h
}

func (x *exchange) head() identity.Head { return x.conn.headOf(x.req.Header, &x.target, x.event.Kind) }

// identify finds out who sent the request, and for which session.
func (x *exchange) identify() (p *api.Problem) {
	x.caller.Gateway, x.caller.Names, x.caller.HungUp = x.server.cfg.Gateway, identifying{x}, x.conn.left
	x.token, p = x.server.identity.Identify(x.ctx, new(x.head()), &x.caller, identifying{x})
	if p == nil && !x.server.tokens.IsSettled(x.caller.Session) {
		p = x.settleSession()
	}
	if p != nil {
		return p
	}
	// The feed serves some tokens with no session, and records nothing then. But some clients name theirs to a proxy only when asked.
	if x.event.Kind == KindChanges && x.caller.Session == "" && x.target.authority != "" && x.conn.peer.Tunnel == nil && len(new(x.head()).ProxyAuthorization()) == 0 {
		return x.caller.HasSession()
	}
	x.auditAsAgent()
	return x.keepToSignature()
}

// rename is identity.Resolver.Rename.
func (x *exchange) rename() (bool, *api.Problem) {
	return x.server.identity.Rename(x.ctx, new(x.head()), &x.caller, identifying{x})
}

// confirmToken runs once a body has arrived and the clock has been started again.
// An upload may take a minute, in which its token may be revoked or expire.
func (x *exchange) confirmToken() *api.Problem {
	_, p := x.server.identity.LookUp(x.ctx, x.token, x.head().Route, identifying{x})
	return p
}

// identifying is the identity.Waiter of a request that is being served.
type identifying struct{ x *exchange }

func (i identifying) BeforeWait() {
	if i.x.GoAlone(); !i.x.req.Header.IsGet() {
		i.x.arrive()
	}
}

const metricsPath = "/metrics"

// showsHealth reports whether a path is one that operators need while the cluster
// has no quorum. None of them changes anything, or shows a shard's content.
func showsHealth(p string) bool {
	switch p {
	case metricsPath, "/v1/cluster", "/dashboard", "/dashboard/", "/dashboard/overview":
		return true
	}
	return strings.HasPrefix(p, "/dashboard/") && path.Ext(p) != "" // the page's files
}

// mayOperate reports whether the caller may use the operators' path that it asks for.
func (x *exchange) mayOperate() bool {
	return x.caller.Grant.Admin || x.caller.Grant.Metrics && x.target.path == metricsPath
}
