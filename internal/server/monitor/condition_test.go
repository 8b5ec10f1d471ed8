package monitor

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
)

// noCopies is a network that loses requests for partitions while it is set.
type noCopies struct {
	transport.Network
	set *atomic.Bool
}

func (n noCopies) Send(to string, lane transport.Lane, frame []byte) bool {
	return n.set.Load() && rpc.Kind(frame[0]) == rpc.Copy || n.Network.Send(to, lane, frame)
}

func TestANodeThatLacksItsPartitionsIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var losing atomic.Bool
		w := watch(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.Network = noCopies{cfg.Network, &losing} }})
		losing.Store(true)
		w.Crash(2)
		w.Disks[2] = vfs.NewCrashableMem()
		w.Restart(2)
		New(w.Nodes[2], slog.New(slog.DiscardHandler))
		time.Sleep(5 * time.Second)
		o := Survey(t.Context(), w.Nodes[0], 0, Filter{})
		equal(t, "the condition", o.Condition, Condition{Recovering, "Catching up"})
		equal(t, "a partition", o.Partitions[0].Health, Degraded)

		losing.Store(false)
		w.AwaitReady()
		o = Survey(t.Context(), w.Nodes[0], 0, Filter{})
		equal(t, "the condition afterwards", o.Condition, Condition{Fine, "Healthy"})
		equal(t, "a partition afterwards", o.Partitions[0].Health, Whole)
	})
}

func TestAClusterThatRefusesAgentsSinceARestoreIsNotHealthy(t *testing.T) {
	for awaits, want := range []Severity{Impaired, Down} {
		synctest.Test(t, func(t *testing.T) {
			w := watch(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Restored, s.Awaits = true, uint64(awaits) }})
			equal(t, "the severity", Survey(t.Context(), w.Nodes[0], 0, Filter{}).Condition.Severity, want)
		})
	}
}
