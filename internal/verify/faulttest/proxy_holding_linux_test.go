package faulttest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// These tests are of what a proxy holds: a request or an answer that it has not passed on yet.

// pause is far longer than the error in a request's date. A test that takes longer still is only stricter.
const pause = 500 * time.Millisecond

func put(path, body string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n" }

func (p *proxy) say(conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	must(p.t, err)
}

func (p *proxy) statusFrom(in *bufio.Reader) int {
	response, err := http.ReadResponse(in, nil)
	must(p.t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	must(p.t, err)
	return response.StatusCode
}

func TestProxyDatesACommitByItsFirstByte(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	// Each session has a stale read and a rejection, so a fetch would forgive its next commit.
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "1", "900")
	sessions := []string{"head", "body", "idle", "pipelined"}
	for _, session := range sessions {
		c.expect(http.StatusOK, 0, "GET", "/s/"+session+"/v1/shards/budget", "", "")
	}
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "2", "300")
	plan := func(session string) string { return put("/s/"+session+"/v1/shards/plan-"+session, "spend 900") }
	for _, session := range sessions {
		p.expectOn(p.send(plan(session)), http.StatusConflict)
	}
	fetchLater := func(session string) {
		time.Sleep(pause)
		c.await("the proxy has got round to later requests", func() bool { return p.ask("GET", "/healthz", "").status == http.StatusOK })
		time.Sleep(pause)
		c.expect(http.StatusOK, 0, "GET", "/s/"+session+"/v1/shards/budget", "", "")
	}

	for session, cut := range map[string]int{"head": 50, "body": len(plan("body")) - 1} {
		conn := p.send(plan(session)[:cut])
		fetchLater(session)
		p.say(conn, plan(session)[cut:])
		p.expectOn(conn, http.StatusConflict)
	}

	// The time for which a connection was idle is no part of its next request's.
	conn := p.send(get("/healthz"))
	p.expectOn(conn, http.StatusOK)
	fetchLater("idle")
	time.Sleep(pause)
	p.say(conn, plan("idle"))
	p.expectOn(conn, http.StatusOK)

	answers := bufio.NewReader(p.send(get("/s/pipelined/v1/shards/budget") + plan("pipelined")))
	if read, commit := p.statusFrom(answers), p.statusFrom(answers); read != http.StatusOK || commit != http.StatusConflict {
		t.Errorf("a read got %d, and the stale commit that was pipelined behind it %d", read, commit)
	}
}

func TestProxyPassesOnThatAnAnswerWasNotRead(t *testing.T) {
	clusterForProxy(t).rejectsAfter([]unreadFetch{{bytes: 1 << 20}, {bytes: 1 << 20, header: sayClose}, {bytes: 50_000}, {bytes: 1000}, {bytes: 1000, leftOpen: true}})
}

func TestProxyThatIsListedPassesOnAResetAfterConnectionClose(t *testing.T) {
	clusterForProxy(t, "--balancers=127.0.0.1").rejectsAfter([]unreadFetch{{bytes: 1000, header: sayClose}})
}

const sayClose = "Connection: close\r\n"

type unreadFetch struct {
	bytes    int
	header   string
	leftOpen bool
}

// rejectsAfter checks that none of some fetches through the proxy excuses a stale write.
func (c *cluster) rejectsAfter(fetches []unreadFetch) {
	t, p := c.t, c.proxyTo(c.nodes[0].URL)
	for i, fetch := range fetches {
		ann, bob := fmt.Sprint("/s/ann", i, "/v1/shards/", i), fmt.Sprint("/s/bob", i, "/v1/shards/", i)
		c.expect(http.StatusOK, 0, "PUT", ann, "old"+ann, "old")
		c.expect(http.StatusOK, 0, "GET", bob, "", "")
		c.expect(http.StatusOK, 0, "PUT", ann, "new"+ann, strings.Repeat("n", fetch.bytes))
		c.expect(http.StatusConflict, 0, "PUT", bob, "1", "old, and more")
		conn := p.send(strings.Replace(get(bob), "Host", fetch.header+"Host", 1))
		_, err := conn.Read(make([]byte, 100))
		must(t, err)
		time.Sleep(pause) // for the buffers to fill
		if !fetch.leftOpen {
			conn.Close()
			time.Sleep(pause)
		}
		if status := p.ask("PUT", bob, "old, and more").status; status != http.StatusConflict {
			t.Errorf("after the fetch %+v, a stale write got %d", fetch, status)
		}
		c.await("an agent that reads the answer gets through", func() bool {
			return p.ask("GET", bob, "").status == http.StatusOK && p.ask("PUT", bob, "new, and more").status == http.StatusOK
		})
	}
}

// With segments as large as its buffer, each waited for a delayed acknowledgment, and this always took over 2 s.
func TestProxyDoesNotThrottleAnAgentOnItsOwnHost(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/large", "1", strings.Repeat("n", 4<<20))
	for range 10 {
		if began := time.Now(); p.ask("GET", "/s/bob/v1/shards/large", "").status == http.StatusOK && time.Since(began) < time.Second {
			return
		}
	}
	c.t.Error("no fetch of 4 MiB took under a second")
}

func TestProxyPassesOnAQueryAsCurlSendsIt(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	p.expectOn(p.send(get("/s/ann/v1/shards?prefix=résumés/")), http.StatusOK)
	p.expectOn(p.send("GET /healthz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding : chunked\r\n\r\n"), http.StatusBadRequest)
}

func TestProxyWaitsForAWatcher(t *testing.T) {
	c := clusterForProxy(t)
	p := c.proxyTo(c.nodes[0].URL)
	c.expect(http.StatusNotFound, 0, "GET", "/s/ann/v1/shards/plan", "", "")
	c.expect(http.StatusNotFound, 0, "GET", "/s/team%2Fann/v1/shards/plan", "", "")
	var watchers []net.Conn
	for _, base := range []string{"/s/ann", "/s/ann/", "/s/team%2Fann"} {
		watchers = append(watchers, p.send(get(base+"/v1/session?wait=11")))
	}
	for _, watcher := range watchers {
		p.expectOn(watcher, http.StatusOK)
	}
}
