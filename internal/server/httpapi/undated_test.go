package httpapi_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// heldSockets leaves input in the kernel until resume is closed, as a paused process does: in the listener's queue, or in a connection.
type heldSockets struct {
	net.Listener
	inQueue bool
	resume  chan struct{}
	held    atomic.Bool
}

type heldSocket struct {
	net.Conn
	socket.Dated
	resume chan struct{}
}

func (l *heldSockets) Accept() (net.Conn, error) {
	if l.inQueue {
		<-l.resume
	}
	c, err := l.Listener.Accept()
	if err != nil || l.held.Swap(true) {
		return c, err
	}
	return heldSocket{c, c.(socket.Dated), l.resume}, nil
}

func (c heldSocket) Read(p []byte) (int, error) {
	<-c.resume
	return c.Conn.Read(p)
}

// These are the sockets that a node has on macOS. The commit lies in one while the shard is fetched.
func TestACommitThatLayInAnUndatedSocketArrivesWithItsFirstByte(t *testing.T) {
	for name, inQueue := range map[string]bool{"before it is accepted": true, "after that": false} {
		t.Run(name, func(t *testing.T) {
			g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
			elsewhere := serve(t, httpapi.Config{Gateway: g})
			elsewhere.do("PUT", annsShards+"budget", "900").ok()

			tcp, err := net.Listen("tcp", "127.0.0.1:0")
			equal(t, "Listen", err, nil)
			polled, err := socket.Polled(tcp, socket.Pacing{})
			equal(t, "Polled", err, nil)
			ln := &heldSockets{Listener: polled, inQueue: inQueue, resume: make(chan struct{})}
			server := httpapi.New(httpapi.Config{Gateway: g, Tokens: edge.TokensOptional, Check: unwellFor()})
			go func() { _ = server.Serve(ln) }()
			t.Cleanup(func() { _ = server.Shutdown(context.Background()) })

			commit, err := net.Dial("tcp", tcp.Addr().String())
			equal(t, "Dial", err, nil)
			defer commit.Close()
			_, err = io.WriteString(commit, head("PUT /s/bob/v1/shards/budget", "Content-Length: 1")+"0")
			equal(t, "Write", err, nil)
			time.Sleep(timing.MaxBlindSpell)
			elsewhere.do("GET", "/s/bob/v1/shards/budget", "").ok()
			time.Sleep(timing.MaxBlindSpell)
			close(ln.resume)
			equal(t, "the status of a write that was sent before the fetch", answerOn(t, commit).status, 409)
		})
	}
}
