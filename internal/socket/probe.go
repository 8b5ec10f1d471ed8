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
		fds := [1]unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
		for {
			n, err := unix.Poll(fds[:], 0)
			if n > 0 {
				p.gone.Store(true)
			}
			if err != unix.EINTR { //nolint:errorlint // a bare errno
				return
			}
		}
	}
}

// HungUp does not block, and may be called from any goroutine.
func (p *Probe) HungUp() bool {
	return p.raw != nil && (p.raw.Control(p.poll) != nil || p.gone.Load())
}
