package node

import (
	"readgate/internal/consensus/relay"
	"readgate/internal/core/cluster"
)

// useRelays lets the node submit through relays, and be one.
func (n *Node) useRelays() {
	n.sequencer.UseRelays(n.peer.Silent)
	relay.Serve(n.self, n.endpoint, n.directory, n.stopping)
}

// relayIn returns the node through which this one submits, or nil if it submits straight to the leader.
func (n *Node) relayIn(m *cluster.Map) *cluster.NodeID {
	address := n.sequencer.RelayAddress()
	for _, peer := range m.Nodes {
		if address != "" && peer.Address == address {
			return &peer.ID
		}
	}
	return nil
}
