package http1

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestAClientThatHasGoneIsNotGreeted(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	client, dialErr := net.Dial("tcp", ln.Addr().String())
	accepted, err := ln.Accept()
	if err = errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	g := greeting{turns: newGreetings()}
	if err := g.resume(accepted); err != nil {
		t.Errorf("a client that waits got %v", err)
	}
	g.pause()
	client.Close()
	_, _ = io.Copy(io.Discard, accepted)
	if g.resume(accepted) == nil {
		t.Error("one that has gone is greeted")
	}
	if g.end(); g.hasTurn {
		t.Error("it has kept its turn")
	}
}
