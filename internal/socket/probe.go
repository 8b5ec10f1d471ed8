package socket

import (
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Probe asks the kernel whether the other side has closed its end. Reading would
// not tell: TLS's farewell, or another request, may lie before the end.
type Probe struct {
	raw  syscall.RawConn // nil if the connection is not a socket
	poll func(fd uintptr)
	gone atomic.Bool
}

// Watch aims the probe at c, which must not be wrapped.
func (p *Probe) Watch(c net.Conn) {
	if socket, ok := c.(syscall.Conn); ok {
		p.raw, _ = socket.SyscallConn()
	}
	p.poll = func(fd uintptr) {
		if pending(fd, pollHangUp) {
			p.gone.Store(true)
		}
	}
}

// HungUp does not block, and may be called from any goroutine.
func (p *Probe) HungUp() bool {
	return p.raw != nil && (p.raw.Control(p.poll) != nil || p.gone.Load())
}

// Readable reports whether a read would return at once. It may be called from any goroutine.
func (p *Probe) Readable() (readable bool) {
	if p.raw != nil {
		_ = p.raw.Control(func(fd uintptr) { readable = pending(fd, unix.POLLIN) }) // a closed socket has nothing
	}
	return readable
}

func pending(fd uintptr, events int16) bool {
	fds := [1]unix.PollFd{{Fd: int32(fd), Events: events}}
	for {
		if n, err := unix.Poll(fds[:], 0); err != unix.EINTR { //nolint:errorlint // a bare errno
			return n > 0
		}
	}
}
