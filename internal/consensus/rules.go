package consensus

import (
	"context"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A ruleChange asks the leader to store choices, if the rules are still at a version, and nobody has affirmed them meanwhile.
// So one that is delayed or repeated cannot undo a later one.
type ruleChange struct {
	version  uint64
	choices  cluster.Choices
	ofNode   bool          // they are a node's flags of the naming
	affirmed time.Duration // the map's
}

func (r *ruleChange) Fields(c *wire.Codec) {
	wire.Int(c, &r.version)
	r.choices.Fields(c)
	c.Bool(&r.ofNode)
	if c.Added(1, r.affirmed != 0) {
		wire.Int(c, &r.affirmed)
	}
}

func (o *leaderState) onRuleChange(r *ruleChange) error {
	next := o.amend()
	if next.Settings.Rules.Version != r.version || next.Affirmed != r.affirmed {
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
	return askForChange(ctx, p, rpc.Rules, &ruleChange{version: version, choices: choices, affirmed: p.Directory.Map().Affirmed})
}

// ProposeNaming is ProposeRules for the flags of the naming that this node was started with.
func (p *Peer) ProposeNaming(ctx context.Context, version uint64, flags cluster.Choices) error {
	return askForChange(ctx, p, rpc.Rules, &ruleChange{version: version, choices: flags, ofNode: true, affirmed: p.Directory.Map().Affirmed})
}

// affirmVersion is the first whose maps have Affirmed, and whose drains say that they change nothing.
const affirmVersion = 10

// Affirm returns once no change of the rules can be stored that was proposed before the node's last answer from the leader.
// Before version 10 it does nothing.
func Affirm(ctx context.Context, p *Peer) error {
	c := &command{verb: affirm, affirmed: p.Directory.Stamp().Time}
	return p.command(ctx, func(m *cluster.Map) (*command, error) {
		if m.Affirmed >= c.affirmed || p.Directory.Version() < affirmVersion {
			return nil, nil
		}
		return c, nil
	})
}
