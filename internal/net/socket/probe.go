package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HangUpProbe returns a function that asks the kernel whether the other side has
// closed its end of c, which must not be wrapped. Reading would not tell: TLS's
// farewell, or another request, may lie before the end. The function does not
// block, and may be called from any goroutine.
func HangUpProbe(c net.Conn) (hungUp func() bool) {
	if paced, ok := c.(interface{ hasHungUp() bool }); ok {
		return paced.hasHungUp
	}
	return func() bool { return pending(c, pollHangUp) }
}

// Readable reports whether a read of c would return at once. It may be called from any goroutine.
func Readable(c net.Conn) bool { return pending(c, unix.POLLIN) }

// MayStall reports whether a write of some size could have to wait for the other side:
// it is large, or is known to follow bytes that are still unsent. It is for c's writer.
func MayStall(c net.Conn, bytes int) bool {
	paced, ok := c.(interface{ stalled(bytes int) bool })
	return bytes > MaxUnsentBytes || ok && paced.stalled(bytes)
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

// pending reports whether c is a socket that has one of some events, or has been closed.
func pending(c net.Conn, events int16) (has bool) {
	return control(c, func(fd uintptr) { has = polls(fd, events) }) != nil || has
}

func polls(fd uintptr, events int16) (has bool) {
	fds := [1]unix.PollFd{{Fd: int32(fd), Events: events}}
	for n, err := 0, error(unix.EINTR); err == unix.EINTR; has = n > 0 { //nolint:errorlint // a bare errno
		n, err = unix.Poll(fds[:], 0)
	}
	return has
}
