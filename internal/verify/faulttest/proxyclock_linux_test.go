package faulttest

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/verify/knownbug"
)

// A test cannot set the machine's clock. So it gives HAProxy's second stage the
// time that the first would have noted, had the clock been set back since.
func TestProxyWhoseClockIsSetBackStillDatesACommitByItsFirstByte(t *testing.T) {
	behindEachProxy(t, func(c *cluster, start func(...string) *proxy) {
		p := start(c.nodes[0].URL, c.nodes[0].URL, c.nodes[0].URL)
		if p.name != "haproxy" {
			p.t.Skip("it has one stage")
		}
		status := func(session string, setBack time.Duration) int {
			shard := "/v1/shards/budget-" + session
			c.expect(http.StatusOK, 0, "PUT", "/s/ann"+shard, session, "900")
			c.expect(http.StatusOK, 0, "GET", "/s/"+session+shard, "", "") // while the commit is held
			time.Sleep(pause)
			name := fmt.Sprint("@readgate", c.port)
			conn, err := net.Dial("unix", name+strings.Repeat("\x00", 108-len(name))) // as HAProxy pads it
			must(p.t, err)
			defer conn.Close()
			took := fmt.Sprintf("\r\nProxy-Took: %d\r\n", time.Now().Add(setBack).UnixMilli())
			p.say(conn, strings.Replace(put("/s/"+session+shard, "unseen"), "\r\n", took, 1))
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(p.t, err)
			must(p.t, response.Body.Close())
			return response.StatusCode
		}
		if got := status("far", time.Hour); got != http.StatusConflict {
			p.t.Errorf("after a long step the blind write got %d", got)
		}
		got := status("near", 0) // by just as much as it was held
		knownbug.ByChance(p.t, "proxy-clock-step-hides-hold", got == http.StatusConflict, "after a short step the blind write got %d", got)
	})
}
