package kernel

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestConnectionsInheritTheirListenersOptions(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listening, err := Adopt(ln)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(listening)
	client, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = unix.SetNonblock(listening, false)
	fd, _, err := Accept(listening)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	for name, o := range map[string]struct{ level, option, want int }{
		"SO_KEEPALIVE":      {unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		"SO_TIMESTAMPNS":    {unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		"TCP_KEEPIDLE":      {unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, probeIdleSeconds},
		"TCP_NODELAY":       {unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
		"TCP_NOTSENT_LOWAT": {unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentBytes},
	} {
		if got, err := unix.GetsockoptInt(fd, o.level, o.option); got != o.want {
			t.Errorf("%s is %d, want %d: %v", name, got, o.want, err)
		}
	}
}
