package socket

import (
	"net"
	"time"

	"readgate/internal/net/socket/kernel"
)

// Acknowledge has TCP acknowledge at once what has come on c, and returns the time of a round trip.
func Acknowledge(c net.Conn) (roundTrip time.Duration) {
	_ = control(c, func(fd uintptr) { // on a closed connection there is nothing to wait for
		kernel.Acknowledge(int(fd))
		if info, ok := kernel.InfoOf(int(fd)); ok {
			roundTrip = info.RoundTrip
		}
	})
	return roundTrip
}

// SentBy reports whether all that has been written to c had left by some time. It is exact to a few milliseconds.
func SentBy(c net.Conn, t time.Time) (sent bool) {
	_ = control(c, func(fd uintptr) { // of a closed connection nothing is known
		info, ok := kernel.InfoOf(int(fd))
		sent = ok && info.UnsentBytes == 0 && time.Since(t) <= info.SinceSent
	})
	return sent
}

// Ending tells more of a connection that its other side has ended: whether that left
// bytes unacknowledged, and whether it has sent a reset. Only a Conn remembers one that has been reported before.
// It may be called from any goroutine.
func Ending(c net.Conn) (unacknowledged, reset bool) {
	_ = control(c, func(fd uintptr) { // one that this side has closed shows neither
		unacknowledged, reset = kernel.Unacknowledged(int(fd)), kernel.TakeReset(int(fd))
		if paced, ok := c.(*pacedConn); ok {
			reset = reset || paced.reset.Load()
			paced.reset.Store(reset)
		}
	})
	return unacknowledged, reset
}

// FlightOf tells how far what has been written to c has come. It may be called from any goroutine.
func FlightOf(c net.Conn) (flight Flight) {
	_ = control(c, func(fd uintptr) { // a closed connection has nothing in flight that matters
		if kernel.Unacknowledged(int(fd)) {
			info, _ := kernel.InfoOf(int(fd))
			flight = Flight{
				Unacknowledged: true, Sent: info.UnsentBytes == 0, BackingOff: info.BackingOff,
				AcknowledgedBytes: info.AcknowledgedBytes, RoundTrip: info.RoundTrip,
			}
		}
	})
	return flight
}

// AcknowledgedBytes counts those that c's other side has acknowledged, also once it has sent a reset.
func AcknowledgedBytes(c net.Conn) (bytes uint64) {
	_ = control(c, func(fd uintptr) { // a closed connection has no counts
		info, _ := kernel.InfoOf(int(fd))
		bytes = info.AcknowledgedBytes
	})
	return bytes
}

// PacketsOut counts the packets with data that c has sent, those of them that repeated another, and those that its peer has had twice.
func PacketsOut(c net.Conn) (sent, resent, doubled uint32) {
	_ = control(c, func(fd uintptr) { // a closed connection has no counts
		info, _ := kernel.InfoOf(int(fd))
		sent, resent, doubled = info.PacketsOut, info.PacketsResent, info.PacketsDoubled
	})
	return sent, resent, doubled
}
