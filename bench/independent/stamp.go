package main

import (
	"encoding/binary"
	"io"
	"net"
	"syscall"
	"time"
)

// stamped reads a connection, and notes when the kernel received the last bytes that it read.
// A starved client reads an answer long after it came, which says nothing of the node.
type stamped struct {
	raw  syscall.RawConn
	came time.Time
}

func stamp(c net.Conn) *stamped {
	raw, _ := c.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1) })
	return &stamped{raw: raw}
}

func (s *stamped) Read(p []byte) (n int, err error) {
	var oob [64]byte
	var k int
	if e := s.raw.Read(func(fd uintptr) bool {
		for n, k, _, _, err = syscall.Recvmsg(int(fd), p, oob[:], 0); err == syscall.EINTR; {
			n, k, _, _, err = syscall.Recvmsg(int(fd), p, oob[:], 0)
		}
		return err != syscall.EAGAIN
	}); e != nil {
		return 0, e
	}
	if err != nil {
		return 0, err
	} else if n == 0 {
		return 0, io.EOF
	}
	s.came = time.Now()
	if m, _ := syscall.ParseSocketControlMessage(oob[:k]); len(m) == 1 && len(m[0].Data) == 16 {
		at := time.Unix(int64(binary.NativeEndian.Uint64(m[0].Data)), int64(binary.NativeEndian.Uint64(m[0].Data[8:])))
		s.came = s.came.Add(-s.came.Sub(at))
	}
	return n, nil
}

// came is when the answer had reached the client's kernel.
func (o *Op) came() int64 {
	if o.Came != 0 {
		return o.Came
	}
	return o.T1
}
