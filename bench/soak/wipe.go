package main

import (
	"context"
	"log"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

// A wipe is the loss of one follower's process and disk.
type wipe struct {
	node int
	// rebuilt has how long the node took to be ready again, once it is.
	rebuilt chan time.Duration
}

// wipeFollower kills the last node that does not lead, and starts it again on an empty directory.
func (s *soak) wipeFollower(ctx context.Context, cluster *rig.Cluster) (*wipe, error) {
	node, err := cluster.Follower(ctx)
	if err != nil {
		return nil, err
	}
	log.Printf("wiping node %d", node)
	if err := cluster.Wipe(ctx, node); err != nil {
		return nil, err
	}
	w, member, began := &wipe{node: node, rebuilt: make(chan time.Duration, 1)}, cluster.Nodes[node], time.Now()
	if err := s.StartNode(ctx, cluster, node); err != nil {
		return nil, err
	}
	go func() {
		for wait.For(ctx, time.Second) {
			if _, err := rig.Get(ctx, member.URL+"/readyz"); err == nil {
				w.rebuilt <- time.Since(began).Round(time.Second)
				return
			}
		}
	}()
	return w, nil
}

// judge is called as the load ends, since an idle cluster would finish a rebuild that a busy one never does.
func (w *wipe) judge(f *findings) {
	select {
	case took := <-w.rebuilt:
		f.add(true, "node %d was wiped, and was ready again after %v", w.node, took)
	default:
		f.add(false, "node %d was wiped, and was not ready again while the load lasted", w.node)
	}
}
