package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/socket"
	"readgate/internal/server/schedule"
)

// Limits on a client's pace.
const (
	idleTimeout    = 30 * time.Minute      // between requests
	stallTimeout   = 4 * time.Second       // between two bytes of a request
	receiveTimeout = time.Minute           // for a whole request, unless it is an operator's
	sendTimeout    = time.Minute           // for a whole answer
	lingerTimeout  = 4 * time.Second       // for the rest of a refused body
	hangUpDelay    = 50 * time.Millisecond // for a client to read a refusal and close

	// Half of this outlasts any pause of the node that a command waits out.
	operatorSendTimeout = 2*timing.MaxSilence + time.Minute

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
	records  *records    // under TLS
	paced    socket.Conn // the socket, if it needs no goroutine between requests
	loopback bool        // the listener is
	surplus  bool        // over the limit on connections
	state    atomic.Int32
	window   schedule.Window
	hungUp   func() bool // for any goroutine
	left     func() bool // hasLeft, bound once

	exchange  *exchange // nil between requests
	parked    time.Time // when it last had nothing to do
	arrived   time.Time // the earliest that the latest request may have
	requested bool      // it has had a request since
	followed  bool      // another had begun to arrive before its answer was complete
	pending   []byte    // has been taken from the stream, and not yet used
	searched  bool      // no input has come since fileFollowers
	unseen    *unseen   // see unseen.go
	answer    lastAnswer
	ending    bool      // it takes no more requests, and is only being watched
	ended     bool      // the stream has nothing after pending
	ahead     [64]byte  // room for lookAhead
	began     time.Time // when the request's first bytes were taken
	unhurried bool      // the request is an operator's
	stall     admission.Stall
	waited    bool // the socket may have made a read or a write wait; whoever asks clears it first

	// Moving a deadline moves a timer, so those that are set stay for as long
	// as they are at least half as far off as wanted.
	readDeadline, writeDeadline time.Time

	checkedHost string  // the last to pass checkHost
	tunnel      *tunnel // if the client has sent a CONNECT
}

func newConn(s *Server, accepted net.Conn, loopback bool) *conn {
	// A client that abandons a large answer must break the write, or its read
	// would count as delivered. Usual answers are smaller, and never wait.
	socket.LimitUnsent(accepted)
	c := &conn{server: s, socket: accepted, stream: accepted, loopback: loopback, hungUp: socket.HangUpProbe(accepted)}
	c.left = c.hasLeft
	if paced, ok := accepted.(socket.Conn); ok {
		c.paced = paced
		paced.OnWait(c.beforeWaiting)
	}
	if s.cfg.TLS != nil {
		c.records = &records{Conn: accepted}
		c.stream = tls.Server(c.records, s.cfg.TLS)
	}
	return c
}

// start sees to a new connection, and does not wait.
func (c *conn) start() {
	secure, ok := c.stream.(*tls.Conn)
	if !ok {
		c.park()
		return
	}
	go func() {
		if !c.handshake(secure) {
			c.end()
			return
		}
		c.records.began = time.Time{}
		c.dateRequest() // of any that began with the handshake's end
		c.lookForRequest()
		c.park()
	}()
}

// park leaves the connection to wait for its next request.
func (c *conn) park() {
	if len(c.pending) > 0 {
		c.server.serveReady([]any{c})
		return
	}
	c.hide(nil)
	if c.requested || c.parked.IsZero() {
		c.parked, c.requested = time.Now(), false
	}
	switch {
	case !c.rest():
		c.end()
	case c.paced != nil:
		c.paced.Park(c)
	default:
		go c.awaitRequest()
	}
}

// awaitRequest stands in for the poller, on a connection that has none.
func (c *conn) awaitRequest() {
	first := make([]byte, lookAheadBytes)
	n, _ := c.stream.Read(first)
	if n == 0 {
		c.end()
		return
	}
	c.pending, c.searched = first[:n], false
	c.server.serveReady([]any{c})
}

// rest makes the connection idle, and reports whether it may have another request.
func (c *conn) rest() bool {
	// Shutdown sets closing and then looks for idle conns. This does the
	// reverse, so one of the two sees the other.
	c.state.Store(idle)
	if c.server.closing.Load() {
		return false
	}
	if c.surplus {
		c.setReadDeadline(time.Now().Add(stallTimeout))
	} else if time.Until(c.readDeadline) < idleTimeout/2 {
		c.setReadDeadline(time.Now().Add(idleTimeout))
	}
	return true
}

// receive takes the first bytes of a request: for most, that is all of them. If there
// are none it parks or ends the connection, and reports false.
func (c *conn) receive(in *bufio.Reader) bool {
	if c.ending {
		c.awaitEnd()
		return false
	}
	if c.records != nil {
		c.records.began = time.Time{}
	}
	in.Reset(c)
	first, err := in.Peek(1)
	for blank := 0; err == nil && (first[0] == '\r' || first[0] == '\n'); first, err = in.Peek(1) {
		if blank++; blank > MaxHeaderBytes { // TLS may hold more of them, so the connection cannot be parked
			err = io.ErrNoProgress
			break
		}
		_, _ = in.Discard(1) // some clients send a blank line after a body
		if in.Buffered() == 0 && len(c.pending) == 0 && c.records == nil {
			err = socket.ErrWouldWait // a stream of them must not hold up the batch
			break
		}
	}
	nothingYet := errors.Is(err, socket.ErrWouldWait)
	switch {
	case nothingYet && !c.records.midRecord():
		c.park()
	case err != nil && !nothingYet, c.state.Swap(busy) == closed:
		c.endAfterWatch(err)
	default:
		c.server.ticker.CountConn(&c.window)
		if !c.followed {
			c.endWatch(nil)
		}
		c.dateRequest()
		c.requested = true
		return true
	}
	return false
}

// lookAheadBytes is enough to tell a request from blank lines.
const lookAheadBytes = 1024

// lookAhead takes into pending what has come on the connection, up to lookAheadBytes. It does not wait.
func (c *conn) lookAhead() {
	for len(c.pending) < lookAheadBytes && (c.paced == nil || c.paced.HasInput() || c.records != nil) { // TLS may hold records of its own
		n, err := c.readNow(c.ahead[:]) // the next read will meet any error again
		c.pending, c.ended = append(c.pending, c.ahead[:n]...), errors.Is(err, io.EOF)
		c.searched = c.searched && n == 0
		if err != nil {
			return
		}
	}
}

// hasLeft reports whether the client is seen to have hung up. Some end TLS, and keep the socket
// open for a farewell. So it reads, and is for whoever serves the request or is being waited for by that.
func (c *conn) hasLeft() bool {
	if c.hungUp() {
		return true
	}
	if c.records != nil {
		c.lookAhead()
	}
	return c.ended
}

// readNow is a read of the stream that fails with socket.ErrWouldWait instead of waiting.
func (c *conn) readNow(p []byte) (int, error) {
	if c.paced != nil {
		c.paced.SetNonBlocking(true)
		defer c.paced.SetNonBlocking(false)
		return c.stream.Read(p)
	}
	deadline := time.Now()
	if socket.Readable(c.socket) {
		deadline = deadline.Add(stallTimeout)
	}
	c.setReadDeadline(deadline)
	n, err := c.stream.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = socket.ErrWouldWait
	}
	return n, err
}

// beforeWaiting is called when the socket has no bytes to read, or no room to write.
func (c *conn) beforeWaiting() {
	c.waited = true
	x := c.exchange
	if x == nil {
		return
	}
	x.GoAlone()
	c.server.admission.BeginStall(&c.stall, &x.pass, c.socket)
	if x.event.Status == 0 { // it is the request that is slow, and not the answer
		x.arrive()
	}
}

func (c *conn) end() {
	c.hide(nil)
	finish := func() {
		_ = c.stream.Close()
		c.server.forget(c)
	}
	if c.records == nil {
		finish()
	} else {
		go finish() // TLS's farewell may have to wait
	}
}

// closeIfIdle spares a connection whose request has arrived, and is yet to be read.
func (c *conn) closeIfIdle() {
	if !socket.Readable(c.socket) && c.state.CompareAndSwap(idle, closed) {
		_ = c.socket.Close()
	}
}

// Read reads more of the request that has begun. Between requests it does not wait.
func (c *conn) Read(p []byte) (int, error) {
	if len(c.pending) > 0 {
		n := copy(p, c.pending)
		c.pending = c.pending[n:]
		return n, nil
	}
	c.searched = false
	if c.exchange == nil {
		return c.readNow(p)
	}
	defer c.stall.End()
	if c.paced == nil && !socket.Readable(c.socket) {
		c.beforeWaiting()
	}
	c.expectBytes()
	if c.records != nil {
		c.records.reader = c
		defer func() { c.records.reader = nil }()
	}
	n, err := c.stream.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) && socket.Readable(c.socket) { // this node stalled, and not the client
		c.setReadDeadline(time.Now().Add(stallTimeout))
		return c.stream.Read(p)
	}
	return n, err
}

// expectBytes gives the client its time for the next bytes of the request.
func (c *conn) expectBytes() {
	patience := stallTimeout
	if !c.unhurried {
		patience = min(patience, receiveTimeout-time.Since(c.began))
	}
	c.setReadDeadline(time.Now().Add(patience))
}

func (c *conn) setReadDeadline(t time.Time) {
	c.readDeadline = t
	_ = c.socket.SetReadDeadline(t) // it fails only if the next read will too
}

// send writes, and shortens, parts: with one system call, if the socket has room.
func (c *conn) send(parts [][]byte) error {
	defer c.stall.End()
	limit := sendTimeout
	if c.unhurried {
		limit = operatorSendTimeout
	}
	if left := time.Until(c.writeDeadline); left < limit/2 || left > limit {
		c.writeDeadline = time.Now().Add(limit)
		_ = c.socket.SetWriteDeadline(c.writeDeadline)
	}
	if c.paced == nil && c.exchange != nil {
		c.exchange.GoAlone() // such a socket gives no notice of a wait
	}
	if c.records != nil {
		return c.records.send(c.stream, parts)
	}
	return socket.WriteAll(c.stream, parts)
}

// provokeReset spares the node the rest of an upload whose client has read its refusal and gone.
// That client's kernel would still send megabytes, and only then the end of the stream. But it
// resets the connection if anything comes after the close. A client that is still there ignores a blank line.
func (c *conn) provokeReset() {
	time.Sleep(hangUpDelay)
	_ = c.send([][]byte{[]byte("\r\n")})
}

func (c *conn) closeWrite() {
	if half, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // if it fails, so will every write
	}
}

// linger lets a refused client finish sending. Closing with its bytes unread
// would reset the connection, and most clients would never see the answer.
func (c *conn) linger() {
	defer c.stall.End()
	c.closeWrite()
	c.setReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
}
