package faulttest

import (
	"bufio"
	"io"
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
	for name, packets := range map[string][]string{
		"in one packet": {"DELETE /s/bob/v1/session HTTP/1.1\r\nHost: localhost\r\n\r\n"},
		"in two":        {"DELETE /s/bob/v1/session HTTP/1.1\r\n", "Host: localhost\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, shape{3, 3}, "--memory=256MiB", "--procs=4")
			nodes := c.byRank()
			leader, paused := nodes[0], nodes[1]
			c.signal(syscall.SIGSTOP, paused)
			c.awaitStopped(paused)
			c.expect(http.StatusNotFound, leader, "GET", "/s/bob/v1/shards/plan", "", "")
			c.expect(http.StatusOK, leader, "PUT", "/s/ann/v1/shards/plan", "plan", "fly")
			reset, err := net.Dial("tcp", strings.TrimPrefix(c.nodes[paused].URL, "http://"))
			must(t, err)
			defer reset.Close()
			for _, packet := range packets {
				time.Sleep(300 * time.Millisecond)
				_, err = io.WriteString(reset, packet)
				must(t, err)
			}
			c.signal(syscall.SIGCONT, paused)
			resp, err := http.ReadResponse(bufio.NewReader(reset), nil)
			must(t, err)
			defer resp.Body.Close()
			got := c.ask(leader, "PUT", "/s/bob/v1/shards/notes", "", "from no read").status
			knownbug.ByChance(t, "reset-in-any-slow-moment", resp.StatusCode != http.StatusNoContent || got != http.StatusConflict, "after its reset the session got %d", got)
			c.expect(http.StatusNoContent, leader, "DELETE", "/s/bob/v1/session", "", "")
			c.expect(http.StatusOK, leader, "PUT", "/s/bob/v1/shards/more", "more", "from no read")
		})
	}
}
