package kernel

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// Where the host has IPv6, a listener on every address is told of its peers in that form.
func TestAcceptNamesThePeer(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		ln, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		listening, err := Adopt(ln)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = Close(listening) })
		target := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ln.Addr().(*net.TCPAddr).AddrPort().Port())
		client, err := net.Dial("tcp", target.String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		for !Readable(listening) {
			time.Sleep(time.Millisecond)
		}
		fd, peer, err := Accept(listening)
		if err != nil || peer.String() != client.LocalAddr().String() || Close(fd) != nil {
			t.Errorf("on %s, %v was accepted as %v: %v", address, client.LocalAddr(), peer, err)
		}
	}
}
