package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// MaxUnsentBytes is about how much may be waiting to be sent before a write waits too.
// Otherwise the kernel takes megabytes at once, and the write succeeds long before
// the other side has shown any interest in them.
const MaxUnsentBytes = 64 << 10

// LimitUnsent holds c to MaxUnsentBytes. A paced connection is held to it already.
func LimitUnsent(c net.Conn) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// These fail only if the next write will too.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentBytes)
		})
	}
}
