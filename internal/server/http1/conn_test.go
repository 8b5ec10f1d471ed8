package http1

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"readgate/internal/net/socket"
)

// A node that has been paused finds both that a deadline has passed and that the bytes have come.
func TestBytesThatHaveComeAreNotTooSlow(t *testing.T) {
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
	defer client.Close()
	defer accepted.Close()
	c := newConn(New(Config{Own: func(c *Conn) Owner { return &owner{Conn: c} }}), accepted, true)
	c.serving = true
	c.began = time.Now().Add(-2 * receiveTimeout)

	if _, err := (*input)(c).Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("with nothing sent: %v", err)
	}
	for _, _ = client.Write([]byte("body")); !socket.Readable(accepted); {
		time.Sleep(time.Millisecond)
	}
	if n, err := (*input)(c).Read(make([]byte, 8)); n != len("body") || err != nil {
		t.Errorf("read %d bytes: %v", n, err)
	}
}

// An owner passes on the fates that it learns.
type owner struct {
	*Conn
	fates chan Fate
}

func (*owner) GoAlone()          {}
func (*owner) BeginWait()        {}
func (*owner) EndWait()          {}
func (*owner) Idle()             {}
func (o *owner) Unacknowledged() {}

func (o *owner) Acknowledged() time.Duration { return 0 }

func (o *owner) Learn(fate Fate) { o.fates <- fate }
