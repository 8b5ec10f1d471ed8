package faulttest

import (
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

// The read is made while the node is paused, and the reset then lies in its socket.
func TestAResetAtAPausedNodeEndsEarlierReads(t *testing.T) {
	t.Parallel()
	const line, rest = "DELETE /s/bob/v1/session HTTP/1.1\r\n", "Host: localhost\r\n\r\n"
	for name, k := range map[string]struct {
		packets []string
		pooled  bool // its connection is from before the pause
	}{
		"in one packet":                {[]string{line + rest}, false},
		"in two":                       {[]string{line, rest}, false},
		"in two, on an old connection": {[]string{line, rest}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, shape{3, 3}, "--memory=256MiB", "--procs=4", "--timeout=1m")
			nodes := c.byRank()
			leader, paused := nodes[0], nodes[1]
			launcher := &proxy{t: t, address: strings.TrimPrefix(c.nodes[paused].URL, "http://")}
			var reset net.Conn
			if k.pooled {
				reset = launcher.send("GET /healthz HTTP/1.1\r\n" + rest)
				launcher.expectOn(reset, http.StatusOK)
			}
			c.signal(syscall.SIGSTOP, paused)
			c.awaitStopped(paused)
			c.expect(http.StatusNotFound, leader, "GET", "/s/bob/v1/shards/plan", "", "")
			c.expect(http.StatusOK, leader, "PUT", "/s/ann/v1/shards/plan", "plan", "fly")
			for _, packet := range k.packets {
				if time.Sleep(300 * time.Millisecond); reset == nil {
					reset = launcher.send("")
				}
				launcher.say(reset, packet)
			}
			c.signal(syscall.SIGCONT, paused)
			launcher.expectOn(reset, http.StatusNoContent)
			if k.pooled {
				got := c.decide(leader, "PUT", "/s/bob/v1/shards/notes", "notes", "from no read").status
				knownbug.Open(t, "reset-in-any-slow-moment", got != http.StatusConflict, "after its reset the session got %d", got)
			} else {
				c.expect(http.StatusOK, leader, "PUT", "/s/bob/v1/shards/notes", "notes", "from no read")
			}
			c.expect(http.StatusNoContent, leader, "DELETE", "/s/bob/v1/session", "", "")
			c.expect(http.StatusOK, leader, "PUT", "/s/bob/v1/shards/more", "more", "from no read")
		})
	}
}
