package edge

import (
	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/identity"
)

// headOf returns what package identity needs of a request on the connection, which may be a pipelined one.
func (c *conn) headOf(header *http1.Header, t *Target, kind Kind) identity.Head {
	h := identity.Head{
		Header: header, Peer: &c.peer, Route: identity.ForAgents, Arrived: c.LastArrived(c.Began()),
		URL: identity.URL{Base: t.Base, Session: t.session, Token: t.token, Query: t.Query, ForProxy: t.Authority != ""},
	}
	if t.Signed {
		h.URL.SignedPath, h.URL.Endpoint = t.Whole, t.Endpoint
	}
	switch {
	case kind == KindOther:
		h.Route = identity.ForNobody
	case kind == KindAdmin && (header.IsGet() || header.IsHead()) && t.ShowsHealth:
		h.Route = identity.ForWatchers
	case kind == KindAdmin:
		h.Route = identity.ForOperators
	}
	return h
}

func (x *Exchange) head() identity.Head { return x.conn.headOf(x.Req.Header, &x.Target, x.Event.Kind) }

// identify finds out who sent the request, and for which session.
func (x *Exchange) identify() (p *api.Problem) {
	x.Token, p = x.server.identity.Identify(x.Ctx, new(x.head()), &x.Caller, identifying{x})
	if p == nil && !x.server.tokens.IsSettled(x.Caller.Session) {
		p = x.settleSession()
	}
	if p != nil {
		return p
	}
	// The feed serves some tokens with no session, and records nothing then. But some clients name theirs to a proxy only when asked.
	if x.Event.Kind == KindChanges && x.Caller.Session == "" && x.Target.Authority != "" && x.conn.peer.Tunnel == nil && len(new(x.head()).ProxyAuthorization()) == 0 {
		return x.Caller.HasSession()
	}
	x.auditAsAgent(x.Target.Path, "")
	return x.Front.Identified(x)
}

// Rename is identity.Resolver.Rename.
func (x *Exchange) Rename() (bool, *api.Problem) {
	return x.server.identity.Rename(x.Ctx, new(x.head()), &x.Caller, identifying{x})
}

// AwaitNaming is identity.Resolver.AwaitNaming.
func (x *Exchange) AwaitNaming() (naming cluster.Naming, _ *api.Problem) {
	p := asStranger(x, func() (p *api.Problem) {
		naming, p = x.server.identity.AwaitNaming(x.Ctx, x.head().Route, identifying{x})
		return p
	})
	return naming, p
}

// FindSession returns the session of a request that is refused before it has been identified, or "".
func (x *Exchange) FindSession() string {
	caller, head := api.Caller{Gateway: x.server.cfg.Gateway}, x.conn.headOf(x.Req.Header, &x.Target, KindCommit)
	if asStranger(x, func() *api.Problem {
		_, p := x.server.identity.Identify(x.Ctx, &head, &caller, identifying{x})
		return p
	}) != nil {
		return ""
	}
	return caller.Session
}

// confirmToken runs once a body has arrived and the clock has been started again.
// An upload may take a minute, in which its token may be revoked or expire.
func (x *Exchange) confirmToken() *api.Problem {
	_, p := x.server.identity.LookUp(x.Ctx, x.Token, x.head().Route, identifying{x})
	return p
}

// identifying is the identity.Waiter of a request that is being served.
type identifying struct{ x *Exchange }

func (i identifying) BeforeWait() {
	if i.x.GoAlone(); !i.x.Req.IsGet {
		i.x.Arrive()
	}
	i.x.stranger.beforeWait(i.x)
}

// sessionOf returns the one that the request is from, as far as that is known. It may have been refused for its token.
func sessionOf(x *Exchange) string {
	if lapsed := x.Token.Lapsed; lapsed != nil {
		return lapsed.Caller.Session
	}
	return x.Caller.Session
}

// asksAgain reports whether a refusal has an agent send the same request again: later, or with a new token.
func asksAgain(x *Exchange, p *api.Problem) bool {
	return Retryable(p.Status) || p.Code == api.Unauthorized && sessionOf(x) != ""
}
