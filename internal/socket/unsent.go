package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsent makes a write to c wait while more than about limitBytes are still
// to be sent. Otherwise the kernel takes megabytes at once, and the write succeeds
// long before the other side has shown any interest in them.
func LimitUnsent(c net.Conn, limitBytes int) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		// These fail only if the next write will too.
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
		})
	}
}
