package http1

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket"
)

// See journal/bugs/own-commit-rejects-after-pause.md.
func TestRequestInAStallIsDatedExactlyAfterAnUploadInSeveralPackets(t *testing.T) {
	ready, stalled, resumed := make(chan *owner, 8), make(chan struct{}), make(chan struct{})
	var stalls atomic.Bool
	server := New(Config{
		Own: func(conn *Conn) Owner { return &owner{Conn: conn} },
		Pacing: socket.Pacing{Pause: func() time.Duration { return 0 }, Ready: func(owners []any, _ time.Time) {
			if stalls.Swap(false) { // no socket is polled meanwhile
				close(stalled)
				<-resumed
				return
			}
			ready <- owners[0].(*owner)
		}},
		MaxConnections: 2, Logger: slog.New(slog.DiscardHandler),
	})
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(ln) }()
	defer func() { go server.Shutdown(context.Background()) }() //nolint:errcheck // nothing serves its connections any more
	send := func(pieces ...string) net.Conn {
		c, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		for _, piece := range pieces {
			_, _ = io.WriteString(c, piece)
		}
		return c
	}
	serve := func() (arrived time.Time) {
		o, p := <-ready, NewParser()
		for !o.Receive(new(Inbox)) {
			o = <-ready
		}
		var r Request
		var a Answer
		_ = r.ReadHead(o.Conn, p)
		_, _ = io.Copy(io.Discard, &r)
		r.ReleaseParser()
		a.To(&r)
		a.Start(http.StatusNoContent, "", []byte("today"))
		r.LookBehind()
		a.Send([][]byte{a.EndHead()})
		defer o.Next(a.Finish())
		return o.Arrived()
	}

	agent := send("PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n", "a", "b")
	serve()
	stalls.Store(true)
	send("x")
	<-stalled
	time.Sleep(3 * timing.MaxBlindSpell)
	sent := time.Now()
	_, _ = io.WriteString(agent, "DELETE / HTTP/1.1\r\nHost: h\r\n\r\n")
	written := time.Now()
	time.Sleep(3 * timing.MaxBlindSpell)
	close(resumed)
	if arrived := serve(); sent.Sub(arrived) > 2*timing.MaxBlindSpell || arrived.Sub(written) > 2*timing.MaxBlindSpell {
		t.Errorf("it is dated %v after it was sent", arrived.Sub(sent))
	}
}
