package monitor

import (
	"log/slog"
	"slices"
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

// losing is a network that loses some kinds of message while it is set.
type losing struct {
	transport.Network
	set   *atomic.Bool
	kinds []rpc.Kind
}

func (n losing) Send(to string, lane transport.Lane, frame []byte) bool {
	return n.set.Load() && slices.Contains(n.kinds, rpc.Kind(frame[0])) || n.Network.Send(to, lane, frame)
}

func TestANodeThatLacksItsPartitionsIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loses atomic.Bool
		w := watch(t, nodetest.Options{Nodes: 3, Configure: func(cfg *node.Config) { cfg.Network = losing{cfg.Network, &loses, []rpc.Kind{rpc.Copy}} }})
		loses.Store(true)
		w.Crash(2)
		w.Disks[2] = vfs.NewCrashableMem()
		w.Restart(2)
		New(w.Nodes[2], slog.New(slog.DiscardHandler))
		time.Sleep(5 * time.Second)
		o := Survey(t.Context(), w.Nodes[0], 0, Filter{})
		equal(t, "the condition", o.Condition, Condition{Recovering, "Catching up"})
		equal(t, "a partition", o.Partitions[0].Health, Degraded)

		loses.Store(false)
		w.AwaitReady()
		o = Survey(t.Context(), w.Nodes[0], 0, Filter{})
		equal(t, "the condition afterwards", o.Condition, Condition{Fine, "Healthy"})
		equal(t, "a partition afterwards", o.Partitions[0].Health, Whole)
	})
}

func TestANodeThatIsFarBehindIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loses atomic.Bool
		feeds := []rpc.Kind{rpc.Feed, rpc.Subscribe, rpc.Push} // which only the node that is no member needs
		w := watch(t, nodetest.Options{Nodes: 4, Configure: func(cfg *node.Config) { cfg.Network = losing{cfg.Network, &loses, feeds} }})
		leader := w.Leader()
		loses.Store(true)
		w.put(leader, "owner", "plan", "1")
		time.Sleep(2 * time.Second)
		equal(t, "the condition", Survey(t.Context(), w.Nodes[0], 0, Filter{}).Condition, Condition{Recovering, "Catching up"})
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
