package httpapi

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/net/socket"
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

// A conn is a client's connection, used by one goroutine at a time. All that is
// large is in an exchange, which it holds only while it serves a request.
type conn struct {
	server   *Server
	socket   net.Conn
	stream   net.Conn    // the socket, or TLS over it
	corked   *corked     // under TLS
	paced    socket.Conn // the stream, if it needs no goroutine between requests
	loopback bool        // the listener is
	surplus  bool        // over the limit on connections
	state    atomic.Int32
	window   uint32 // see ticker
	hungUp   func() bool
	// serving has the request that is being read, and pipeline the arrival of those behind it.
	serving  *exchange
	pipeline *gateway.Arrival

	checkedHost string  // the last to pass checkHost
	tunnel      *tunnel // if the client has sent a CONNECT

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
	} else {
		c.paced, _ = quick.(socket.Conn)
	}
	c.hungUp = socket.HangUpProbe(accepted)
	return c
}

// start sees to a new connection, and does not wait.
func (c *conn) start() {
	if c.paced != nil {
		c.park(true)
		return
	}
	go func() {
		if secure, ok := c.stream.(*tls.Conn); (!ok || c.handshake(secure)) && c.rest() && c.receive() == nil {
			c.serve()
		} else {
			c.end()
		}
	}()
}

// serve answers the request that has begun, and goes on until the connection is parked or has ended.
func (c *conn) serve() {
	for {
		x := c.server.exchanges.Get().(*exchange)
		keep := x.serve(c)
		if c.server.exchanges.Put(x); c.paced != nil {
			c.park(keep)
			return
		}
		if !keep || !c.rest() || c.receive() != nil {
			c.end()
			return
		}
	}
}

// park leaves a paced connection to wait for its next request, if it may have one, and else ends it.
func (c *conn) park(keep bool) {
	switch {
	case keep && len(c.pending) > 0:
		c.server.workers.run(c)
	case keep && c.rest():
		c.paced.Park(c)
	default:
		c.end()
	}
}

// rest makes the connection idle, and reports whether it may have another request.
func (c *conn) rest() bool {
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
	return true
}

// receive takes the first bytes of a request: for most, that is all of them.
func (c *conn) receive() error {
	n, err := c.stream.Read(c.first[:])
	switch c.pending = c.first[:n]; {
	case n == 0:
		return cmp.Or(err, io.ErrNoProgress)
	case !c.state.CompareAndSwap(idle, busy):
		return net.ErrClosed
	}
	c.server.ticker.count(c)
	return nil
}

func (c *conn) end() {
	c.endPipeline()
	_ = c.stream.Close()
	c.server.forget(c)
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
	if !socket.Readable(c.socket) {
		c.serving.arrive()
	}
	c.setReadDeadline(time.Now().Add(min(stallTimeout, receiveTimeout-time.Since(c.began))))
	n, err := c.stream.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) && socket.Readable(c.socket) { // this node stalled, and not the client
		c.setReadDeadline(time.Now().Add(stallTimeout))
		return c.stream.Read(p)
	}
	return n, err
}

func (c *conn) setReadDeadline(t time.Time) {
	c.readDeadline = t
	_ = c.socket.SetReadDeadline(t) // it fails only if the next read will too
}

// send writes, and shortens, parts: with one system call, if the socket has room.
func (c *conn) send(parts [][]byte) error {
	if time.Until(c.writeDeadline) < sendTimeout/2 {
		c.writeDeadline = time.Now().Add(sendTimeout)
		_ = c.socket.SetWriteDeadline(c.writeDeadline)
	}
	if c.corked != nil {
		return c.corked.send(c.stream, parts)
	}
	return socket.WriteAll(c.stream, parts)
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
