// Package nodetest runs whole clusters inside a test, on a network and disks in
// memory. It works with the real clock and inside testing/synctest.
package nodetest

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/node"
	"readgate/internal/storage/raftlog"
)

// Options describes a cluster. The zero value is one node.
type Options struct {
	// ClusterID is "test" if it is empty.
	ClusterID string

	Nodes, Replicas int // Replicas defaults to 3, or to Nodes if that is less
	MaxReads        int
	// Version is the one that the cluster speaks, as before an upgrade is finalized. The default is the newest.
	Version cluster.Version
	// Found, if set, may change the cluster's settings before it is founded.
	Found func(*cluster.Settings)
	// Configure, if set, may change each node's configuration before it starts.
	Configure func(*node.Config)
}

// A Cluster is some nodes, each up or down. It is for one goroutine.
type Cluster struct {
	Net   *memnet.Net
	Nodes []*node.Node // nil while down
	// Disks may be replaced while their nodes are down.
	Disks []*vfs.MemFS

	notes   [][]byte // each host's memory
	t       testing.TB
	options Options
}

// Address returns node i's address on the network.
func Address(i int) string { return fmt.Sprintf("n%d", i) }

// Start founds a cluster and waits until it is ready. It is stopped with the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.ClusterID = cmp.Or(options.ClusterID, "test")
	options.Nodes = max(1, options.Nodes)
	if options.Replicas == 0 {
		options.Replicas = min(3, options.Nodes)
	}
	if options.MaxReads == 0 {
		options.MaxReads = 10_000
	}
	c := &Cluster{Net: memnet.New(1), Nodes: make([]*node.Node, options.Nodes), t: t, options: options}
	t.Cleanup(func() {
		for i := range c.Nodes {
			c.Stop(i)
		}
		c.Net.Close()
	})
	var founders []cluster.Node
	for i := range options.Nodes {
		id := cluster.NodeID(i)
		founders = append(founders, cluster.Node{ID: id, Address: Address(i), MemberID: cluster.NewMemberID(id, 0)})
	}
	settings, err := cluster.Settings{Replicas: options.Replicas}.With(cluster.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	settings.MaxReads = options.MaxReads
	if options.Found != nil {
		options.Found(&settings)
	}
	genesis := placement.Genesis(founders, 16, settings)
	genesis.Version = cmp.Or(options.Version, genesis.Version)
	for i, founder := range founders {
		c.Disks, c.notes = append(c.Disks, vfs.NewCrashableMem()), append(c.notes, make([]byte, raftlog.NoteBytes))
		if err := node.Format(c.Disks[i], "/data", c.options.ClusterID, founder.ID, genesis); err != nil {
			t.Fatal(err)
		}
		c.Restart(i)
	}
	c.AwaitReady()
	return c
}

// Restart starts node i on its disk, without waiting for it to be ready.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	if err := c.TryRestart(i); err != nil {
		c.t.Fatal(err)
	}
}

// TryRestart is Restart for a start that may fail.
func (c *Cluster) TryRestart(i int) (err error) {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("READGATE_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", i)
	}
	cfg := node.Config{
		ClusterID: c.options.ClusterID, ID: cluster.NodeID(i), Address: Address(i),
		FS: c.Disks[i], Dir: "/data", Note: func() []byte { return c.notes[i] }, Network: c.Net.Attach(Address(i)), Logger: logger, MemoryBytes: 64 << 20, PoisonsBodies: true,
	}
	for j := range c.options.Nodes {
		cfg.Seeds = append(cfg.Seeds, Address(j))
	}
	if c.options.Configure != nil {
		c.options.Configure(&cfg)
	}
	if c.Nodes[i], err = node.Start(cfg); err != nil {
		c.Net.Crash(Address(i))
	}
	return err
}

// Stop closes node i, if it is up.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	n := c.Nodes[i]
	if n == nil {
		return
	}
	select {
	case err := <-n.Failed():
		c.t.Errorf("node %d failed: %v", i, err)
	default:
	}
	if err := n.Close(); err != nil {
		c.t.Errorf("close node %d: %v", i, err)
	}
	c.Nodes[i] = nil
}

// Crash cuts the power of the given nodes, all at once: what they have not
// synced is lost.
func (c *Cluster) Crash(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.Net.Crash(Address(i))
	}
	for _, i := range nodes {
		c.Disks[i] = c.Disks[i].CrashClone(vfs.CrashCloneCfg{})
		c.Stop(i)
		clear(c.notes[i])
	}
}

// Kill ends the processes of the given nodes, all at once. Their hosts keep running, and so
// keep even what was not synced. But nothing that a node does as it closes reaches its disk or its note.
// The caller must be in a synctest bubble, where all can be frozen at one moment.
func (c *Cluster) Kill(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.Net.Crash(Address(i))
	}
	synctest.Wait()
	for _, i := range nodes {
		c.Disks[i] = c.Disks[i].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		c.notes[i] = slices.Clone(c.notes[i])
	}
	for _, i := range nodes {
		c.Stop(i)
	}
}

// AwaitReady waits until every node that is up is ready, and will not take a test's next commit for one from before its start.
func (c *Cluster) AwaitReady() {
	c.t.Helper()
	deadline := time.Now().Add(time.Minute)
	for i, n := range c.Nodes {
		for n != nil && (!n.Ready() || !n.Gateway().KnowsItsStart()) {
			if time.Now().After(deadline) {
				c.t.Fatalf("node %d did not become ready: %+v", i, n.Status())
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// Leader returns the index of the node that leads, once all that are up are ready.
func (c *Cluster) Leader() int {
	c.t.Helper()
	c.AwaitReady()
	for _, n := range c.Nodes {
		if n != nil {
			return int(n.Status().Leader)
		}
	}
	return -1
}

// TokenPeers returns a node as its store of tokens needs it.
func (c *Cluster) TokenPeers(i int) node.TokenPeers { return node.TokenPeers{Node: c.Nodes[i]} }
