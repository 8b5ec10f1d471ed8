package kernel

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestConnectionsInheritTheirListenersKeepAlive(t *testing.T) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	ln, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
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
	on, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
	if idle, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); on != 1 || idle != probeIdleSeconds {
		t.Errorf("keep-alive is %d, after %d s", on, idle)
	}
}
