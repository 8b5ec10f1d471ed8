package socket_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"readgate/internal/net/socket"
)

func pair(t *testing.T) (a, b net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if a, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		b, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return socket.Quick(a), socket.Quick(b)
}

func TestMoreThanTheSocketHoldsArrivesWholeAndThenEnds(t *testing.T) {
	for _, split := range []int{0, 1, 9 << 20, 20 << 20} {
		a, b := pair(t)
		want := make([]byte, 20<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(want)
		sent := make(chan error, 1)
		go func() {
			sent <- errors.Join(socket.WriteAll(a, [][]byte{want[:split], want[split:]}), a.Close())
		}()
		got, err := io.ReadAll(struct{ io.Reader }{b})
		if err = errors.Join(err, <-sent); err != nil || !bytes.Equal(got, want) {
			t.Errorf("split at %d: got %d bytes, %v", split, len(got), err)
		}
	}
}

func TestDeadlinesAndBrokenConnectionsAreErrors(t *testing.T) {
	a, b := pair(t)
	_ = a.SetReadDeadline(time.Now())
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read: %v", err)
	}
	_ = b.Close()
	if n, err := a.Write(make([]byte, 64<<20)); err == nil || n == 64<<20 {
		t.Errorf("wrote %d bytes to a closed peer: %v", n, err)
	}
}

func TestAProbeSeesBytesThatAreYetToBeRead(t *testing.T) {
	client, server := pair(t)
	if socket.Readable(client) {
		t.Error("nothing has been sent")
	}
	_, _ = server.Write([]byte("ab"))
	if _, err := client.Read(make([]byte, 1)); err != nil || !socket.Readable(client) || socket.HungUp(client) {
		t.Errorf("one byte is left, and the connection is open: %v", err)
	}
}
