package httpapi

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"readgate/internal/socket"
)

// Limits on a client's pace.
const (
	idleTimeout    = 30 * time.Minute // between requests
	stallTimeout   = 4 * time.Second  // between two bytes of a request
	receiveTimeout = time.Minute      // for a whole request
	sendTimeout    = time.Minute      // for a whole answer
	lingerTimeout  = 4 * time.Second  // for the rest of a refused body

	maxSurplusConnections = 1000
)

// The states of a conn. Shutdown may close only an idle one.
const (
	idle int32 = iota
	busy
	closed
)

// A conn is a client's connection, used by one goroutine. All that is large is
// in an exchange, which it holds only while it serves a request.
type conn struct {
	server   *Server
	socket   net.Conn
	stream   net.Conn // the socket, or TLS over it
	corked   *corked  // under TLS
	loopback bool     // the listener is
	surplus  bool     // over the limit on connections
	state    atomic.Int32
	hungUp   func() bool

	checkedHost string // the last to pass checkHost

	// Moving a deadline moves a timer, so those that are set stay for as long
	// as they are at least half as far off as wanted.
	readDeadline, writeDeadline time.Time

	began   time.Time // when the request's first bytes came
	first   [1024]byte
	pending []byte // what is left of them
}

func newConn(s *Server, accepted net.Conn, loopback bool) *conn {
	// A client that abandons a large answer must break the write, or its read
	// would count as delivered. Usual answers are smaller, and never wait.
	socket.LimitUnsent(accepted)
	quick := socket.Quick(accepted)
	c := &conn{server: s, socket: accepted, stream: quick, loopback: loopback}
	if s.cfg.TLS != nil {
		c.corked = &corked{Conn: quick}
		c.stream = tls.Server(c.corked, s.cfg.TLS)
	}
	c.hungUp = socket.HangUpProbe(accepted)
	return c
}

func (c *conn) serve() {
	defer c.stream.Close()
	if secure, ok := c.stream.(*tls.Conn); ok && !c.handshake(secure) {
		return
	}
	for c.await() {
		x := c.server.exchanges.Get().(*exchange)
		keep := x.serve(c)
		c.server.exchanges.Put(x)
		if !keep {
			return
		}
	}
}

// await waits for the first bytes of a request: for most, that is all of them.
func (c *conn) await() bool {
	// Shutdown sets closing and then looks for idle conns. This does the
	// reverse, so one of the two sees the other.
	if c.state.Store(idle); c.server.closing.Load() {
		return false
	}
	if c.surplus {
		c.setReadDeadline(time.Now().Add(stallTimeout))
	} else if time.Until(c.readDeadline) < idleTimeout/2 {
		c.setReadDeadline(time.Now().Add(idleTimeout))
	}
	n, _ := c.stream.Read(c.first[:])
	c.pending = c.first[:n]
	return n > 0 && c.state.CompareAndSwap(idle, busy)
}

// closeIfIdle spares a connection whose request has arrived, and is yet to be read.
func (c *conn) closeIfIdle() {
	if !socket.Readable(c.socket) && c.state.CompareAndSwap(idle, closed) {
		_ = c.socket.Close()
	}
}

// Read reads more of the request that has begun.
func (c *conn) Read(p []byte) (int, error) {
	if len(c.pending) > 0 {
		n := copy(p, c.pending)
		c.pending = c.pending[n:]
		return n, nil
	}
	c.setReadDeadline(time.Now().Add(min(stallTimeout, receiveTimeout-time.Since(c.began))))
	return c.stream.Read(p)
}

func (c *conn) setReadDeadline(t time.Time) {
	c.readDeadline = t
	_ = c.socket.SetReadDeadline(t) // it fails only if the next read will too
}

// send writes head and body with one system call, if the socket has room.
func (c *conn) send(head, body []byte) error {
	if time.Until(c.writeDeadline) < sendTimeout/2 {
		c.writeDeadline = time.Now().Add(sendTimeout)
		_ = c.socket.SetWriteDeadline(c.writeDeadline)
	}
	if c.corked != nil {
		return c.corked.send(c.stream, &net.Buffers{head, body})
	}
	return socket.WriteBoth(c.stream, head, body)
}

// linger lets a refused client finish sending. Closing with its bytes unread
// would reset the connection, and most clients would never see the answer.
func (c *conn) linger() {
	if half, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	c.setReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
}
