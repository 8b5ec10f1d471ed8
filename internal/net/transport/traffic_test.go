package transport

import (
	"bufio"
	"io"
	"net"
	"testing"
)

func TestAWriteIsChargedToItsFirstFrame(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() { _, _ = io.Copy(io.Discard, theirs) }()
	socket := &bufferedConn{Conn: ours}
	c := &connection{raw: ours, socket: socket, w: bufio.NewWriter(socket), traffic: new(Traffic)}

	c.send([][]byte{{5, 0}, {6}, {5}})
	c.beat()
	for purpose, want := range map[int][3]int64{5: {2, 2*headerBytes + 3, 1}, 6: {1, headerBytes + 1, 0}, 0: {1, headerBytes, 1}} {
		counts := &c.traffic[purpose]
		if got := [3]int64{counts.Frames.Load(), counts.Bytes.Load(), counts.Writes.Load()}; got != want {
			t.Errorf("purpose %d has frames, bytes and writes of %v, want %v", purpose, got, want)
		}
	}
}
