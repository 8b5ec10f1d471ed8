// Package holder is a node's part in the groups that store bundles.
//
// A holder syncs each bundle that a relay sends it, and says so in its incarnation. It follows the log to learn which
// of them count, and with what rulings (follow.go, ledger.go). It joins those and feeds the events to replicas (serve.go),
// and it fetches any that it lacks from the group's other holders (repair.go).
//
// It stores nothing but bundles, and needs no proof of its disk. The invariants are:
//
//  1. It never answers for an entry without each of that entry's bundles.
//  2. It deletes a bundle only once the log's cut has passed the last log time at which the bundle could be named.
//     That holds also for one that the log has not named, and after the node has left the group: its map may be out of date.
//  3. After each start it reads the log from the cut, and counts as whole only once it has read back or fetched every bundle there.
package holder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/consensus/feed"
	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/bundles"
	"readgate/internal/storage/pebbledb"
)

// Config is what a Holder needs.
type Config struct {
	Self      cluster.Node
	Env       pebbledb.Env
	RPC       *rpc.Endpoint
	Directory *cluster.Directory
	Feeds     *feed.Source
	// Tick returns the node's tick, and LowDisk reports whether its disk is nearly full.
	Tick    func() time.Duration
	LowDisk func() bool
	// LogBytes is the log's budget, which holds for bundles too.
	LogBytes int64
	// CacheBytes is the memory for the newest bundles, and again for the newest rulings.
	CacheBytes   int
	SegmentBytes int64
}

// A Holder has the bundles of all the node's groups.
type Holder struct {
	Config
	store *bundles.Store
	// ledger is nil while the node has no group and no bundle.
	ledger atomic.Pointer[ledger]
	// stray wakes follow for a bundle that has come without a ledger, and doubted wakes repair.
	stray, doubted chan struct{}

	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open opens the bundles on disk and registers the holder's handlers. Call Start once the endpoint has started.
func Open(cfg Config) (*Holder, error) {
	store, err := bundles.Open(cfg.Env, cfg.CacheBytes, cfg.SegmentBytes)
	if err != nil {
		return nil, err
	}
	h := &Holder{Config: cfg, store: store, stray: make(chan struct{}, 1), doubted: make(chan struct{}, 1)}
	h.Feeds.ServeGroup = h.serve
	rpc.OnNotice(h.RPC, rpc.Bundle, h.onCopy)
	rpc.OnCall(h.RPC, rpc.Bundles, h.lend)
	return h, nil
}

// Start begins the holder's background work.
func (h *Holder) Start() {
	ctx, stop := context.WithCancel(context.Background())
	h.stop = stop
	h.workers.Go(func() { h.follow(ctx) })
	h.workers.Go(func() { h.repair(ctx) })
}

// Stop ends the background work.
func (h *Holder) Stop() {
	h.stop()
	h.workers.Wait()
}

// Close closes the files. Nothing may be using the holder.
func (h *Holder) Close() error { return h.store.Close() }

// Wipe is bundles.Store.Wipe.
func (h *Holder) Wipe(ctx context.Context) error { return h.store.Wipe(ctx) }

// onCopy stores a relay's new bundle.
func (h *Holder) onCopy(relay string, c *protocol.Copy) {
	if !h.takes(c) {
		return
	}
	h.store.Put(&c.Name, c.Bundle, func() {
		h.RPC.NotifyWith(transport.Now, relay, rpc.Stored, &protocol.Stored{Relay: c.Name.Relay, Number: c.Name.Number, Incarnation: h.Self.Incarnation})
	})
	if h.ledger.Load() == nil {
		signal(h.stray)
	}
}

// takes reports whether the holder stores a bundle. It does not if that is damaged, has expired, or has no room.
// Relays go on storing bundles while the leader sheds operations, so only this check bounds the disk then.
func (h *Holder) takes(c *protocol.Copy) bool {
	if l := h.ledger.Load(); l != nil && c.Name.Born < l.expiredBefore() {
		return false
	}
	return c.Whole() && !h.LowDisk() && h.store.DiskBytes() < 3*h.LogBytes+blob.SlackSegments*blob.ReusableBytes(h.SegmentBytes)
}

// Holdings fills in what a report says about groups. It answers to the node's
// present map, which is no earlier than the one whose epoch is in the report.
func (h *Holder) Holdings(r *cluster.Report) {
	l, m := h.ledger.Load(), h.Directory.Map()
	if l == nil {
		return
	}
	r.BundleBytes = l.neededBytes()
	// Until the map has this incarnation, the log may name more bundles on the word of an earlier one.
	if n := m.Node(h.Self.ID); n == nil || n.Incarnation != h.Self.Incarnation {
		return
	}
	for _, id := range m.GroupsOf(h.Self.ID) {
		if l.whole(m.Group(id), h.Self.ID, h.Directory.Stamp().Position) {
			r.WholeGroups = append(r.WholeGroups, id)
		}
	}
}

// Usage is what a holder has.
type Usage struct {
	// Whole is set if it lacks nothing of the groups that the map gives it.
	Whole     bool
	DiskBytes int64
	// Missing counts the bundles that the log names, and that it has yet to find on its disk or fetch.
	Missing int
}

// Usage returns the holder's present state.
func (h *Holder) Usage() Usage {
	var r cluster.Report
	h.Holdings(&r)
	m := h.Directory.Map()
	u := Usage{Whole: m == nil || len(r.WholeGroups) == len(m.GroupsOf(h.Self.ID)), DiskBytes: h.store.DiskBytes()}
	if l := h.ledger.Load(); l != nil {
		u.Missing = len(l.overdue())
	}
	return u
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
