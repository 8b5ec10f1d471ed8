package swarm

import (
	"crypto/tls"
	"net"
	"time"
)

// An idlePool is one agent's connections, one to each node at most. It resets any that lies idle for too long, as some HTTP clients do.
type idlePool map[*node]idleConnection

type idleConnection struct {
	*connection
	eviction *time.Timer
}

func (p idlePool) put(c *connection, keep time.Duration) {
	p[c.node] = idleConnection{c, time.AfterFunc(keep, c.reset)}
}

// take returns the connection to a node, or nil.
func (p idlePool) take(n *node) *connection {
	idle, found := p[n]
	if delete(p, n); found && idle.eviction.Stop() {
		return idle.connection
	}
	return nil
}

func (p idlePool) close() {
	for n := range p {
		if c := p.take(n); c != nil {
			c.Close()
		}
	}
}

// reset ends the connection with a TCP reset. A node sees the same if it is closed with an answer unread.
func (c *connection) reset() {
	conn := c.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // it fails only if the connection is over
	conn.Close()
}
