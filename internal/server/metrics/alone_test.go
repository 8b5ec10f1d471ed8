package metrics_test

import (
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/net/transport"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/metrics"
	"readgate/internal/server/monitor"
)

func TestANodeWithNoLeaderDoesNotSayWhoIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 3})
		c.Kill(0, 1, 2)
		c.Restart(0)
		expect := func(want bool) {
			n, w := c.Nodes[0], httptest.NewRecorder()
			config := metrics.Config{Node: n, Monitor: monitor.New(n, slog.New(slog.DiscardHandler)), Traffic: new(transport.Traffic), FS: vfs.Default, Dir: t.TempDir()}
			metrics.Handler(config).ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
			for _, line := range []string{`readgate_nodes{state="up"}`, `readgate_partitions{state="whole"}`} {
				if strings.Contains(w.Body.String(), line) != want {
					t.Errorf("with leader %d, having %s is not %v", n.Status().Leader, line, want)
				}
			}
		}
		time.Sleep(5 * time.Second)
		expect(false)
		c.Restart(1)
		c.Restart(2)
		c.AwaitReady()
		expect(true)
	})
}
