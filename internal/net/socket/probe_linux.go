package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLRDHUP

// BackingOff reports whether TCP's timer has had to retransmit on c, and nothing has
// been acknowledged since. It may be called from any goroutine.
func BackingOff(c net.Conn) (backingOff bool) {
	_ = control(c, func(fd uintptr) { // a closed connection retransmits nothing that matters
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		backingOff = err == nil && info.Retransmits > 0
	})
	return backingOff
}
