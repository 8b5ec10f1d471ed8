package socket

import (
	"cmp"
	"io"
	"net"
	"syscall"
	"unsafe"
)

// A conn allows one reader and one writer at a time.
type conn struct {
	*net.TCPConn
	raw syscall.RawConn

	// Each direction has its arguments and results here, and its callback bound
	// once, so that a call allocates nothing.
	read, write       func(fd uintptr) (done bool)
	into              []byte
	received          int
	unsent            [2][]byte
	readErr, writeErr error
}

// Quick returns c, with raw system calls if it is a TCP connection. The result
// is for one reader and one writer at a time.
func Quick(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	q := &conn{TCPConn: tcp, raw: raw}
	q.read, q.write = q.tryRead, q.tryWrite
	return q
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.into, c.received, c.readErr = p, 0, nil
	err := c.raw.Read(c.read)
	c.into = nil
	return c.received, cmp.Or(err, c.readErr)
}

func (c *conn) tryRead(fd uintptr) (done bool) {
	var errno syscall.Errno
	switch c.received, errno = receive(fd, c.into, 0); {
	case errno == syscall.EAGAIN:
		return false
	case errno != 0:
		c.readErr = errno
	case c.received == 0:
		c.readErr = io.EOF
	}
	return true
}

func (c *conn) Write(p []byte) (int, error) {
	left, err := c.send(p, nil)
	return len(p) - left, err
}

func (c *conn) send(head, body []byte) (left int, err error) {
	c.unsent, c.writeErr = [2][]byte{head, body}, nil
	err = c.raw.Write(c.write)
	left, c.unsent = len(c.unsent[0])+len(c.unsent[1]), [2][]byte{}
	return left, cmp.Or(err, c.writeErr)
}

func (c *conn) tryWrite(fd uintptr) (done bool) {
	errno := writeAll(fd, &c.unsent)
	if errno != 0 && errno != syscall.EAGAIN {
		c.writeErr = errno
	}
	return errno != syscall.EAGAIN
}

func receive(fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// writeAll writes until nothing is unsent, or a system call fails.
func writeAll(fd uintptr, unsent *[2][]byte) syscall.Errno {
	for len(unsent[0])+len(unsent[1]) > 0 {
		var vector [2]syscall.Iovec
		for i, part := range unsent {
			vector[i].Base = unsafe.SliceData(part)
			vector[i].SetLen(len(part))
		}
		message := syscall.Msghdr{Iov: &vector[0], Iovlen: 2}
		n, _, errno := syscall.RawSyscall(syscall.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), syscall.MSG_NOSIGNAL)
		if errno != 0 {
			return errno
		}
		first := min(int(n), len(unsent[0]))
		unsent[0], unsent[1] = unsent[0][first:], unsent[1][int(n)-first:]
	}
	return 0
}
