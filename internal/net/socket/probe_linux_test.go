package socket_test

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"readgate/internal/net/socket"
)

func TestBackingOffLastsWhilePacketsAreDropped(t *testing.T) {
	a, b := pair(t)
	raw, err := b.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	for _, keptBytes := range []uint32{0, 1 << 20} {
		filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: keptBytes}}
		_ = raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
		})
		if err == nil {
			_, err = a.Write([]byte("plan"))
		}
		if err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); socket.FlightOf(a).BackingOff != (keptBytes == 0); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("BackingOff is %v while the peer keeps %d bytes of a packet", socket.FlightOf(a).BackingOff, keptBytes)
			}
		}
	}
}
