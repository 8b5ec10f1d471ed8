package transport

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"readgate/internal/net/socket"
)

// A bufferedConn lies beneath TLS, which makes a write for each record and cannot resume
// one that was cut short. It gathers the records into one write to the socket, and keeps
// whatever a full socket has no room for, so that a sender need not wait.
type bufferedConn struct {
	net.Conn
	heard  func() // is called when bytes arrive
	dozing bool

	mu       sync.Mutex // TLS may send an alert while it reads
	holding  bool
	mayBlock bool
	buf      []byte
	sent     int // of buf
	writes   int64
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for c.dozing && errors.Is(err, os.ErrDeadlineExceeded) {
		c.nap()
		n, err = c.Conn.Read(p)
	}
	if n > 0 {
		c.heard()
	}
	return n, err
}

// doze has the reader sleep through small input, and look for it once in QuietFor. Only the reader may call it.
func (c *bufferedConn) doze() {
	c.dozing = true
	socket.WakeOnlyFor(c.Conn, bufferBytes/2)
	c.nap()
}

// nap ends at the same time for all connections, so that they share a wake-up.
func (c *bufferedConn) nap() {
	_ = c.SetReadDeadline(time.Now().Truncate(QuietFor).Add(QuietFor)) // if it is closed, the read says so
}

// hold keeps writes in the buffer until drain. If they may block, it keeps only about bufferBytes.
func (c *bufferedConn) hold(mayBlock bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding, c.mayBlock = true, mayBlock
}

func (c *bufferedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holding && (!c.mayBlock || len(c.buf)+len(p) < bufferBytes) {
		c.buf = append(c.buf, p...)
		return len(p), nil
	}
	return len(p), c.flush(p)
}

// offer writes what the socket has room for, and reports whether that was all.
func (c *bufferedConn) offer() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := socket.Offer(c.Conn, c.buf[c.sent:]); n > 0 {
		c.sent += n
		c.writes++
	}
	return c.sent == len(c.buf)
}

// drain writes the rest of the buffer, and returns the number of writes since the last call.
func (c *bufferedConn) drain() (writes int64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err = c.flush(nil)
	writes, c.writes, c.holding = c.writes, 0, false
	return writes, err
}

// flush writes the rest of the buffer, and then more.
func (c *bufferedConn) flush(more []byte) error {
	rest := c.buf[c.sent:]
	c.buf, c.sent = c.buf[:0], 0
	if len(rest)+len(more) == 0 {
		return nil
	}
	c.writes++
	parts := slices.DeleteFunc([][]byte{rest, more}, func(part []byte) bool { return len(part) == 0 })
	return socket.WriteAll(c.Conn, parts)
}
