package holder

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"readgate"
	"readgate/internal/base/watermark"
	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/transport/memnet"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/raftlog"
)

// A rig has a stand-in for the leader and the relays at node 0. Group 1 is at nodes 1 to 3, and group 2 at nodes 3 to 5.
type rig struct {
	testing.TB
	net     *memnet.Net
	nodes   [reader + 1]*node
	disks   [reader + 1]*vfs.MemFS
	cluster *cluster.Map

	log       *raftlog.Log
	committed watermark.Mark
	header    event.Header
	bundles   uint64
	stored    chan protocol.Stored
	// events are those of the whole log, as they would be if it carried every bundle.
	events  []event.Event
	padding []byte // if it is set, the events of one more payload in each bundle
}

const reader, partitions = 6, 8

type node struct {
	endpoint  *rpc.Endpoint
	directory *cluster.Directory
	feeds     *feed.Source
	holder    *Holder
}

func address(id cluster.NodeID) string { return fmt.Sprint("n", id) }

func envOf(t testing.TB, fs vfs.FS, dir string) pebbledb.Env {
	return pebbledb.Env{FS: fs, Dir: dir, Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) }}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func group(id cluster.GroupID, holders ...cluster.NodeID) cluster.Group {
	return cluster.Group{ID: id, Partition: cluster.Partition{Replicas: holders, Incoming: cluster.NoNode, Outgoing: cluster.NoNode}}
}

// withRig runs a test on a clock of its own.
func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, partitions, group(1, 1, 2, 3), group(2, 3, 4, 5))
		r.net = memnet.New(1)
		r.net.SetConditions(memnet.Conditions{Delay: time.Millisecond})
		for id := range cluster.NodeID(len(r.nodes)) {
			r.cluster.Nodes, r.disks[id] = append(r.cluster.Nodes, cluster.Node{ID: id, Address: address(id)}), vfs.NewCrashableMem()
		}
		defer r.net.Close()
		for id := range cluster.NodeID(len(r.nodes)) {
			r.start(id)
			defer r.powerOff(id)
		}
		test(r)
	})
}

func newRig(t testing.TB, partitions int, groups ...cluster.Group) *rig {
	log, err := raftlog.Open(envOf(t, vfs.NewMem(), "/log"), 1<<20)
	check(t, err)
	t.Cleanup(func() { check(t, log.Close()) })
	log.Append(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}, nil, nil, func() {})
	r := &rig{TB: t, log: log, stored: make(chan protocol.Stored, 1<<16), cluster: &cluster.Map{Formed: true, Partitions: make([]cluster.Partition, partitions), Groups: groups}}
	r.committed.Raise(1)
	return r
}

func (r *rig) open(self cluster.Node, network transport.Network, cfg Config) *node {
	n := &node{endpoint: rpc.New(self.Address, network), directory: cluster.NewDirectory(time.Now)}
	source := feed.Config{
		Self: self, RPC: n.endpoint, Directory: n.directory, Committed: new(watermark.Mark),
		Voting: func() bool { return self.ID == 0 }, Silent: func() []cluster.NodeID { return nil },
	}
	if self.ID == 0 {
		source.Log, source.Committed = r.log, &r.committed
	}
	n.feeds = feed.NewSource(source)
	cfg.Self, cfg.RPC, cfg.Directory, cfg.Feeds = self, n.endpoint, n.directory, n.feeds
	cfg.Tick, cfg.LowDisk = func() time.Duration { return 0 }, func() bool { return false }
	var err error
	n.holder, err = Open(cfg)
	check(r, err)
	rpc.OnNotice(n.endpoint, rpc.Stored, func(_ string, s *protocol.Stored) { r.stored <- *s })
	n.endpoint.Start()
	n.holder.Start()
	return n
}

func (r *rig) close(n *node) {
	n.holder.Stop()
	check(r, n.endpoint.Close())
	check(r, n.holder.Close())
}

// boot starts a node that the map does not show yet.
func (r *rig) boot(id cluster.NodeID) {
	cfg := Config{Env: envOf(r, r.disks[id], "/bundles"), LogBytes: 256 << 10, CacheBytes: 8 << 10, SegmentBytes: 16 << 10}
	if r.padding != nil {
		cfg.LogBytes, cfg.CacheBytes, cfg.SegmentBytes = 1<<30, 32<<20, 1<<20
	}
	r.nodes[id] = r.open(cluster.Node{ID: id, Address: address(id), Incarnation: rand.Uint64() | 1}, r.net.Attach(address(id)), cfg)
	r.nodes[id].directory.Learn(r.header.Stamp, r.cluster)
}

func (r *rig) start(id cluster.NodeID) {
	r.boot(id)
	r.admit(id)
}

func (r *rig) admit(id cluster.NodeID) {
	r.amend(func(m *cluster.Map) { m.Nodes[id], m.Nodes[0].MemberID = r.nodes[id].holder.Self, 1 })
}

func (r *rig) amend(change func(*cluster.Map)) {
	r.cluster = r.cluster.Clone()
	r.cluster.Epoch++
	change(r.cluster)
	r.announce()
}

func (r *rig) announce() {
	for _, n := range r.nodes {
		if n != nil {
			n.directory.Learn(r.header.Stamp, r.cluster)
		}
	}
}

func (r *rig) powerOff(id cluster.NodeID) {
	if r.nodes[id] != nil {
		r.net.PowerOff(address(id))
		r.disks[id] = r.disks[id].CrashClone(vfs.CrashCloneCfg{})
		r.close(r.nodes[id])
		r.nodes[id] = nil
	}
}

// A route is a bundle's group, or 0 if its entry carries it, and the holders that its copies reach.
type route struct {
	group   cluster.GroupID
	reaches []cluster.NodeID
}

func via(group cluster.GroupID, reaches ...cluster.NodeID) route { return route{group, reaches} }

func somePayloads() (payloads []bundle.Payload) {
	for range 1 + rand.N(6) {
		read := event.Event{Kind: event.KindRead, Owner: readgate.ID{0, byte(rand.N(256))}, Body: fmt.Append(make([]byte, 100), rand.Uint64())}
		payloads = append(payloads, bundle.Payload{Events: bundle.AppendEvents(nil, []event.Event{read})})
	}
	return payloads
}

// send gives a new bundle to some holders, and does not wait for them.
func (r *rig) send(to route, payloads []bundle.Payload) *bundle.Name {
	var c protocol.Copy
	for i := range payloads {
		c.Bundle = wire.Append(c.Bundle, &payloads[i])
	}
	r.bundles++
	c.Name = bundle.Name{Group: to.group, Relay: 1, Number: r.bundles, Born: r.header.Time, Bytes: len(c.Bundle), Checksum: xxh3.Hash(c.Bundle)}
	for _, id := range to.reaches {
		r.nodes[0].endpoint.NotifyWith(transport.Now, r.cluster.Node(id).Address, rpc.Bundle, &c)
	}
	return &c.Name
}

// commit adds an entry with one bundle for each route. The second payload of each is not placed.
func (r *rig) commit(routes ...route) {
	var named, carried bundle.Writer
	named.Open(partitions, nil)
	carried.Open(partitions, nil)
	for _, to := range routes {
		payloads, name := somePayloads(), (*bundle.Name)(nil)
		if r.padding != nil {
			payloads = append([]bundle.Payload{{Events: r.padding}}, payloads...)
		}
		if to.group != 0 {
			name = r.send(to, payloads)
		}
		for range to.reaches {
			<-r.stored
		}
		named.Begin(name, r.header.Position)
		carried.Begin(nil, r.header.Position)
		for i, p := range payloads {
			ruling := &bundle.Ruling{Placed: i != 1}
			if carried.Carry(ruling, p); name == nil {
				named.Carry(ruling, p)
			} else {
				named.Rule(ruling)
			}
			if ruling.Placed {
				r.header.Position++
			}
		}
	}
	r.header.Time += 10 * time.Millisecond
	batch, err := bundle.Join(carried.Close(r.header))
	check(r, err)
	r.events = append(r.events, eventsOf(batch)...)
	r.append(named.Close(r.header))
}

func (r *rig) append(entry []byte) {
	index := r.committed.Get() + 1
	r.log.Append(nil, []*pb.Entry{{Index: &index, Term: new(uint64(1)), Data: entry}}, nil, func() {})
	r.announce()
	r.committed.Raise(index)
}

// idle keeps the log's time moving for a while.
func (r *rig) idle(d time.Duration) {
	const every = 100 * time.Millisecond
	for ; d > 0; d -= every {
		r.header.Time += every
		r.commit()
		time.Sleep(every)
	}
}

func eventsOf(batch []byte) (events []event.Event) {
	for b := event.Open(batch); b.Next(); {
		events = append(events, b.Event)
	}
	return events
}

// A replica reads a feed of some partitions.
type replica struct {
	*rig
	feed  *feed.Feed
	keeps cluster.PartitionSet
	index uint64
	got   []event.Event
}

func (r *rig) replicaAt(id cluster.NodeID, keeps ...int) *replica {
	p := &replica{rig: r, feed: r.nodes[id].feeds.PushedFeed(func() time.Duration { return time.Millisecond }), index: 1}
	for _, number := range keeps {
		p.keeps.Add(number)
	}
	return p
}

// catchUp reads to the log's end, for a while at most. After each stretch it must have just the events up to that position.
func (p *replica) catchUp(patience time.Duration) error {
	p.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for p.index < p.committed.Get() {
		stretch, err := p.feed.Next(ctx, p.index, &p.keeps)
		if err != nil {
			return err
		}
		var at readgate.Position
		for _, e := range stretch.Entries {
			p.index, p.got, at = e.Index, append(p.got, eventsOf(e.Batch)...), event.Open(e.Batch).Header.Position
		}
		if got, want := p.kept(p.got, p.header.Position), p.kept(p.events, at); !reflect.DeepEqual(got, want) {
			p.Fatalf("at position %d it has %d events, which are not the %d of the log", at, len(got), len(want))
		}
	}
	return nil
}

func (p *replica) kept(events []event.Event, through readgate.Position) (kept []event.Event) {
	for _, e := range events {
		if p.keeps.Has(e.Partition) && e.Position <= through {
			kept = append(kept, e)
		}
	}
	slices.SortStableFunc(kept, func(a, b event.Event) int { return a.Partition - b.Partition })
	return kept
}

func (r *rig) report(id cluster.NodeID) (report cluster.Report) {
	r.nodes[id].holder.Holdings(&report)
	return report
}

func (r *rig) wantWhole(id cluster.NodeID, groups ...cluster.GroupID) {
	r.Helper()
	if got := r.report(id).WholeGroups; !slices.Equal(got, groups) {
		r.Fatalf("node %d is whole in groups %v, not %v", id, got, groups)
	}
}
