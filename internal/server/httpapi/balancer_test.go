package httpapi_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"readgate/internal/core/cluster"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

var byAnyAddress = cluster.Naming{From: cluster.FromAddress, Networks: "0.0.0.0/0,::/0"}

// proxyHeader returns a header of the PROXY protocol that names a client.
func proxyHeader(version byte, client string) string {
	address := &net.TCPAddr{IP: net.ParseIP(client), Port: 1}
	header, _ := proxyproto.HeaderProxyFromAddrs(version, address, address).Format()
	return string(header)
}

func TestAListedBalancerNamesItsClient(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, AdminToken: "root", Naming: named(byAnyAddress), Balancers: "127.0.0.1"})
	unlisted := serve(t, httpapi.Config{Gateway: g, AdminToken: "root", Naming: named(byAnyAddress), Balancers: "127.0.0.9"})
	get := head("GET /v1/shards/a", asAdmin)
	for _, version := range []byte{1, 2} {
		for _, client := range []string{"10.0.3.7", "fd00::7"} {
			header := proxyHeader(version, client)
			w := s.dial("")
			for _, sent := range []string{header + get, get} {
				w.say(sent)
				w.answer().ok()
				equal(t, "session", (<-g.reads).Session, "admin/"+client)
			}
			w.say(header + get) // which the client itself may have sent
			equal(t, "a second header", w.answer().status, http.StatusBadRequest)
			equal(t, "without a token", s.dial(header+head("GET /v1/admin/tokens")).answer().status, http.StatusUnauthorized)
			equal(t, "from a peer that is not listed", unlisted.dial(header+get).answer().status, http.StatusBadRequest)
		}
	}
	for _, unnamed := range []string{"", "PROXY UNKNOWN\r\n"} { // the balancer's own address is no agent's
		s.dial(unnamed+get).answer().want(http.StatusBadRequest, api.NoSession)
	}
	if answer, _ := io.ReadAll(s.dial("PROXY TCP4 nonsense\r\n" + get).in); len(answer) > 0 {
		t.Errorf("a malformed header got %s", answer)
	}
}

func TestACommitThroughABalancerIsDatedByItsFirstByte(t *testing.T) {
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, Balancers: "127.0.0.1"})
	request := head("PUT /s/a/v1/shards/a", "Content-Length: 0")
	for _, header := range []string{"", proxyHeader(2, "127.0.0.7")} {
		w := s.dial(header + request[:1])
		time.Sleep(300 * time.Millisecond)
		s.do("GET", "/healthz", "").ok()
		rest := time.Now()
		w.say(request[1:])
		w.answer().ok()
		equal(t, "it arrived before its second byte", (<-g.commits).Arrived.Before(rest), true)
	}
}

// prefixed sends a header in one write with the first bytes.
type prefixed struct {
	net.Conn
	header string
}

func (c *prefixed) Write(p []byte) (int, error) {
	_, err := io.WriteString(c.Conn, c.header+string(p))
	c.header = ""
	return len(p), err
}

func TestTLSFollowsABalancersHeader(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	defer issuer.Close()
	g := newStub()
	s := serve(t, httpapi.Config{Gateway: g, TLS: issuer.TLS, Naming: named(byAnyAddress), Balancers: "127.0.0.1"})
	socket, err := net.Dial("tcp", s.addr)
	if err != nil {
		t.Fatal(err)
	}
	trusted := issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	secure := tls.Client(&prefixed{socket, proxyHeader(2, "127.0.0.7")}, &tls.Config{RootCAs: trusted, ServerName: "127.0.0.1"})
	defer secure.Close()
	_, _ = io.WriteString(secure, head("GET /v1/shards/a"))
	answerOn(t, secure).ok()
	equal(t, "session", (<-g.reads).Session, "127.0.0.7")
}
