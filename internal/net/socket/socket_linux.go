package socket

import (
	"cmp"
	"io"
	"net"
	"syscall"

	"readgate/internal/net/socket/kernel"
)

// A conn allows one reader and one writer at a time.
type conn struct {
	*net.TCPConn
	raw syscall.RawConn

	// Each direction has its arguments and results here, and its callback bound
	// once, so that a call allocates nothing.
	read, write       func(fd uintptr) (done bool)
	into              []byte
	received          int
	unsent            [][]byte
	one               [1][]byte
	readErr, writeErr error
	offering          bool // the write is not to wait for room
}

// Quick returns c, with raw system calls if it is a TCP connection. The result
// is for one reader and one writer at a time.
func Quick(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	q := &conn{TCPConn: tcp, raw: raw}
	q.read, q.write = q.tryRead, q.tryWrite
	return q
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.into, c.received, c.readErr = p, 0, nil
	err := c.raw.Read(c.read)
	c.into = nil
	return c.received, cmp.Or(err, c.readErr)
}

func (c *conn) tryRead(fd uintptr) (done bool) {
	var errno syscall.Errno
	switch c.received, errno = kernel.Receive(int(fd), c.into); {
	case errno == syscall.EAGAIN:
		return false
	case errno != 0:
		c.readErr = errno
	case c.received == 0:
		c.readErr = io.EOF
	}
	return true
}

func (c *conn) wakeOnlyFor(bytes int) {
	_ = c.raw.Control(func(fd uintptr) { // a failure costs only wake-ups
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
	})
}

func (c *conn) Write(p []byte) (int, error) {
	c.one[0] = p
	err := c.send(c.one[:])
	n := len(p) - len(c.one[0])
	c.one[0] = nil
	return n, err
}

func (c *conn) offer(p []byte) int {
	c.offering = true
	n, _ := c.Write(p) // the write of the rest meets the error again
	c.offering = false
	return n
}

func (c *conn) send(parts [][]byte) error {
	c.unsent, c.writeErr = parts, nil
	err := c.raw.Write(c.write)
	c.unsent = nil
	return cmp.Or(err, c.writeErr)
}

func (c *conn) tryWrite(fd uintptr) (done bool) {
	errno := kernel.Send(int(fd), c.unsent)
	if errno != 0 && errno != syscall.EAGAIN {
		c.writeErr = errno
	}
	return errno != syscall.EAGAIN || c.offering
}
