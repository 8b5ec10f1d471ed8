package http1

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"readgate/internal/net/socket"
)

// A trickle is a socket that gives a few bytes to each read, and says that they came a second after the last.
type trickle struct {
	socket.Conn
	pipe    net.Conn
	arrived time.Time
}

func (t *trickle) Read(p []byte) (int, error) {
	t.arrived = t.arrived.Add(time.Second)
	return t.pipe.Read(p[:min(len(p), 10)])
}

func (t *trickle) Write(p []byte) (int, error) { return t.pipe.Write(p) }
func (t *trickle) Arrived() time.Time          { return t.arrived }
func (*trickle) SetNonBlocking(bool)           {}

func TestRequestIsDatedByTheFirstOfTheReadsThatItsRecordTakes(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	keys.TLS.SessionTicketsDisabled = true // a pipe has no room for them
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_, _ = tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Write([]byte("PUT /v1/shards/plan"))
	}()
	paced := &trickle{pipe: near, arrived: time.Now()}
	c := &Conn{server: new(Server), paced: paced, records: &records{Conn: paced}}
	secure := tls.Server(c.records, keys.TLS)
	if c.stream = secure; secure.Handshake() != nil {
		t.Fatal("the handshake failed")
	}
	first := paced.arrived.Add(time.Second)
	if !c.Receive(new(Inbox)) || !c.arrived.Equal(first) {
		t.Errorf("it is dated %v after its first bytes", c.arrived.Sub(first))
	}
}
