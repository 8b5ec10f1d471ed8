package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLRDHUP

// Acknowledge has TCP acknowledge at once what has come on c, and returns the time of a round trip.
func Acknowledge(c net.Conn) (roundTrip time.Duration) {
	_ = control(c, func(fd uintptr) { // on a closed connection there is nothing to wait for
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// SentBy reports whether all that has been written to c had left by some time. It is exact to a few milliseconds.
func SentBy(c net.Conn, t time.Time) (sent bool) {
	_ = control(c, func(fd uintptr) { // of a closed connection nothing is known
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		sent = err == nil && info.Notsent_bytes == 0 && time.Since(t) <= time.Duration(info.Last_data_sent)*time.Millisecond
	})
	return sent
}

// Ending tells more of a connection that its other side has ended: whether that left
// bytes unacknowledged, and whether it has sent a reset that no read has reported yet.
func Ending(c net.Conn) (unacknowledged, reset bool) {
	_ = control(c, func(fd uintptr) { // one that this side has closed shows neither
		bytes, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		errno, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR)
		unacknowledged, reset = bytes > 0, errno == int(unix.ECONNRESET) || errno == int(unix.EPIPE) // the second follows the end of its stream
	})
	return unacknowledged, reset
}

// BackingOff reports whether TCP's timer has had to retransmit on c, and nothing has
// been acknowledged since. It may be called from any goroutine.
func BackingOff(c net.Conn) (backingOff bool) {
	_ = control(c, func(fd uintptr) { // a closed connection retransmits nothing that matters
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		backingOff = err == nil && info.Retransmits > 0
	})
	return backingOff
}
