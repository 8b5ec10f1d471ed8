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
}

func (r *ruleChange) Fields(c *wire.Codec) {
	wire.Int(c, &r.version)
	r.choices.Fields(c)
}

func (o *leaderState) onRuleChange(r *ruleChange) error {
	next := o.amend()
	if next.Settings.Rules.Version != r.version {
		return nil
	}
	var err error
	next.Settings, err = next.Settings.With(r.choices)
	return err
}

// ProposeRules asks the leader to change the rules from a version. Only the map tells whether it did.
// It fails if the right in ctx has ended; see WithRight.
func (p *Peer) ProposeRules(ctx context.Context, version uint64, choices cluster.Choices) error {
	return askForChange(ctx, p, rpc.Rules, &ruleChange{version, choices})
}
