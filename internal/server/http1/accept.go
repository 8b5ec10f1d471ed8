package http1

import (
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
	c := &Conn{server: s, socket: accepted, stream: accepted, loopback: loopback, hungUp: socket.HangUpProbe(accepted)}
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
	if c.records == nil {
		c.park()
		return
	}
	go func() {
		if !c.open() {
			c.end()
			return
		}
		c.dateRequest() // of any that came with the opening's last bytes
		c.lookForRequest()
		c.park()
	}()
}

// open reads what the client sends ahead of HTTP, and reports whether requests can follow. It may wait.
func (c *Conn) open() bool {
	_ = c.socket.SetDeadline(time.Now().Add(2 * stallTimeout))
	defer func() { _ = c.socket.SetDeadline(time.Time{}) }()
	return c.handshake()
}

// RemoteAddr returns the client's address.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// LocalAddr returns the listener's address.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// OnLoopback reports whether the listener is on loopback.
func (c *Conn) OnLoopback() bool { return c.loopback }

// Surplus reports whether the connection is over the limit on connections. It ends with its first answer.
func (c *Conn) Surplus() bool { return c.surplus }
