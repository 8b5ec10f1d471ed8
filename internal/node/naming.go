package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
)

// Naming returns how the cluster names sessions. It reports false until the node has heard that since its start.
func (n *Node) Naming() (cluster.Naming, bool) {
	if !n.rulesAgree.Load() {
		return cluster.Naming{}, false
	}
	return n.directory.Map().Settings.Rules.Naming, true
}

// errRenames is for a node whose flags differ from those that the cluster took its naming from.
func errRenames(ours, theirs cluster.Choices) error {
	return fmt.Errorf("it names sessions by %s, but the cluster has %s from another node's flags, and an agent whose session gets another name leaves its reads behind: "+
		"start it with the cluster's values, and its agents afresh; readgate cluster set then changes them for all, and no node needs these flags afterwards",
		strings.Join(ours.Flags(), " "), strings.Join(theirs.Flags(), " "))
}

// awaitNaming returns the cluster's settings once they have a naming. It offers the node's until then.
func (n *Node) awaitNaming(ctx context.Context, flags cluster.Choices) (cluster.Settings, error) {
	for {
		settings, err := n.gateway.Settings(ctx)
		if err == nil {
			if settings.Rules.Naming.Origin != cluster.NamingUnknown {
				return settings, nil
			}
			err = n.peer.ProposeNaming(ctx, settings.Rules.Version, flags)
		}
		if !wait.For(ctx, proposeEvery) {
			return settings, cmp.Or(err, ctx.Err())
		}
	}
}
