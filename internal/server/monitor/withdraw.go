package monitor

import (
	"context"
	"slices"

	"readgate/internal/node"
)

// A pod has one signal both for its Service and for rollouts and evictions. One pod that is not ready holds
// those up, and the Service can spare one. So however many nodes are unwell, just one of them withdraws.

// Check returns a node's Check, in which the reasons that make it unready have the effect node.Withdrawn if it is that one.
func Check(n *node.Node) func(node.Effect) node.Reasons {
	return func(effect node.Effect) node.Reasons {
		if reasons := n.Check(effect); effect != node.Withdrawn || len(reasons) > 0 {
			return reasons
		}
		if own := n.Reasons().With(node.Unready); len(own) > 0 && withdraws(n) {
			return own
		}
		return nil
	}
}

func withdraws(n *node.Node) bool {
	status := n.Status()
	// A node that has been replaced may have no pod any more.
	nodes := slices.DeleteFunc(status.Nodes, func(s node.Summary) bool { return !s.Up && !s.Sequencer && s.Partitions == 0 })
	chosen := chooseWithdrawn(askEach(context.Background(), n, nodes, question{}))
	return chosen >= 0 && nodes[chosen].ID == status.Node
}

// chooseWithdrawn returns the index of the node that withdraws. It is -1 if a pod is out already, or if no other is sure to be in the Service.
func chooseWithdrawn(reports []*report) int {
	isOut := func(r *report) bool { return r == nil || len(r.Reasons.With(node.Unserving)) > 0 }
	isIn := func(r *report) bool { return r.Reasons.With(node.Unready).LeftToOperator() } // any other may still be starting
	if len(reports) < 2 || slices.ContainsFunc(reports, isOut) || !slices.ContainsFunc(reports, isIn) {
		return -1
	}
	if behind := slices.IndexFunc(reports, func(r *report) bool { return !isIn(r) }); behind >= 0 {
		return behind
	}
	return slices.IndexFunc(reports, func(r *report) bool { return len(r.Reasons.With(node.Unready)) > 0 })
}
