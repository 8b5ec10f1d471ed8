package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// Errors of Remove.
const (
	errNotLeader rpc.Error = "this node does not lead"
	// ErrNoSuchNode means that the map has no node with that ID.
	ErrNoSuchNode rpc.Error = "the cluster has no such node"
	// ErrTooFew means that the nodes left would be fewer than the replicas.
	ErrTooFew rpc.Error = "too few nodes would be left for the replicas; join another first"
)

func (o *leaderState) onRemoval(r *nodeRequest) error {
	m, staying := cmp.Or(o.next, o.current), 0
	for _, n := range m.Nodes {
		if !n.Leaving && n.ID != r.node {
			staying++
		}
	}
	switch {
	case m.Node(r.node) == nil:
		return ErrNoSuchNode
	case staying < m.Settings.Replicas:
		return ErrTooFew
	}
	o.amend().Node(r.node).Leaving = true
	return nil
}

// Remove marks a node as leaving. The cluster then moves what it holds, and forgets it.
func (p *Peer) Remove(ctx context.Context, id cluster.NodeID) error {
	for {
		m, err := p.Directory.Serving(ctx)
		if err != nil {
			return err
		}
		if n := m.Node(id); n != nil && n.Leaving || slices.Contains(m.Removed, id) {
			return nil
		}
		if err := cmp.Or(askForChange(ctx, p, rpc.Remove, &nodeRequest{id}), ctx.Err()); err != nil {
			return err
		}
		time.Sleep(timing.ReportTicks * timing.RaftTick)
	}
}
