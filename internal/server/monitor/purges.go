package monitor

import (
	"context"
	"fmt"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
)

// A node finds out about a purge by itself within some seconds, but no status may be clean meanwhile. So the purge is announced
// to the nodes that are up before it is answered. For those that miss this, a status looks for it first, and a survey passes it on.

// purgeLookTimeout is short, since a status is needed most when the cluster does not answer.
const purgeLookTimeout = 250 * time.Millisecond

// LookForPurge is node.LookForPurge, for as long as a status can wait.
func LookForPurge(ctx context.Context, n *node.Node) readgate.Position {
	ctx, cancel := context.WithTimeout(ctx, purgeLookTimeout)
	defer cancel()
	return node.LookForPurge(ctx, n)
}

// TellOfPurge returns once every node that answers has heard of a purge.
func TellOfPurge(ctx context.Context, n *node.Node, at readgate.Position) {
	node.HearOfPurge(n, at)
	askEach(ctx, n, n.Status().Nodes, question{Route: true, Purge: LookForPurge(ctx, n)}) // that is the shortest report
}

// unverifiedWipe returns what is to be said of a node that does not answer.
func unverifiedWipe(id cluster.NodeID, purge readgate.Position) node.Reasons {
	if purge == 0 {
		return nil
	}
	return node.Reasons{{Code: node.Wiping, Text: fmt.Sprintf(
		"Node %d does not answer. Unless it has finished wiping since the purge at position %d, it may still have purged content on its disk.", id, purge)}}
}
