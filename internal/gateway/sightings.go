package gateway

import (
	"time"

	"readgate/internal/core/cluster"
)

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
