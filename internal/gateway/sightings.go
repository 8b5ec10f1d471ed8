package gateway

import (
	"context"
	"time"

	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
)

// Sightings holds a roll call, and returns the latest word of each arrival.Sighting that has one of some tags and is not over.
func (g *Gateway) Sightings(ctx context.Context, tags ...arrival.Tag) ([]arrival.Doubt, error) {
	doubts, err := g.roll.Ask(ctx, tags)
	return arrival.Latest(doubts), refusal(err)
}

// retellAfterRestarts has a node that has restarted told of the uploads that it broke off. It stops with the sequencer's client.
func (g *Gateway) retellAfterRestarts() {
	incarnations := map[cluster.NodeID]uint64{}
	for {
		changed, restarted := g.Directory.Changed(), false
		if m := g.Directory.Map(); m != nil {
			for i := range m.Nodes {
				n := &m.Nodes[i]
				restarted = restarted || incarnations[n.ID] != n.Incarnation
				incarnations[n.ID] = n.Incarnation
			}
		}
		if restarted {
			g.arrivals.RetellUploads(time.Now())
		}
		select {
		case <-changed:
		case <-g.Sequencer.Running().Done():
			return
		}
	}
}
