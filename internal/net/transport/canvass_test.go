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

func TestACanvassTellsWhetherTheLastReleaseIsFinalized(t *testing.T) {
	for _, speaks := range []int{OldestHello, WireVersion} {
		peer, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		address := peer.Addr().String()
		go func() {
			for conn, err := peer.Accept(); err == nil; conn, err = peer.Accept() {
				c := connection{framing: framing{checksums: true}, raw: conn, r: bufio.NewReader(conn), w: bufio.NewWriter(conn)}
				if c.tradeHellos(hello{helloMagic, OldestHello, "blue", address, Control}, speaks) == nil && c.readGreeting(new(introduction)) == nil {
					_ = c.write(c.w, wire.Marshal(&introduction{process: 1}))
				}
				c.close()
			}
		}()
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		a := NewTCP(listener, Config{ClusterID: "blue", Address: listener.Addr().String()})
		defer a.Close()
		most := 0
		for rounds := 0; rounds < 5 || most == 0; rounds++ { // a slow machine may miss one
			most = max(most, a.Canvass(t.Context(), []string{address})[address])
		}
		if most != speaks {
			t.Errorf("a node of the last release that speaks %d was taken to speak %d", speaks, most)
		}
	}
}
