package faulttest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

// These tests are of what a proxy holds: a request that it may repeat, and an answer that it has not passed on.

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

// standIn passes requests on to node 0, except that those for shards first use up the handlers in a queue.
func (c *cluster) standIn() (address string, queue chan<- http.HandlerFunc) {
	node, err := url.Parse(c.nodes[0].URL)
	must(c.t, err)
	relay, handlers := httputil.NewSingleHostReverseProxy(node), make(chan http.HandlerFunc, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/shard") {
			select {
			case handle := <-handlers:
				handle(w, r)
				return
			default:
			}
		}
		relay.ServeHTTP(w, r)
	}))
	c.t.Cleanup(server.Close)
	return server.URL, handlers
}

func die(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	panic(http.ErrAbortHandler)
}

func TestProxyDatesACommitByItsFirstByte(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		node, queue := c.standIn()
		p := start(node, node, node)
		// Each session has a stale read and a rejection, so a fetch would forgive its next commit.
		c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/budget", "1", "900")
		sessions := []string{"head", "body", "repeat", "idle", "pipelined"}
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

		taken, fetched := make(chan struct{}), make(chan struct{})
		queue <- func(w http.ResponseWriter, r *http.Request) {
			close(taken)
			<-fetched
			die(w, r)
		}
		conn := p.send(plan("repeat"))
		<-taken
		fetchLater("repeat")
		close(fetched)
		p.expectOn(conn, http.StatusConflict)

		// The time for which a connection was idle is no part of its next request's.
		conn = p.send(get("/healthz"))
		p.expectOn(conn, http.StatusOK)
		fetchLater("idle")
		time.Sleep(pause)
		p.say(conn, plan("idle"))
		p.expectOn(conn, http.StatusOK)

		answers := bufio.NewReader(p.send(get("/s/pipelined/v1/shards/budget") + plan("pipelined")))
		read, commit := p.statusFrom(answers), p.statusFrom(answers)
		knownbug.ByChance(c.t, "KB14", commit != http.StatusOK, "a read got %d, and the stale commit that was pipelined behind it %d", read, commit)
	})
}

func TestProxyTakesLittleOfAnAnswerThatIsDropped(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		p := start(c.nodes[0].URL, c.nodes[0].URL, c.nodes[0].URL)
		staleWriteAfterDropping := func(bytes int) int {
			ann, bob := fmt.Sprint("/s/ann/v1/shards/", bytes), fmt.Sprint("/s/bob", bytes, "/v1/shards/", bytes)
			c.expect(http.StatusOK, 0, "PUT", ann, "old"+ann, "old")
			c.expect(http.StatusOK, 0, "GET", bob, "", "")
			c.expect(http.StatusOK, 0, "PUT", ann, "new"+ann, strings.Repeat("n", bytes))
			c.expect(http.StatusConflict, 0, "PUT", bob, "1", "old, and more")
			conn := p.send(get(bob))
			_, err := conn.Read(make([]byte, 500))
			must(c.t, err)
			time.Sleep(pause) // for the buffers to fill
			conn.Close()
			time.Sleep(pause)
			return p.ask("PUT", bob, "old, and more").status
		}
		if status := staleWriteAfterDropping(1 << 20); status == http.StatusOK {
			c.t.Error("a stale write was accepted after 1 MiB was dropped")
		}
		status := staleWriteAfterDropping(50_000)
		knownbug.ByChance(c.t, "proxy-hides-abandoned-download", status != http.StatusOK, "after 50 KB were dropped, a stale write got %d", status)
	})
}

// With segments as large as its buffer, each waited for a delayed acknowledgment, and this always took over 2 s.
func TestProxyDoesNotThrottleAnAgentOnItsOwnHost(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		p := start(c.nodes[0].URL, c.nodes[0].URL, c.nodes[0].URL)
		c.expect(http.StatusOK, 0, "PUT", "/s/ann/v1/shards/large", "1", strings.Repeat("n", 4<<20))
		for range 10 {
			if began := time.Now(); p.ask("GET", "/s/bob/v1/shards/large", "").status == http.StatusOK && time.Since(began) < time.Second {
				return
			}
		}
		c.t.Error("no fetch of 4 MiB took under a second")
	})
}

func TestProxyRepeatsAgentsUsualRequests(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		node, queue := c.standIn()
		p := start(node, node, node)
		const shard = "/s/ann/v1/shards/specs/v1/admin/users.md" // which is no operator's path
		body := strings.Repeat("x", 50_000)
		request := put(shard, body)
		queue <- die
		p.expectOn(p.send(request), http.StatusOK)
		queue <- die
		p.expectOn(p.send(get(shard)), http.StatusOK)

		queue <- die
		began := time.Now()
		conn := p.send(strings.TrimSuffix(request, body))
		time.Sleep(10 * time.Millisecond)
		p.say(conn, body)
		if prompt := time.Since(began) < pause/2; p.statusFrom(bufio.NewReader(conn)) != http.StatusOK && prompt {
			c.t.Error("a commit whose body came apart from its head was not repeated")
		}

		// A refusal says that nothing was done, which holds only of a first copy.
		for _, status := range []int{http.StatusUnauthorized, http.StatusGone, http.StatusTooManyRequests} {
			refuse := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
			queue <- refuse
			p.expectOn(p.send(put(shard, "")), status)
			queue <- die
			queue <- refuse
			p.expectOn(p.send(put(shard, "")), http.StatusServiceUnavailable)
		}
		queue <- die
		queue <- func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) }
		p.expectOn(p.send(put("/v1/admin/shard?name=plan", "")), http.StatusServiceUnavailable)
	})
}

func TestProxyPassesOnAQueryAsCurlSendsIt(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		p := start(c.nodes[0].URL, c.nodes[0].URL, c.nodes[0].URL)
		p.expectOn(p.send(get("/s/ann/v1/shards?prefix=résumés/")), http.StatusOK)
		p.expectOn(p.send("GET /healthz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding : chunked\r\n\r\n"), http.StatusBadRequest)
	})
}

func TestProxyWaitsForAWatcherAndNotForAFrozenNode(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		node, queue := c.standIn()
		p := start(node, node, node)
		c.expect(http.StatusNotFound, 0, "GET", "/s/ann/v1/shards/plan", "", "")
		c.expect(http.StatusNotFound, 0, "GET", "/s/team%2Fann/v1/shards/plan", "", "")
		var watchers []net.Conn
		for _, base := range []string{"/s/ann", "/s/ann/", "/s/team%2Fann"} {
			watchers = append(watchers, p.send(get(base+"/v1/session?wait=11")))
		}

		thaw := make(chan struct{})
		queue <- func(http.ResponseWriter, *http.Request) { <-thaw }
		began, upload := time.Now(), p.send("")
		var uploading sync.WaitGroup
		defer uploading.Wait()
		defer upload.Close()
		defer close(thaw)
		uploading.Go(func() { _, _ = io.WriteString(upload, put("/s/bob/v1/shards/large", strings.Repeat("x", 32<<20))) }) // it is cut short
		// The proxy's 503 may be lost, since it closes a connection that has more to read.
		_, _ = upload.Read(make([]byte, 1))
		if took := time.Since(began); took >= time.Minute {
			c.t.Errorf("an upload to a frozen node took %v", took)
		}
		for _, watcher := range watchers {
			p.expectOn(watcher, http.StatusOK)
		}
	})
}
