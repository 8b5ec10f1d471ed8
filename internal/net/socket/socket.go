// Package socket reads and writes TCP connections without alarming Go's scheduler.
//
// Go treats a system call that lasts 20 µs as blocked, and wakes another thread to
// take over its core. Sending 15 KB takes about that long, though a non-blocking
// socket never blocks, so a busy node would wake threads all day for nothing.
// Quick spares a connection that. Paced also spares it a wake-up for each request,
// and a goroutine between requests.
package socket

import (
	"io"
	"net"
)

type sender interface {
	send(parts [][]byte) error
}

// Offer writes as much of p as a connection from Quick has room for, and returns how much
// that was. It never waits. Any other connection takes nothing, and so does a broken one.
func Offer(w io.Writer, p []byte) int {
	if quick, ok := w.(interface{ offer(p []byte) int }); ok {
		return quick.offer(p)
	}
	return 0
}

// WriteAll writes parts in order, with one system call if the socket has room. It
// shortens them by what it has written.
func WriteAll(w io.Writer, parts [][]byte) error {
	if quick, ok := w.(sender); ok {
		return quick.send(parts)
	}
	buffers := net.Buffers(parts)
	_, err := buffers.WriteTo(w)
	return err
}

// WakeOnlyFor keeps less than some bytes of input from waking the reader of a connection from Quick. A read still takes
// whatever has come, and the connection's end still wakes it. For any other connection it does nothing.
func WakeOnlyFor(c net.Conn, bytes int) {
	if quick, ok := c.(interface{ wakeOnlyFor(bytes int) }); ok {
		quick.wakeOnlyFor(bytes)
	}
}
