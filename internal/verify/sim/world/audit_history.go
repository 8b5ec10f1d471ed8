package world

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"readgate"
	"readgate/internal/node"
	"readgate/internal/replica"
	"readgate/internal/verify/history"
)

// auditHistory checks that every replica of a shard has each of its versions back to the horizon, and that they agree on where that is.
func (w *world) auditHistory() {
	if w.lostVersions {
		w.failf("a horizon has moved past lost versions, though most replicas always had their data")
	}
	seen := map[string][]readgate.Position{}
	for _, conn := range w.dialed {
		for _, x := range conn.exchanges {
			if x.Kind == history.Get && x.Status == http.StatusOK {
				seen[x.Shard] = append(seen[x.Shard], x.Version)
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(seen)) {
		var changes []readgate.Change
		w.await("a shard's history", func() bool {
			var err error
			return pick(w.hosts...).call(serverDeadline, func(ctx context.Context, n *node.Node) { changes, err = n.Gateway().History(ctx, shard) }) && err == nil
		})
		w.await("the replicas of "+shard+" to have all its versions back to one horizon", func() bool { return w.keepsHistory(shard, seen[shard], changes) })
	}
}

// keepsHistory takes the versions that agents have read, and a history that may reach further back than the horizon.
func (w *world) keepsHistory(shard string, seen []readgate.Position, changes []readgate.Change) bool {
	id, kept, horizons := readgate.ShardID(shard), true, map[readgate.Position]bool{}
	for _, h := range w.hosts {
		h.call(time.Second, func(_ context.Context, n *node.Node) {
			store := n.Gateway().Partitions
			horizon, held := store.Horizon(id)
			if !held {
				return
			}
			horizons[horizon] = true
			promised := slices.DeleteFunc(slices.Clone(seen), func(version readgate.Position) bool { return version < horizon })
			for _, change := range changes {
				if promised = append(promised, change.Version); change.Version <= horizon {
					break
				}
			}
			slices.Sort(promised)
			for _, version := range slices.Compact(promised) {
				if _, err := store.LocalContent(replica.ContentRequest{Shard: id, Want: version}); err != nil {
					w.tracef("%v has the horizon %d, and version %d of %s gives: %v", h, horizon, version, shard, err)
					kept = false
				}
				w.reach("old version audited")
			}
		})
	}
	return kept && len(horizons) <= 1
}
