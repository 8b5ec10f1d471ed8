package http1

import (
	"errors"
	"io"
	"net"
	"runtime"
	"time"

	"readgate/internal/net/socket"
)

// The answer to a client's hello takes a key exchange and a signature, which cost as much as dozens of requests. Agents that move
// to a node in their thousands would leave no time for its requests, or for Raft. So those answers get only a share of the cores.
const (
	coresPerGreeting = 4
	// maxGreetingWait ends a wait after which most clients would have given up.
	maxGreetingWait = 3 * time.Second
)

var errNoGreeting = errors.New("too many handshakes are waiting")

func newGreetings() chan struct{} {
	return make(chan struct{}, max(1, runtime.NumCPU()/coresPerGreeting))
}

// A greeting is a handshake up to the server's first write. It has a turn only while it computes, and never while it waits for its client.
type greeting struct {
	turns   chan struct{} // has an element for each that is taken. It is nil after the greeting
	hasTurn bool
}

// resume waits for a turn. A client that has given up meanwhile gets none, or a long line would be served only to those that have gone.
func (g *greeting) resume(client net.Conn) error {
	if g.turns == nil {
		return nil
	}
	select {
	case g.turns <- struct{}{}:
		if g.hasTurn = true; socket.HungUp(client) {
			return io.EOF
		}
		return nil
	case <-time.After(maxGreetingWait):
		return errNoGreeting
	}
}

func (g *greeting) pause() {
	if g.hasTurn {
		<-g.turns
		g.hasTurn = false
	}
}

func (g *greeting) end() {
	if g.turns != nil {
		g.pause()
		g.turns = nil
	}
}
