package consensus

import (
	"context"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A ruleChange asks the leader to store choices, if the rules are still at a version.
// So one that is delayed or repeated cannot undo a later one.
type ruleChange struct {
	version uint64
	choices cluster.Choices
	ofNode  bool // they are a node's flags of the naming
}

func (r *ruleChange) Fields(c *wire.Codec) {
	wire.Int(c, &r.version)
	r.choices.Fields(c)
	c.Bool(&r.ofNode)
}

func (o *leaderState) onRuleChange(r *ruleChange) error {
	next := o.amend()
	if next.Settings.Rules.Version != r.version {
		return nil
	}
	with := next.Settings.With
	if r.ofNode {
		with = next.Settings.WithNodesNaming
	}
	var err error
	next.Settings, err = with(r.choices)
	return err
}

// ProposeRules asks the leader to change the rules from a version. Only the map tells whether it did.
// It fails if the right in ctx has ended; see WithRight.
func (p *Peer) ProposeRules(ctx context.Context, version uint64, choices cluster.Choices) error {
	return askForChange(ctx, p, rpc.Rules, &ruleChange{version: version, choices: choices})
}

// ProposeNaming is ProposeRules for the flags of the naming that this node was started with.
func (p *Peer) ProposeNaming(ctx context.Context, version uint64, flags cluster.Choices) error {
	return askForChange(ctx, p, rpc.Rules, &ruleChange{version: version, choices: flags, ofNode: true})
}
