package socket

import (
	"net"

	"readgate/internal/net/socket/kernel"
)

// MaxUnsentBytes is about how much may be waiting to be sent before a write waits too.
// Otherwise the kernel takes megabytes at once, and the write succeeds long before
// the other side has shown any interest in them.
const MaxUnsentBytes = kernel.MaxUnsentBytes

// LimitUnsent holds c to MaxUnsentBytes, if it is a socket. A Conn has that limit from its listener.
func LimitUnsent(c net.Conn) {
	if _, paced := c.(Conn); paced {
		return
	}
	_ = control(c, func(fd uintptr) { kernel.LimitUnsent(int(fd)) }) // it fails only if the next write will too
}
