package httpapi_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/httpapi"
)

// A thinLink carries so many bytes at a time, with a pause before each piece.
type thinLink struct {
	net.Conn
	bytes int
	pause time.Duration
}

func (l *thinLink) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		time.Sleep(l.pause)
		var n int
		n, err = l.Conn.Write(p[sent:min(len(p), sent+l.bytes)])
		sent += n
	}
	return sent, err
}

func TestAChunkedUploadIsNotChargedForWhatItMightHaveSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := servePipes(t, httpapi.Config{Gateway: newStub(), Admission: smallNode})
		var clients sync.WaitGroup
		for i := range 20 {
			c := dial(head(fmt.Sprintf("PUT /s/%d/v1/shards/a", i), "Transfer-Encoding: chunked"))
			clients.Go(func() {
				fmt.Fprintf(c, "%x\r\n%s\r\n", 70_000, strings.Repeat("x", 70_000))
				time.Sleep(1500 * time.Millisecond)
				if _, err := fmt.Fprint(c, "0\r\n\r\n"); err != nil {
					t.Errorf("upload %d was cut off: %v", i, err)
					return
				}
				answerOn(t, c).ok()
			})
		}
		clients.Wait()
	})
}

func TestABurstOfChunkedUploadsFaresAsIfTheirLengthsWereKnown(t *testing.T) {
	const size = 1280 << 10
	content := strings.Repeat("x", size)
	for framing, body := range map[string]string{
		"Transfer-Encoding: chunked":         fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", size, content),
		fmt.Sprint("Content-Length: ", size): content,
	} {
		synctest.Test(t, func(t *testing.T) {
			dial := servePipes(t, httpapi.Config{Gateway: newStub(), Admission: admission.Config{MemoryBytes: 4 << 30}})
			var clients sync.WaitGroup
			for i := range 30 {
				c := dial(head(fmt.Sprintf("PUT /s/%d/v1/shards/a", i), framing))
				clients.Go(func() {
					fmt.Fprint(c, body[:size-1000])
					time.Sleep(10 * time.Millisecond) // so that all are on their way at once
					fmt.Fprint(c, body[size-1000:])
					answerOn(t, c).ok()
				})
			}
			clients.Wait()
		})
	}
}

func TestLargeChunkedUploadsTakeTurnsAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newStub()
		g.hold = make(chan struct{})
		dial := servePipes(t, httpapi.Config{Gateway: g, Admission: smallNode})
		const size = readgate.MaxShardBytes - 1
		body := fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", size, strings.Repeat("x", size))
		var clients sync.WaitGroup
		for i := range 20 {
			c := dial(head(fmt.Sprintf("PUT /s/%d/v1/shards/a", i), "Transfer-Encoding: chunked"))
			clients.Go(func() {
				// They grow in step, and for longer than a node works on a request.
				fmt.Fprint(&thinLink{c, 128 << 10, 800 * time.Millisecond}, body[:1000<<10])
				fmt.Fprint(c, body[1000<<10:])
				answerOn(t, c).ok()
			})
		}
		time.Sleep(8 * time.Second) // so those that must wait for memory do so for longer than a client may pause
		if n := len(g.commits); n == 0 || n > 8 {
			t.Errorf("%d whole bodies are in memory, which has room for 8", n)
		}
		close(g.hold)
		clients.Wait()
	})
}
