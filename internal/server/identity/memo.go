package identity

import (
	"time"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
)

// A Memo is what Identify made of an agent's head. It stands for the same head on the same connection, while the token, the naming and the proxies last.
type Memo struct {
	secret, session string
	grant           *access.Grant
	source          arrival.Source
	namingChanges   uint64
	named           gateway.Named
	// proxied is what the cluster's proxies made of the head.
	proxies cluster.Proxies
	proxied bool
}

// Session returns the name of the head's session.
func (m *Memo) Session() string { return m.session }

// MemoOf follows Identify. It reports false for a head that rests on more than its token and the naming.
func (r *Resolver) MemoOf(h *Head, t Token, caller *api.Caller) (Memo, bool) {
	if t.signature != nil || t.besideJWT || h.signs().proxied || access.HasSecret(caller.Session) {
		return Memo{}, false
	}
	proxies := r.Cluster.Proxies()
	return Memo{t.Secret, caller.Session, caller.Grant, caller.Source, caller.NamingChanges, caller.Named, *proxies, h.isDeclared(proxies, caller.Grant)}, true
}

// Recall is Identify for a read, which needs no links. It reports false, and does not wait, if the head has to be identified again.
func (r *Resolver) Recall(m *Memo, caller *api.Caller, now time.Time) bool {
	if r.Naming != nil {
		if naming, known := r.Naming(); !known || naming.Changes != m.namingChanges {
			return false
		}
	}
	if *r.Cluster.Proxies() != m.proxies {
		return false
	}
	if m.secret != "" && r.Tokens.Known(m.secret, now) != m.grant || r.Tokens.Betrays(m.session) {
		return false
	}
	caller.Session, caller.Named, caller.Source, caller.Proxied = m.session, m.named, m.source, m.proxied
	caller.Grant, caller.Scope = m.grant, m.grant.ScopeOr(readgate.ScopeOfCluster)
	return true
}
