package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/gateway"
	"readgate/internal/replica"
)

// A purge's event reaches only its shard's replicas. But any node may have that content: in its caches, in the log or a bundle, or in the
// garbage of a partition that it once held. So each purge also writes readgate.PurgesShard, and every node watches that shard's version.

const (
	// purgeLookEvery grows by as much for each nodesPerLook nodes, since they all ask the same replicas.
	purgeLookEvery, nodesPerLook = time.Second, 64
	// A look for blobs reads the lists of all of them.
	blobLookEvery = 10 * time.Second
)

// A wiper rids a node of purged content.
type wiper struct {
	// awaits says what the wipe under way is waiting for, if there is one.
	awaits atomic.Pointer[string]
}

// run wipes a node after each purge, until ctx ends. A wipe may wait for as long as another node is away, so a later purge starts it afresh.
func (w *wiper) run(ctx context.Context, n *Node) {
	store := replica.WiperOf(n.store)
	purged, erasures, every := store.Wiped(), int64(0), purgeLookEvery
	var wiping sync.WaitGroup
	stop := func() {}
	for wait.For(ctx, every) {
		m := n.directory.Map()
		if m == nil || n.directory.Version() < readgate.PurgeVersion {
			continue
		}
		every = purgeLookEvery * time.Duration(1+len(m.Nodes)/nodesPerLook)
		latest, erased := max(purged, store.LatestPurge(ctx)), store.Erasures()
		if latest == 0 || latest == purged && erased == erasures {
			continue
		}
		stop()
		wiping.Wait()
		purged, erasures = latest, erased
		ctx, cancel := context.WithCancel(ctx)
		stop = cancel
		wiping.Go(func() {
			err := errors.Join(store.SetWiped(0), w.wipe(ctx, n, latest))
			for ; err != nil && wait.For(ctx, blobLookEvery); err = w.wipe(ctx, n, latest) {
				n.cfg.Logger.Warn("could not wipe purged content from the disk; it will try again", "error", err)
			}
			if err == nil && store.Erasures() == erased && store.SetWiped(latest) == nil {
				//sim:probe node wiped
				n.cfg.Logger.Info("no purged content is left on this node", "position", latest)
				w.awaits.Store(nil)
			}
		})
	}
	stop()
	wiping.Wait()
}

func (w *wiper) wipe(ctx context.Context, n *Node, purged readgate.Position) error {
	store := replica.WiperOf(n.store)
	uncache := func() {
		store.Uncache(purged)
		gateway.ForgetTexts(n.gateway)
	}
	await := func(what string, every time.Duration, done func() bool) {
		for w.awaits.Store(&what); ctx.Err() == nil && !done(); {
			wait.For(ctx, every)
		}
	}
	uncache()
	var index uint64
	await("its replicas to erase it", purgeLookEvery, func() (erased bool) {
		index, erased = store.Erased(purged)
		return erased
	})
	await("a move or a sweep of its blobs to end", blobLookEvery, func() bool { return !store.KeepsBlobs(ctx) })
	w.awaits.Store(new("its files to be rewritten, which takes some free room"))
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err := store.WipeFiles(ctx); err != nil {
		return err
	}
	uncache() // a load that was under way may have put a version back
	// Until the cut has passed the purge, the node may be sent those entries again, as a new member or holder.
	await("the log to be cut, which a node that is down puts off", purgeLookEvery, func() bool {
		cut, m := n.directory.Cut()
		if m.Arrears != nil { // whose copy may have them too
			index = max(index, m.Arrears.Last)
		}
		return cut >= index && m.Arrears == nil
	})
	//sim:plant purge-spares-log true
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(n.log.Wipe(ctx), n.holder.Wipe(ctx))
}
