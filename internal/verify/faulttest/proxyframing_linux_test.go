package faulttest

import (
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
