package httpapi_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// A losingConn loses the end of each write, once loses is set.
type losingConn struct {
	net.Conn
	loses bool
}

func (c *losingConn) Write(p []byte) (int, error) {
	if c.loses {
		_, err := c.Conn.Write(p[:len(p)/2])
		return len(p), err
	}
	return c.Conn.Write(p)
}

func TestRetryGainsNothingFromACopyThatBrokeOffInItsFirstRecordOfTLS(t *testing.T) {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	cfg, s := httpapi.Config{Gateway: g, Timeout: time.Minute}, serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
	var client *tls.Config
	cfg.TLS, client = testTLS()
	secure := serve(t, cfg)
	s.do("PUT", bobsBudget, "900").ok()
	s.do("GET", "/s/ann/v1/shards/budget", "").ok()
	s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()

	socket := secure.dial("")
	client.ServerName = "127.0.0.1"
	lossy := &losingConn{Conn: socket}
	first := tls.Client(lossy, client)
	equal(t, "the error of the handshake", first.Handshake(), nil)
	lossy.loses = true
	fmt.Fprint(first, stalePut)
	equal(t, "the error of hanging up", socket.CloseWrite(), nil)
	_, _ = io.Copy(io.Discard, socket) // until the node has ended the connection, in whatever way

	s.do("GET", bobsBudget, "").ok()
	equal(t, "the status", s.do("PUT", bobsBudget, "stale", "Idempotency-Key: k").status, http.StatusConflict)
}

// A joiningConn keeps back all that is written after the first write.
type joiningConn struct {
	net.Conn
	joins  bool
	joined []byte
}

func (c *joiningConn) Write(p []byte) (int, error) {
	if !c.joins {
		c.joins = true // after the hello
		return c.Conn.Write(p)
	}
	c.joined = append(c.joined, p...)
	return len(p), nil
}

func TestRetryGainsNothingFromHalfARecordThatCameWithWhatWasAheadOfIt(t *testing.T) {
	for name, ahead := range map[string]string{"the handshake": "", "a request": head("GET /healthz")} {
		t.Run(name, func(t *testing.T) {
			g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
			cfg, s := httpapi.Config{Gateway: g, Timeout: time.Minute}, serve(t, httpapi.Config{Gateway: g, Timeout: time.Minute})
			var client *tls.Config
			cfg.TLS, client = testTLS()
			client.ServerName = "127.0.0.1"
			s.do("PUT", bobsBudget, "900").ok()
			s.do("GET", "/s/ann/v1/shards/budget", "").ok()
			s.do("PUT", "/s/ann/v1/shards/budget", "300").ok()

			socket := serve(t, cfg).dial("")
			joining := &joiningConn{Conn: socket}
			first := tls.Client(joining, client)
			fmt.Fprint(first, ahead)
			fmt.Fprint(first, stalePut)
			socket.say(string(joining.joined[:len(joining.joined)-1]))
			equal(t, "the error of the deadline", socket.SetReadDeadline(time.Now().Add(time.Minute)), nil)
			if _, err := io.Copy(io.Discard, socket); err != nil {
				t.Fatal("the node did not give up on the request:", err)
			}

			s.do("GET", bobsBudget, "").ok()
			equal(t, "the status", s.do("PUT", bobsBudget, "stale", "Idempotency-Key: k").status, http.StatusConflict)
		})
	}
}

func TestARequestThatWaitedForItsHandshakeIsAsOldAsItsHello(t *testing.T) {
	g, cfg := newStub(), httpapi.Config{}
	secure, client := testTLS()
	heard := make(chan time.Time, 1)
	secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { // where the node stalls
		heard <- time.Now()
		time.Sleep(300 * time.Millisecond)
		return nil, nil
	}
	cfg.Gateway, cfg.TLS, client.ServerName = g, secure, "127.0.0.1"
	socket := serve(t, cfg).dial("")
	joining := &joiningConn{Conn: socket} // so that the request follows at once, however slow the machine
	fmt.Fprint(tls.Client(joining, client), put(bobsPlan, "fly"))
	socket.say(string(joining.joined))
	if late := (<-g.commits).Arrived.Sub(<-heard); late > 0 {
		t.Errorf("it is dated %v after its hello", late)
	}
}
