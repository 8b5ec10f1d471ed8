package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

// A wipe is the loss of one follower's process and disk.
type wipe struct {
	node int
	// rebuilt has how long the node took to be ready again, once it is.
	rebuilt chan time.Duration
	stop    func()
}

// wipeFollower kills the last node that does not lead, and starts it again on an empty directory.
func (s *soak) wipeFollower(ctx context.Context, cluster *rig.Cluster) (*wipe, error) {
	var status struct{ Leader int }
	if err := rig.GetJSON(ctx, cluster.Nodes[0].URL+"/v1/cluster", &status); err != nil {
		return nil, err
	}
	w := &wipe{node: len(cluster.Nodes) - 1, rebuilt: make(chan time.Duration, 1)}
	if w.node == status.Leader {
		w.node--
	}
	member := cluster.Nodes[w.node]
	log.Printf("wiping node %d", w.node)
	if err := syscall.Kill(member.PID, syscall.SIGKILL); err != nil {
		return nil, err
	}
	for syscall.Kill(member.PID, 0) == nil {
		if !wait.For(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	if err := errors.Join(os.RemoveAll(member.Dir), os.Mkdir(member.Dir, 0o700)); err != nil {
		return nil, err
	}
	logFile, err := s.Log("wiped")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	cmd, began := rig.Pinned(running, s.ServerCPUs, member.Command...), time.Now()
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		cancel()
		return nil, fmt.Errorf("starting node %d again: %w", w.node, err)
	}
	w.stop = func() {
		cancel()
		_ = cmd.Wait() // it reports the signal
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
