package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// MaxUnsentBytes is about how much may be waiting to be sent before a write waits too.
// Otherwise the kernel takes megabytes at once, and the write succeeds long before
// the other side has shown any interest in them.
const MaxUnsentBytes = 64 << 10

// LimitUnsent holds c to MaxUnsentBytes, if it is a socket.
func LimitUnsent(c net.Conn) {
	// These fail only if the next write will too.
	_ = control(c, func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentBytes)
	})
}
