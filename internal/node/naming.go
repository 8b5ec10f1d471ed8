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

// agreeOnNaming fails if the node's flags would name sessions otherwise than the cluster does.
// Otherwise it returns once the node's map has the cluster's rules, and not just those on its disk.
func (n *Node) agreeOnNaming(ctx context.Context, flags cluster.Choices) error {
	settings, err := n.awaitNaming(ctx, flags)
	if err != nil {
		return err
	}
	switch ours, theirs := settings.CompareNaming(flags); {
	case len(ours) == 0:
		return nil
	case settings.Rules.Naming.Origin == cluster.NamingOfChoice:
		return errDisagrees(ours, theirs)
	default:
		return fmt.Errorf("it names sessions by %s, but the cluster has %s from another node's flags, and an agent whose session gets another name leaves its reads behind: "+
			"stop this node's agents, and start it with the cluster's values; once they are stored with readgate cluster set, no node needs these flags",
			strings.Join(ours.Flags(), " "), strings.Join(theirs.Flags(), " "))
	}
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
