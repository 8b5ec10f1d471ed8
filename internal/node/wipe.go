package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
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

func lookEvery(m *cluster.Map) time.Duration {
	return purgeLookEvery * time.Duration(1+len(m.Nodes)/nodesPerLook)
}

// A wiper rids a node of purged content.
type wiper struct {
	// done is the last wipe that has ended.
	done atomic.Pointer[wipeMark]
	// awaits says what the wipe under way is waiting for, if there is one.
	awaits atomic.Pointer[string]
}

// A wipeMark is what a wipe is for: a purge, and what had come to the node's files by its start.
type wipeMark struct {
	purged   readgate.Position
	erasures int64
}

// due returns what a wipe would be for if it began now.
func (w *wiper) due(n *Node) wipeMark {
	store := replica.WiperOf(n.store)
	return wipeMark{store.Heard(), store.Erasures()}
}

// awaited returns what the node is waiting for, or "" if it is free of all the purges that it has heard of.
func (w *wiper) awaited(n *Node) string {
	if due := w.due(n); due.purged == 0 || due == *w.done.Load() && !replica.WiperOf(n.store).IsUnredacted(due.purged) {
		return ""
	}
	return *cmp.Or(w.awaits.Load(), new("its wipe to begin"))
}

// HearOfPurge has a node count itself as wiping from now on, unless it has been wiped for the purge at a position.
func HearOfPurge(n *Node, purged readgate.Position) { replica.WiperOf(n.store).Hear(purged) }

// LookForPurge has a node hear of every purge that was made before the call, if it can find out before ctx ends. It returns the latest that it knows.
func LookForPurge(ctx context.Context, n *Node) readgate.Position {
	store := replica.WiperOf(n.store)
	if _, led := n.directory.Leader(); led && n.directory.Map() != nil {
		if now, err := n.sequencer.Barrier(ctx); err == nil {
			store.Hear(store.LatestPurge(ctx, now))
		}
	}
	return store.Heard()
}

// start comes before the node serves.
func (w *wiper) start(n *Node) {
	w.done.Store(&wipeMark{purged: replica.WiperOf(n.store).Resume()})
}

// run wipes a node after each purge, until ctx ends. A wipe may wait for as long as another node is away, so a later purge starts it afresh.
func (w *wiper) run(ctx context.Context, n *Node) {
	store := replica.WiperOf(n.store)
	begun, every := *w.done.Load(), purgeLookEvery
	var heard readgate.Position
	var wiping sync.WaitGroup
	stop := func() {}
	for wait.For(ctx, every) {
		m := n.directory.Map()
		if m == nil {
			continue
		}
		every = lookEvery(m)
		store.Hear(store.LatestPurge(ctx, 0))
		if done := *w.done.Load(); done == w.due(n) {
			store.NoteUnredacted(done.purged)
		}
		due := w.due(n)
		if due.purged == 0 || due == begun {
			continue
		}
		stop()
		wiping.Wait()
		if begun = due; due.purged > heard {
			heard = due.purged
			store.Begin()
		}
		ctx, cancel := context.WithCancel(ctx)
		stop = cancel
		wiping.Go(func() {
			err := errors.Join(store.SetWiped(0), w.wipe(ctx, n, due.purged))
			for ; err != nil && wait.For(ctx, blobLookEvery); err = w.wipe(ctx, n, due.purged) {
				n.cfg.Logger.Warn("could not wipe purged content from the disk; it will try again", "error", err)
			}
			if err != nil {
				return
			}
			if store.NoteUnredacted(due.purged); store.Erasures() == due.erasures && store.SetWiped(due.purged) == nil {
				//sim:probe node wiped
				n.cfg.Logger.Info("no purged content is left on this node", "position", due.purged)
				w.done.Store(&due)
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
	var redacted readgate.Position
	await("every partition to take it out of its sessions", lookEvery(n.directory.Map()), func() bool {
		var err error
		redacted, err = store.Redact(ctx, purged)
		return err == nil
	})
	gateway.ForgetQuotes(n.gateway)
	var index uint64 // of the log, which has none of the content after that
	await("its replicas to erase it", purgeLookEvery, func() bool {
		index = cmp.Or(index, n.directory.IndexAfter(redacted))
		return index != 0 && store.Erased(purged)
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
