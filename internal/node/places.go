package node

import (
	"sync/atomic"

	"readgate/internal/consensus"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/rpc"
)

// places carries admission's news. That belongs to the server, which starts after the node has begun to receive.
type places struct {
	node *Node
	hear atomic.Pointer[func(from string, news *admission.News)]
}

// PeersOf returns the other nodes, for the admission of a node's server.
func PeersOf(n *Node) admission.Peers { return &n.places }

// LagOf returns the Lagging of a node's admission.
func LagOf(n *Node) func() bool { return func() bool { return consensus.Strained(n.peer) } }

func (p *places) serve(n *Node) {
	p.node = n
	rpc.OnNotice(n.endpoint, rpc.Places, func(from string, news *admission.News) {
		if hear := p.hear.Load(); hear != nil {
			(*hear)(from, news)
		}
	})
}

func (p *places) Listen(hear func(from string, news *admission.News)) { p.hear.Store(&hear) }

func (p *places) Send(to string, news *admission.News) { p.node.endpoint.Notify(to, rpc.Places, news) }

func (p *places) Addresses() (addresses []string) {
	m := p.node.directory.Map()
	if m == nil {
		return nil
	}
	for _, peer := range m.Nodes {
		if peer.ID != p.node.self.ID {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}
