package gateway

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
	"readgate/internal/gateway/maker"
)

// The cluster's rules are in its map, of which a gateway's copy may be out of date. So a
// commit's evidence names the version of the rules that it was judged by, and the sequencer
// places it under no other. Each commit is thus decided wholly by the rules that are in
// force at its position, whichever node serves it and whenever they change.

// rulesInterval is how long a gateway waits for its map when that is known to be out of date.
const rulesInterval = 10 * time.Millisecond

// rules returns the rules as far as this node knows them. The cluster must have formed.
func (g *Gateway) rules() *cluster.Rules { return &g.Directory.Map().Settings.Rules }

var noProxies cluster.Proxies

// Proxies returns who comes through an HTTP proxy, as far as this node knows. A commit goes by
// whether anybody does: it may have come directly, and rest on a fetch that came through a proxy.
func (g *Gateway) Proxies() *cluster.Proxies {
	if m := g.Directory.Map(); m != nil {
		return &m.Settings.Rules.Proxies
	}
	return &noProxies
}

// Settings returns the cluster's settings, with every change of its rules that was complete before the call.
func (g *Gateway) Settings(ctx context.Context) (cluster.Settings, error) {
	for {
		m, err := g.Directory.Serving(ctx)
		if err != nil {
			return cluster.Settings{}, refusal(err)
		}
		now := g.Directory.Stamp()
		answer, err := g.Sequencer.Submit(ctx, &sequencer.Op{Commit: &sequencer.Commit{
			Began: now.Time, Fenced: true, Key: sequencer.Check{AsOf: now.Position}, Rules: sequencer.Under(&m.Settings.Rules),
		}}, nil)
		if err != nil || answer.Status == sequencer.Placed {
			return m.Settings, refusal(err)
		}
		wait.For(ctx, rulesInterval)
	}
}

// HoldCommits keeps the gateway from deciding commits until release is called. A node that was
// started with rules of its own holds commits until the cluster is known to have those rules.
func (g *Gateway) HoldCommits() (release func()) {
	g.held.Store(true)
	return func() { g.held.Store(false) }
}

// An objection keeps a request from being decided. It is ordered all the same, so that the sequencer checks what it rests on.
type objection struct {
	refusal *readgate.Refusal // nil if the request is to be judged again, with its span closed
}

// adoptRules has the request judged by the latest rules that the gateway knows. It returns any objection that those make to its sender.
func (k *keyed) adoptRules(ctx context.Context) (*objection, error) {
	k.judgedBy = k.g.rules()
	if k.right != nil {
		var err error
		k.allowedBy, err = k.right.Claim()
		if refusal, ended := errors.AsType[*readgate.Refusal](err); ended {
			return &objection{refusal}, nil
		}
	}
	if k.g.held.Load() {
		if k.span.Closed() {
			wait.For(ctx, rulesInterval)
		}
		return &objection{}, ctx.Err()
	}
	if !k.named.Outlasts(k.judgedBy.Naming.Changes) {
		return &objection{errRenamed}, nil
	}
	return nil, nil
}

// awaitRules gives the map a moment to bring rules that the sequencer already has.
func (k *keyed) awaitRules(ctx context.Context) error {
	if k.g.rules().Version == k.judgedBy.Version {
		wait.For(ctx, rulesInterval)
	}
	return ctx.Err()
}

// scope returns the scope that the request is in.
func (k *keyed) scope() readgate.Scope {
	switch {
	case k.askedScope != readgate.ScopeOfCluster:
		return k.askedScope
	case k.judgedBy == nil: // it is a replay
		return k.g.rules().Scope
	}
	return k.judgedBy.Scope
}

// Allows reports whether the cluster's rules let an operator write a document to a shard, as far as this node knows them.
func (g *Gateway) Allows(shard string, doc *readgate.Document) bool {
	return maker.Allows(g.rules(), shard, doc)
}

// ShowsChanges reports whether every rejection is to show what has changed, as far as this node knows.
func (g *Gateway) ShowsChanges() bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Rules.Merges.ShowChanges
}
