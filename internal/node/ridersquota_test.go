package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

func TestARiderIsHeldToWhatItAddsToAFolder(t *testing.T) {
	const limit = 200 << 10
	quota := func(s *cluster.Settings) { s.Rules.Quotas = "q/=200KiB" }
	for name, c := range map[string]struct{ content, contentType, script string }{
		"a conversion that is too large": {strings.Repeat("\xe9", 190_000), "text/plain; charset=iso-8859-1", "ann append q/x € => over_quota"},
		"a conversion that fits":         {strings.Repeat("e", 190_000) + "\xe9", "text/plain; charset=iso-8859-1", "ann append q/x € => accepted v1"},
		"digits": {
			`{"n":1,"s":"` + strings.Repeat("e", limit-len(`{"n":1,"s":""}`)) + `"}`, "application/json",
			"ann add q/x /n 8 key=k => accepted v1\nbob add q/x /n 1 key=k => over_quota",
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3, Found: quota}, func(s *stage) {
				write := readgate.Write{Shard: "q/x", Content: []byte(c.content), ContentType: c.contentType}
				if _, err := s.Nodes[0].Gateway().Commit(s.t.Context(), gateway.CommitRequest{Session: "owner", Writes: []readgate.Write{write}}); err != nil {
					s.t.Fatal(err)
				}
				s.Run(c.script)
			})
		})
	}
}

// One by one, these adds would need more syncs than a request can wait for.
func TestAddsThatLengthenNothingRideInAFullFolder(t *testing.T) {
	const agents, limit, syncTime = 300, 1 << 10, 30 * time.Millisecond
	var slow atomic.Bool
	slowLog := func(cfg *node.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "/raft/") && slow.Load() {
				time.Sleep(syncTime)
			}
			return nil
		}))
	}
	play(t, nodetest.Options{Nodes: 3, Configure: slowLog, Found: func(s *cluster.Settings) { s.Rules.Quotas = "q/=1KiB" }}, func(s *stage) {
		s.Run(`owner put q/x {"n":900,"s":"` + strings.Repeat("e", limit-len(`{"n":900,"s":""}`)) + `"} => accepted v1`)
		slow.Store(true)
		var failed atomic.Int64
		var team sync.WaitGroup
		for i := range agents {
			team.Go(func() {
				if !strings.HasPrefix(s.Do(fmt.Sprintf("agent%d add q/x /n -1 key=k", i)), "accepted") {
					failed.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		team.Wait()
		if slow.Store(false); failed.Load() > 0 {
			s.t.Errorf("%d of %d adds failed", failed.Load(), agents)
		}
		s.Run("ann add q/x /n 1000 key=k => over_quota")
	})
}
