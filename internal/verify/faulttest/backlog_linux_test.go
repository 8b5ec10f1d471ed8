package faulttest

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// awaitStopped waits for SIGSTOP to reach all of a node's threads.
func (c *cluster) awaitStopped(node int) {
	c.await("the node stops", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", c.nodes[node].process.Pid))
		return !slices.ContainsFunc(threads, func(path string) bool {
			status, _ := os.ReadFile(path)
			return !bytes.Contains(status, []byte("State:\tT"))
		})
	})
}

// readAndWrite tries as an honest agent does, until it is accepted.
func (c *cluster) readAndWrite(node int, path, content string) {
	c.await("an agent that reads again gets through", func() bool {
		c.expect(http.StatusOK, node, "GET", path, "", "")
		return c.ask(node, "PUT", path, rand.Text(), content).status == http.StatusOK
	})
}

// The first copies wait in the listener's queue of a paused node. The retries come on connections
// that it has already, so it meets them first.
func TestRetryAtAPausedNodeIsDatedByItsFirstCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shape{size: 3, replicas: 3}, "--memory=512MiB", "--procs=2")
	ranked := c.byRank()
	sound, paused := ranked[0], ranked[2]
	client := &proxy{t: t, address: strings.TrimPrefix(c.nodes[paused].URL, "http://")}
	post := func(line, body string, headers ...string) string {
		return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", line, strings.Join(headers, ""), len(body), body)
	}
	put := func(agent string) string {
		return post(fmt.Sprintf("PUT /s/%s/v1/shards/%[1]s", agent), "stale", "Idempotency-Key: k\r\n")
	}
	call := func(agent string) string {
		return post("POST /s/"+agent+"/mcp", fmt.Sprintf(
			`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "write", "arguments": {"shard": %q, "content": "stale", "idempotency_key": "k"}}}`, agent))
	}
	behindAGet := func(agent string) string {
		return "GET /s/" + agent + "/v1/shards/other HTTP/1.1\r\nHost: localhost\r\n\r\n" + put(agent)
	}
	behindAPut := func(agent string) string { // which is longer than what a node reads with a head
		return post(fmt.Sprintf("PUT /s/%s/v1/shards/other-%[1]s", agent), strings.Repeat("x", 20_000), "Idempotency-Key: ahead\r\n") + put(agent)
	}
	const agents = 300
	for name, k := range map[string]struct {
		first, retry func(agent string) string
		// left is how much of the pause is left when the last retry has been sent.
		left time.Duration
	}{
		"late":      {put, put, 0},
		"lateMCP":   {call, call, 0},
		"early":     {put, put, 200 * time.Millisecond},
		"pipelined": {behindAGet, put, 0},
		"farBehind": {behindAPut, put, 0},
	} {
		agent := func(i int) string { return fmt.Sprint(name, i) }
		each := func(do func(i int, own, teammates string)) {
			var all errgroup.Group
			all.SetLimit(16)
			for i := range agents {
				all.Go(func() error {
					do(i, fmt.Sprintf("/s/%s/v1/shards/%[1]s", agent(i)), fmt.Sprintf("/s/beside-%s/v1/shards/%[1]s", agent(i)))
					return nil
				})
			}
			must(t, all.Wait())
		}
		each(func(_ int, own, teammates string) {
			c.expect(http.StatusOK, sound, "PUT", own, "1", "first")
			c.readAndWrite(sound, teammates, "the teammate's")
		})
		pooled := make([]net.Conn, agents)
		for i := range pooled {
			pooled[i] = client.send("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
			client.expectOn(pooled[i], http.StatusOK)
		}

		c.signal(syscall.SIGSTOP, paused)
		c.awaitStopped(paused)
		for i := range agents {
			must(t, client.send(k.first(agent(i))).Close())
		}
		time.Sleep(300 * time.Millisecond)
		each(func(_ int, own, _ string) { c.expect(http.StatusOK, sound, "GET", own, "", "") })
		time.Sleep(100 * time.Millisecond)
		for i := agents - 1; i >= 0; i-- {
			_, err := io.WriteString(pooled[i], k.retry(agent(i)))
			must(t, err)
		}
		time.Sleep(k.left)
		c.signal(syscall.SIGCONT, paused)

		var answers errgroup.Group
		for _, conn := range pooled {
			answers.Go(func() error {
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					return err
				}
				_, _ = conn.Close(), response.Body.Close()
				return nil
			})
		}
		must(t, answers.Wait())
		each(func(_ int, own, teammates string) {
			if got := c.expect(http.StatusOK, sound, "GET", teammates, "", "").body; got != "the teammate's" {
				t.Errorf("%s has %q", own, got)
			}
			c.readAndWrite(paused, own, "fresh")
		})
	}
}
