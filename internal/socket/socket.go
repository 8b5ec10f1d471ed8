// Package socket reads and writes TCP connections without alarming Go's scheduler.
//
// Go treats a system call that lasts 20 µs as blocked, and wakes another thread to
// take over its core. Sending 15 KB takes about that long, though a non-blocking
// socket never blocks, so a busy node would wake threads all day for nothing.
package socket

import (
	"io"
	"net"
)

type sender interface {
	send(head, body []byte) (left int, err error)
}

// WriteBoth writes head and then body, with one system call if the socket has room.
// It returns the number of bytes that are left.
func WriteBoth(w io.Writer, head, body []byte) (left int, err error) {
	if quick, ok := w.(sender); ok {
		return quick.send(head, body)
	}
	n, err := (&net.Buffers{head, body}).WriteTo(w)
	return len(head) + len(body) - int(n), err
}
