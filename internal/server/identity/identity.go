// Package identity finds out who sent a request: it is a function from the request's head to its token and session.
//
// It promises that a request is never given a session that other agents may share unawares,
// and that an agent's request which shows an HTTP proxy is refused unless the cluster has declared one for its holder or its network.
package identity

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// A Cluster is the part of the gateway that knows the cluster's settings.
type Cluster interface {
	Restoring() error
	Proxies() *cluster.Proxies
	Settings(context.Context) (cluster.Settings, error)
}

// A Resolver identifies the requests of one node.
type Resolver struct {
	Cluster Cluster
	Tokens  *access.Store
	// RequiresToken says whether a request needs a token. Without one it has every right.
	RequiresToken func(fromLoopback bool) bool
	// Naming, if set, returns the cluster's further ways to name a session, and whether those are known yet.
	Naming func() (cluster.Naming, bool)
	// AnswersTo reports whether the operator has given the node a host's name.
	AnswersTo func(host string) bool

	settings    singleflight.Group
	checkedHost atomic.Pointer[string] // the last to pass checkHost

	makePolling sync.Once
	polling     chan struct{} // has a token while a request polls for the naming
}

// A Waiter is told when identifying its request takes time.
type Waiter interface {
	// BeforeWait comes before a wait for the cluster.
	BeforeWait()
}

// Unhurried is the Waiter of a head whose request has been answered.
type Unhurried struct{}

// BeforeWait implements Waiter.
func (Unhurried) BeforeWait() {}

// Identify fills in a caller's grant, session, scope and links. It returns the head's token, also beside a problem with that token.
func (r *Resolver) Identify(ctx context.Context, h *Head, caller *api.Caller, w Waiter) (Token, *api.Problem) {
	if p := h.checkOrigin(); p != nil {
		return Token{}, p
	}
	naming, p := r.AwaitNaming(ctx, h.Route, w)
	if p != nil {
		return Token{}, p
	}
	signs := h.signs()
	if caller.Proxied, p = r.checkProxy(ctx, h, signs, nil, w); p != nil {
		return Token{}, p
	}
	var c claims
	required := r.requiresToken(h, signs)
	if p := r.readClaims(h, &c, &naming, required); p != nil {
		return Token{}, p
	}
	token, p := r.findToken(ctx, h, &c, required, w)
	if p != nil {
		return token, p
	}
	grant, p := r.LookUp(ctx, token, h.Route, w)
	if p != nil {
		if p.Code == api.Unauthorized && h.Route == ForAgents {
			if token.Lapsed = r.lapsed(ctx, h, &c, &token, &naming); token.Lapsed == nil && ctx.Err() != nil {
				p = api.ProblemOf(ctx.Err()) // it may be a lapsed one, whose signature there was no time to check
			}
		}
		return token, p
	}
	if caller.Proxied { // which may depend on the holder
		if caller.Proxied, p = r.checkProxy(ctx, h, signs, grant, w); p != nil {
			return token, p
		}
	}
	return token, r.describe(h, caller, &c, grant, &naming, signs)
}

// describe fills in a caller whose holder is known.
func (r *Resolver) describe(h *Head, caller *api.Caller, c *claims, grant *access.Grant, naming *cluster.Naming, signs signs) *api.Problem {
	name, bearer := c.name(h, naming, signs), grant.Bearer(c.secret.value)
	if bearer == "" && c.jwt.value != "" { // as a node without the table takes it
		bearer = r.Tokens.Bearer(c.jwt.value)
	}
	if p := r.nameSession(h, caller, c, grant, naming, signs); p != nil {
		return p
	}
	if !h.Header.IsGet() {
		caller.Source.Origins = [...]uint64{OriginOf(caller.Session), OriginOf(name), h.Peer.Origin()}
	}
	caller.Source.Sender, caller.NamingChanges = senderOf(name, bearer), naming.Changes
	caller.Grant, caller.Scope = grant, grant.ScopeOr(readgate.ScopeOfCluster)
	caller.LinkPrefix, caller.LinkQuery = h.URL.Base, c.linkQuery
	return nil
}

// lapsed returns Token.Lapsed for one that has been refused.
func (r *Resolver) lapsed(ctx context.Context, h *Head, c *claims, t *Token, naming *cluster.Naming) *Lapsed {
	grant, mayBeRevoked := access.Lapsed(ctx, r.Tokens, t.Secret, t.signer, h.Arrived)
	if grant == nil || !grant.HasSessions() {
		return nil
	}
	lapsed := &Lapsed{MayBeRevoked: mayBeRevoked}
	if r.describe(h, &lapsed.Caller, c, grant, naming, h.signs()) != nil {
		return nil
	}
	return lapsed
}

// nameSession gives a caller the one session that its request, its token and its connection agree on, or none.
func (r *Resolver) nameSession(h *Head, caller *api.Caller, c *claims, grant *access.Grant, naming *cluster.Naming, s signs) *api.Problem {
	session := &c.session
	session.add("the token", grant.Session)
	caller.Session, caller.Named, caller.Unnamed = "", gateway.NamedBy(naming), c.settleName(h, naming, s)
	if session.source == inURL || session.source == sessionHeader || grant.Session != "" {
		caller.Named = 0 // these name the session under any naming
	}
	switch {
	case session.contradicts == inKey:
		return api.Problemf(api.AmbiguousSession, twoNamesAdvice, session.source)
	case session.contradicts != "":
		return api.Problemf(api.AmbiguousSession, "The request names different sessions in %s and in %s: name only one, or the same in both.", session.source, session.contradicts)
	case session.value == "":
	case c.bySignatureAlone() && !c.signedName && grant.Session == "":
		return api.Problemf(api.Unauthorized, "The session's name in %s is not signed: have the URL presigned with the session's name as the access key.", session.source)
	case r.Tokens.Betrays(session.value):
		return api.Problemf(api.BadName, "The session's name in %s has a token in it, which others would be shown: name the session after its task, and send the token only as the secret.", session.source)
	case !access.ValidSession(session.value):
		return api.Problemf(api.BadName, "The session's name in %s must be at most %d bytes of UTF-8 without control characters: use an ASCII name, or percent-encode it in /s/{session}.",
			session.source, readgate.MaxNameBytes)
	case session.value == access.SyncSession:
		return api.Problemf(api.BadName, "The session's name in %s is kept for readgate sync: use another.", session.source)
	default:
		caller.Session = grant.Qualify(session.value)
	}
	return nil
}

// settleName adds the names that count last. If there is then none, the advice may say why.
//
// An access key must agree with any name. It is a name by itself only where nothing else is meant to be one: under
// --session-from, or through this node as a proxy, it may be a whole fleet's. It yields to a name that comes through the proxy.
func (c *claims) settleName(h *Head, naming *cluster.Naming, s signs) (advice string) {
	named := c.session.value != ""
	if !named {
		var name string
		name, advice = h.connectionsSession(naming, s)
		c.session.add("the connection", name)
	}
	switch proxied := h.URL.ForProxy && !c.bySignatureAlone(); {
	case c.signature == nil, proxied && named:
	case c.session.value == "" && (proxied || naming.From != cluster.FromRequest):
		return cmp.Or(advice, keyAloneAdvice)
	default:
		c.session.add(inKey, c.key)
		return noKeyAdvice
	}
	return advice
}

// Rename identifies a caller again if the cluster's naming has changed, and reports whether it has.
// It is for requests that are neither reads nor commits: the gateway checks those at their place in the order.
func (r *Resolver) Rename(ctx context.Context, h *Head, caller *api.Caller, w Waiter) (bool, *api.Problem) {
	outdated, p := r.IsOutdated(ctx, caller)
	if outdated {
		_, p = r.Identify(ctx, h, caller, w)
	}
	return outdated, p
}

// IsOutdated reports whether the cluster's naming has changed since a caller was identified.
func (r *Resolver) IsOutdated(ctx context.Context, caller *api.Caller) (bool, *api.Problem) {
	if caller.Named == 0 {
		return false, nil
	}
	settings, err := r.Cluster.Settings(ctx)
	if err != nil {
		return false, api.ProblemOf(err)
	}
	return !caller.Named.Outlasts(settings.Rules.Naming.Changes), nil
}

// namingInterval is how often a request looks whether its node has heard how sessions are named.
const namingInterval = 5 * time.Millisecond

// AwaitNaming returns how the cluster names sessions. Just after the node's start it waits
// for that, except on the operators' routes, which must work without a majority.
func (r *Resolver) AwaitNaming(ctx context.Context, route Route, w Waiter) (cluster.Naming, *api.Problem) {
	for r.Naming != nil {
		if naming, known := r.Naming(); known || route.isOperators() {
			return naming, nil
		}
		w.BeforeWait()
		if !r.pollNaming(ctx) {
			return cluster.Naming{}, api.Problemf(readgate.Unavailable, "This node has not reached its cluster yet: send the same request again, to any node, with the same Idempotency-Key if it had one.")
		}
	}
	return cluster.Naming{}, nil
}

// pollNaming reports whether the naming becomes known in time. Thousands of requests may wait through an outage, so only one polls.
func (r *Resolver) pollNaming(ctx context.Context) bool {
	r.makePolling.Do(func() { r.polling = make(chan struct{}, 1) })
	select {
	case r.polling <- struct{}{}:
		defer func() { <-r.polling }()
	case <-ctx.Done():
		return false
	}
	for {
		if _, known := r.Naming(); known || !wait.For(ctx, namingInterval) {
			return known
		}
	}
}
