package faulttest

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

// In HTTP/2 a client gives up on a request without closing its connection, and some then say nothing at all.
func TestProxySpeaksNoHTTP2(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	p.client = &http.Client{Transport: transport, Timeout: timeout}
	if a := p.ask("GET", "/s/bob/v1/shards/budget", ""); a.status != 0 {
		p.t.Errorf("a GET in HTTP/2 got %d", a.status)
	}
}

func TestProxyDatesNoCommitByABlankLineBeforeIt(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "1", "900")
	conn := p.send(put("/s/bob/v1/shards/notes", "text") + "\r\n")
	p.expectOn(conn, http.StatusOK)
	time.Sleep(100 * time.Millisecond)
	c.expect(http.StatusOK, 0, "GET", "/s/bob/v1/shards/budget", "", "")
	time.Sleep(100 * time.Millisecond)
	p.say(conn, put("/s/bob/v1/shards/budget", "300"))
	p.expectOn(conn, http.StatusOK)
}

func TestProxyNamesEachAgentsAddress(t *testing.T) {
	c := clusterForProxy(t, "--balancers=127.0.0.1", "--session-from=address", "--session-networks=127.0.0.0/24")
	p := c.proxyTo(c.nodes[0].URL, "# default-server send-proxy-v2", "default-server send-proxy-v2")
	from := func(host byte, request string, status int) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", p.address)
		must(t, err)
		defer conn.Close()
		p.say(conn, request)
		p.expectOn(conn, status)
	}
	from(2, put("/v1/shards/budget", "900"), http.StatusOK)
	from(3, get("/v1/shards/budget"), http.StatusOK)
	c.expect(http.StatusOK, 0, "PUT", "/s/127.0.0.2/v1/shards/budget", "1", "300")
	from(3, put("/v1/shards/plan", "spend 900"), http.StatusConflict)
}

// HAProxy in mode http adds no header by default, and resets connections that it has read to the end.
func TestADeclaredHTTPProxyServesAnHonestAgent(t *testing.T) {
	c := clusterForProxy(t, "--behind-http-proxy")
	p := c.proxyTo(c.nodes[0].URL, "    mode tcp", "    mode http\n    option http-server-close")
	for i := range 5 {
		budget := fmt.Sprint("/s/", i, "/v1/shards/budget")
		p.ask("GET", budget, "")
		time.Sleep(100 * time.Millisecond) // for the reset to reach the node
		if a := p.ask("PUT", budget, "900"); a.status != http.StatusOK {
			t.Fatalf("got %d %s", a.status, a.body)
		}
	}
}
