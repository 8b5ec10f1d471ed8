package consensus

import (
	"context"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A ruleChange asks the leader to store choices, if the rules are still at a version.
// So one that is delayed or repeated cannot undo a later one.
type ruleChange struct {
	version uint64
	choices cluster.Choices
}

func (r *ruleChange) Fields(c *wire.Codec) {
	wire.Int(c, &r.version)
	r.choices.Fields(c)
}

func (p *Peer) onRuleChange(r *ruleChange) error {
	o := p.leaderState()
	if o == nil {
		return errNotLeader
	}
	next := o.amend()
	if next.Settings.Rules.Version != r.version {
		return nil
	}
	var err error
	next.Settings, err = next.Settings.With(r.choices)
	return err
}

// ProposeRules asks the leader to change the rules from a version. Only the map tells whether it did.
func (p *Peer) ProposeRules(ctx context.Context, version uint64, choices cluster.Choices) {
	leader, _ := p.Directory.Leader()
	_ = p.RPC.Call(ctx, time.Second, leader.Address, rpc.Rules, &ruleChange{version, choices}, &rpc.None{})
}
