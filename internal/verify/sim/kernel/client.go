package kernel

import (
	"io"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// A Conn is a client's end of a connection, for one goroutine at a time.
type Conn struct {
	// Deadline ends any wait for input.
	Deadline time.Time

	socket  socket
	changed chan struct{}
}

// Dial opens a connection whose packets take a delay each way, and whose client has room for so many
// unread bytes. It does not wait for the handshake. It returns nil if the port is closed.
func (l *Listener) Dial(from netip.Addr, delay time.Duration, bufferBytes int) *Conn {
	mu.Lock()
	defer mu.Unlock()
	if l.socket.closed {
		return nil
	}
	c := &Conn{changed: make(chan struct{}, 1)}
	c.socket = socket{
		delay: delay, bufferBytes: bufferBytes, windowEnd: serverBufferBytes, wake: func() { signal(c.changed) },
		peer: &socket{peer: &c.socket, listener: l, from: from, delay: delay, bufferBytes: serverBufferBytes, windowEnd: bufferBytes},
	}
	c.socket.transmit(packet{opens: true})
	return c
}

// Send writes p. It neither waits nor fails: the next read tells of a reset.
func (c *Conn) Send(p []byte) {
	c.do(func(s *socket) {
		s.stream = append(s.stream, p...)
		s.push()
	})
}

func (c *Conn) do(f func(*socket)) {
	mu.Lock()
	defer mu.Unlock()
	f(&c.socket)
}

// Readable reports whether a read would return at once.
func (c *Conn) Readable() (readable bool) {
	c.do(func(s *socket) { readable = s.events()&Input != 0 })
	return readable
}

// AwaitInput waits until a read would return at once, and reports false if the deadline comes first.
func (c *Conn) AwaitInput() bool {
	for !c.Readable() {
		select {
		case <-c.changed:
		case <-time.After(time.Until(c.Deadline)):
			return false
		}
	}
	return true
}

// Read implements io.Reader.
func (c *Conn) Read(p []byte) (n int, err error) {
	if !c.AwaitInput() {
		return 0, os.ErrDeadlineExceeded
	}
	var errno syscall.Errno
	switch c.do(func(s *socket) { n, errno = s.read(p) }); {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Close closes the connection. If any input is unread, or any comes later, that resets it.
func (c *Conn) Close() { c.do((*socket).close) }

// CloseWrite ends the client's stream.
func (c *Conn) CloseWrite() { c.do((*socket).closeWrite) }

// Reset closes the connection as a client does that has set SO_LINGER to 0.
func (c *Conn) Reset() { c.do((*socket).abort) }

// LoseInput has the network lose all that the server sends for some time. TCP sends it again afterwards.
func (c *Conn) LoseInput(d time.Duration) {
	c.do(func(s *socket) { s.peer.nextArrival = time.Now().Add(max(d, time.Until(s.peer.nextArrival))) })
}
