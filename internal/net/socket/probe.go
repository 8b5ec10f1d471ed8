package socket

import (
	"math"
	"net"
	"syscall"
	"time"

	"readgate/internal/net/socket/kernel"
)

// HungUp asks the kernel whether the other side has closed its end of c, which must not be wrapped.
// Reading would not tell: TLS's farewell, or another request, may lie before the end. It does not
// block, and may be called from any goroutine.
func HungUp(c net.Conn) bool {
	if paced, ok := c.(interface{ hasHungUp() bool }); ok {
		return paced.hasHungUp()
	}
	return pending(c, kernel.HungUp)
}

// AfterHangUp has the poller call f, perhaps more than once, when the other side closes its end of c.
// f must not block, and may be running when stop returns. It is never called unless c is a Conn.
func AfterHangUp(c net.Conn, f func()) (stop func()) {
	if paced, ok := c.(interface{ afterHangUp(func()) func() }); ok {
		return paced.afterHangUp(f)
	}
	return func() {}
}

// Ended reports whether either side has closed c. It may be called from any goroutine.
func Ended(c net.Conn) bool { return pending(c, kernel.HungUp) }

// Readable reports whether a read of c would return at once. It may be called from any goroutine.
func Readable(c net.Conn) bool { return pending(c, kernel.Readable) }

// MayStall reports whether a write of some size could have to wait for the other side:
// it is large, or is known to follow bytes that are still unsent. It is for c's writer.
func MayStall(c net.Conn, bytes int) bool {
	paced, ok := c.(interface{ stalled(bytes int) bool })
	return bytes > MaxUnsentBytes || ok && paced.stalled(bytes)
}

// WrittenBytes returns at least as many as have been written to c. It is for c's writer.
func WrittenBytes(c net.Conn) uint64 {
	if paced, ok := c.(interface{ writtenBytes() uint64 }); ok {
		return paced.writtenBytes()
	}
	return math.MaxUint64
}

// A Flight describes the bytes that have been written to a connection. It is zero once all have been acknowledged.
type Flight struct {
	Unacknowledged bool
	// Sent is set if all have left this host at least once.
	Sent bool
	// BackingOff is set if TCP's timer has had to retransmit, and nothing has been acknowledged since.
	BackingOff bool
	// AcknowledgedBytes counts from the start of the connection.
	AcknowledgedBytes uint64
	RoundTrip         time.Duration
}

type controller interface {
	Control(func(fd uintptr)) error
}

// control calls f with c's descriptor, if it has one. It fails if c is closed.
func control(c net.Conn, f func(fd uintptr)) error {
	switch c := c.(type) {
	case controller:
		return c.Control(f)
	case syscall.Conn:
		raw, err := c.SyscallConn()
		if err != nil {
			return err
		}
		return raw.Control(f)
	}
	return nil
}

// pending reports whether c is a socket that passes a test, or has been closed.
func pending(c net.Conn, test func(fd int) bool) (has bool) {
	return control(c, func(fd uintptr) { has = test(int(fd)) }) != nil || has
}
