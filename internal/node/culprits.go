package node

import (
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

// A request that meets a bug ends its node, whose state may be broken. Its client, or a proxy, then sends it to the next node.
// So a node's last word is the session of that request, and the others refuse that session for a while.

const (
	// blameLasts is longer than libraries go on repeating a request.
	blameLasts = 10 * time.Minute
	// lastWordTimeout bounds the wait for that word to leave.
	lastWordTimeout = 100 * time.Millisecond
)

// Culprits are the sessions whose requests have lately stopped other nodes.
type Culprits struct {
	node  *Node
	count atomic.Int32 // of blamed, so that there is mostly no need to look
	// blamed has how often each is blamed just now. A node adds one as it dies, so they are few.
	mu     sync.Mutex
	blamed map[readgate.ID]int
}

type blame struct{ session readgate.ID }

func (b *blame) Fields(c *wire.Codec) { c.Array(b.session[:]) }

// CulpritsOf returns a node's, for its server.
func CulpritsOf(n *Node) *Culprits { return &n.culprits }

func (c *Culprits) serve(n *Node) {
	c.node, c.blamed = n, map[readgate.ID]int{}
	rpc.OnNotice(n.endpoint, rpc.Blame, func(from string, b *blame) {
		n.cfg.Logger.Error("a request has stopped another node, and its session is refused for a while", "node", from, "for", blameLasts)
		c.add(b.session, 1)
		time.AfterFunc(blameLasts, func() { c.add(b.session, -1) })
	})
}

func (c *Culprits) add(session readgate.ID, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blamed[session] += n; c.blamed[session] == 0 {
		delete(c.blamed, session)
	}
	c.count.Add(int32(n))
}

// Has reports whether a session is one of them.
func (c *Culprits) Has(session string) bool {
	if c.count.Load() == 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blamed[readgate.SessionID(session)] > 0
}

// Blame tells the other nodes of a session whose request has panicked, and cuts this one off. The caller must then end the process.
func (c *Culprits) Blame(session string) {
	n, peers := c.node, c.node.places.Addresses()
	if n.directory.Version() < 10 || len(peers) == 0 {
		return
	}
	for _, to := range peers {
		n.endpoint.Deposit(transport.Query, to, rpc.Blame, &blame{readgate.SessionID(session)})
	}
	n.endpoint.Mute()
	n.endpoint.Flush(transport.Query, lastWordTimeout, peers)
}
