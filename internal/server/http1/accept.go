package http1

import (
	"cmp"
	"crypto/tls"
	"net"
	"time"

	"readgate/internal/net/socket"
)

// This file has what comes before a connection's first request.

func newConn(s *Server, accepted net.Conn, loopback bool) *Conn {
	// A client that abandons a large answer must break the write, or the answer
	// would count as delivered. Usual answers are smaller, and never wait.
	socket.LimitUnsent(accepted)
	c := &Conn{server: s, socket: accepted, stream: accepted, loopback: loopback}
	if paced, ok := accepted.(socket.Conn); ok {
		c.paced = paced
		paced.OnWait(c.beginWait)
	}
	if s.cfg.TLS != nil {
		c.records = &records{Conn: accepted}
		c.stream = tls.Server(c.records, s.cfg.TLS)
	}
	c.owner = s.cfg.Own(c)
	return c
}

// start sees to a new connection, and does not wait.
func (c *Conn) start() {
	balanced := c.isFromBalancer()
	if c.records == nil && !balanced {
		c.park()
		return
	}
	c.server.cfg.Run(func() {
		if !c.open(balanced) {
			c.end()
			return
		}
		c.lookForRequest()
		c.countPackets()
		c.park()
	})
}

// open reads what the client sends ahead of HTTP, and reports whether requests can follow.
// It dates any request that came with that. It may wait.
func (c *Conn) open(balanced bool) bool {
	_ = c.socket.SetDeadline(time.Now().Add(2 * stallTimeout))
	defer func() { _ = c.socket.SetDeadline(time.Time{}) }()
	if balanced && !c.readProxyHeader() {
		return false
	}
	if c.records == nil {
		return true
	}
	defer c.dateRequest()
	return c.handshake()
}

// RemoteAddr returns the client's address. That is no *net.TCPAddr if a balancer has not named its client.
func (c *Conn) RemoteAddr() net.Addr { return cmp.Or(c.client, c.socket.RemoteAddr()) }

// LocalAddr returns the listener's address.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// OnLoopback reports whether the listener is on loopback, and no balancer has named a client that is not.
func (c *Conn) OnLoopback() bool { return c.loopback }

// Surplus reports whether the connection is over the limit on connections. It ends with its first answer.
func (c *Conn) Surplus() bool { return c.surplus }
