package world

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"readgate/internal/consensus/protocol"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/storage/bundles"
	"readgate/internal/storage/pebbledb"
)

// A namedBundles is what a leader's log names after its cut.
type namedBundles struct {
	leader  cluster.Leader
	cluster *cluster.Map
	names   []bundle.Name
}

// restPerBundle keeps a log that is not being cut from making a run's cost quadratic.
const restPerBundle = 2 * time.Millisecond

// auditBundles keeps checking that each bundle which the log needs is synced on a majority of its holders.
// A bundle with too few copies is seldom the one that the next lost disk takes, so no history would show it.
func (w *world) auditBundles() {
	for ; !w.tormented; time.Sleep(spread(100*time.Millisecond, 2*time.Second)) {
		for _, h := range w.hosts {
			if before := h.readLog(); len(before.names) > 0 {
				w.countCopies(h, before)
				time.Sleep(time.Duration(len(before.names)) * restPerBundle)
			}
		}
	}
}

// readLog returns nothing unless the host leads.
func (h *host) readLog() namedBundles {
	var named namedBundles
	returned := h.call(time.Second, func(ctx context.Context, n *node.Node) {
		store, m := n.Gateway().Partitions, n.Map()
		leader, _ := store.Directory.Leader()
		if leader.Node != h.id || len(m.Groups) == 0 {
			return
		}
		if _, err := n.Gateway().Sequencer.Barrier(ctx); err != nil { // its log now has any cut that a holder has heard of
			return
		}
		var groups []cluster.GroupID
		for _, g := range m.Groups {
			groups = append(groups, g.ID)
		}
		log, err := store.Peer.Feeds().Feed().Rulings(ctx, 0, groups...)
		if still, _ := store.Directory.Leader(); err != nil || log.More || still != leader || n.Map() != m {
			return
		}
		named.leader, named.cluster = leader, m
		var cut uint64
		for _, e := range slices.Backward(log.Entries) {
			if len(e.Batch) > 0 {
				cut = max(cut, event.Open(e.Batch).Header.Cut)
			}
			for _, p := range e.Parts {
				if p.Bundle.Name != nil && e.Index > cut {
					named.names = append(named.names, *p.Bundle.Name)
				}
			}
		}
	})
	if !returned {
		return namedBundles{}
	}
	return named
}

func (w *world) countCopies(leader *host, before namedBundles) {
	for _, name := range before.names {
		if before.cluster.Group(name.Group) == nil {
			w.failf("the log names %+v, whose group has left the map", name)
		}
	}
	holders := func(name bundle.Name) []cluster.NodeID { return before.cluster.Group(name.Group).Replicas }
	lacking, twinned := map[bundle.Name][]*host{}, false
	for _, h := range w.hosts {
		own := slices.DeleteFunc(slices.Clone(before.names), func(name bundle.Name) bool { return !slices.Contains(holders(name), h.id) })
		for _, name := range h.lacks(own) {
			lacking[name], twinned = append(lacking[name], h), twinned || w.twinned
		}
	}
	after := leader.readLog()
	if after.leader != before.leader || after.cluster != before.cluster || twinned || w.tormented {
		return
	}
	w.reach("copies of bundles counted")
	for _, name := range after.names {
		if len(lacking[name]) > 0 && 2*len(lacking[name]) >= len(holders(name)) {
			w.failf("the log names %+v, and of its holders %v, %v lack it", name, holders(name), lacking[name])
		}
	}
}

// lacks returns those of some bundles that the host has not synced, or that its node would not give.
// One that has lost data is excused until it says that it has recovered.
func (h *host) lacks(names protocol.Wanted) []bundle.Name {
	if len(names) == 0 || h.lost || h.tainted {
		return nil
	}
	env := pebbledb.Env{FS: h.disk.image(), Dir: dataDir, Logger: slog.New(slog.DiscardHandler)}
	store := must(bundles.Open(env.In(node.BundlesDir), 0, h.config.SegmentBytes))
	defer store.Close()
	var lent protocol.Lent
	var err error
	answered := h.call(time.Second, func(ctx context.Context, n *node.Node) {
		err = n.Gateway().Partitions.RPC.Call(ctx, time.Second, h.name, rpc.Bundles, &names, &lent)
	}) && err == nil && !h.tainted
	given := map[bundle.Name]bool{}
	for i := 0; answered && i < len(lent); i++ {
		given[lent[i].Name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name bundle.Name) bool { return store.Sound(&name) && (given[name] || !answered) })
}
