package gateway

import (
	"context"
	"errors"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
)

// The cluster's rules are in its map, of which a gateway's copy may be out of date. So a
// commit's evidence names the version of the rules that it was judged by, and the sequencer
// places it under no other. Each commit is thus decided wholly by the rules that are in
// force at its position, whichever node serves it and whenever they change.

// rulesInterval is how long a gateway waits for its map when that is known to be out of date.
const rulesInterval = 10 * time.Millisecond

// rules returns the rules as far as this node knows them. The cluster must have formed.
func (g *Gateway) rules() *cluster.Rules { return &g.Directory.Map().Settings.Rules }

// BehindHTTPProxy reports whether the cluster takes agents' requests through an HTTP proxy, as far as this node knows.
func (g *Gateway) BehindHTTPProxy() bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Rules.BehindHTTPProxy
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

// judgeByRules judges the commit by the latest rules that the gateway knows.
func (c *commit) judgeByRules(ctx context.Context) (*judgement, error) {
	c.judgedBy = c.rules()
	if c.Right != nil {
		var err error
		c.allowedBy, err = c.Right.Claim()
		if refusal, ended := errors.AsType[*readgate.Refusal](err); ended {
			return &judgement{refusal: refusal}, nil
		}
	}
	if c.held.Load() {
		if c.span.Closed() {
			wait.For(ctx, rulesInterval)
		}
		return &judgement{deferred: true}, ctx.Err()
	}
	if !c.Named.Outlasts(c.judgedBy.Naming.Changes) {
		return &judgement{refusal: errRenamed}, nil
	}
	if j, err := c.judgeByRestore(ctx); j != nil {
		return j, err
	}
	return c.judge(ctx)
}

// awaitRules gives the map a moment to bring rules that the sequencer already has.
func (c *commit) awaitRules(ctx context.Context) error {
	if c.rules().Version == c.judgedBy.Version {
		wait.For(ctx, rulesInterval)
	}
	return ctx.Err()
}

// scope returns the scope that the commit is in.
func (c *commit) scope() readgate.Scope {
	switch {
	case c.Scope != readgate.ScopeOfCluster:
		return c.Scope
	case c.judgedBy == nil: // it is a replay
		return c.rules().Scope
	}
	return c.judgedBy.Scope
}

// takesTurns reports whether the commit has a place in the queues for contended shards.
func (c *commit) takesTurns() bool {
	return !c.Forced && c.judgedBy != nil && !c.judgedBy.NoTurns && !c.isObserved()
}
