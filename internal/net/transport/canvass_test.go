package transport

import (
	"bufio"
	"io"
	"maps"
	"net"
	"testing"

	"readgate/internal/net/wire"
)

// sayHello plays a node of the version before, until the other end hangs up.
func sayHello(conn net.Conn, clusterID, address string) {
	defer conn.Close()
	_ = framing{checksums: true}.write(bufio.NewWriter(conn), wire.Marshal(&hello{helloMagic, WireVersion - 1, clusterID, address, Control}))
	_, _ = io.Copy(io.Discard, conn)
}

func TestACanvassFindsTheVersionsOfWhoeverAnswersOrDials(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	own := listener.Addr().String()
	a, running, foreign := NewTCP(listener, Config{ClusterID: "blue", Address: own}), startOnLoopback(t, "blue", nil), startOnLoopback(t, "red", nil)
	defer a.Close()
	found := map[string]int{}
	for len(found) == 0 { // a slow machine may miss a round
		found = a.Canvass(t.Context(), []string{own, running.config.Address, foreign.config.Address})
	}
	for _, clusterID := range []string{"blue", "red"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", own)
		if err != nil {
			t.Fatal(err)
		}
		sayHello(conn, clusterID, "earlier "+clusterID)
	}
	found = a.Canvass(t.Context(), nil)
	if want := map[string]int{running.config.Address: WireVersion, "earlier blue": WireVersion - 1}; !maps.Equal(found, want) {
		t.Fatalf("it found %v, want %v", found, want)
	}

	heard := &recorder{frames: make(chan arrival, 1)}
	a.Listen(heard)
	running.Send(own, Control, []byte("after it"))
	if got := <-heard.frames; string(got.frame) != "after it" {
		t.Errorf("it got %q", got.frame)
	}
}
