package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"readgate/internal/base/wait"
)

// Follower returns the last node that does not lead.
func (c *Cluster) Follower(ctx context.Context) (int, error) {
	var status struct{ Leader int }
	err := GetJSON(ctx, c.Nodes[0].URL+"/v1/cluster", &status)
	if last := len(c.Nodes) - 1; last != status.Leader {
		return last, err
	}
	return len(c.Nodes) - 2, err
}

// Kill ends a node's process as a crash would, and waits until it has gone.
func (c *Cluster) Kill(ctx context.Context, node int) error {
	if err := syscall.Kill(c.Nodes[node].PID, syscall.SIGKILL); err != nil {
		return err
	}
	for syscall.Kill(c.Nodes[node].PID, 0) == nil && ctx.Err() == nil {
		wait.For(ctx, 10*time.Millisecond)
	}
	return ctx.Err()
}

// Wipe kills a node and empties its directory.
func (c *Cluster) Wipe(ctx context.Context, node int) error {
	if err := c.Kill(ctx, node); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(c.Nodes[node].Dir), os.Mkdir(c.Nodes[node].Dir, 0o700))
}

// StartNode starts a node that has been killed. It ends with the cluster.
func (r *Rig) StartNode(ctx context.Context, c *Cluster, node int) error {
	logFile, err := r.Log("restarted")
	if err != nil {
		return err
	}
	defer logFile.Close()
	cmd := Pinned(context.WithoutCancel(ctx), r.ServerCPUs, c.Nodes[node].Command...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting node %d again: %w", node, err)
	}
	exited, haltOthers := make(chan struct{}), c.Halt
	go func() {
		defer close(exited)
		_ = cmd.Wait() // it reports the signal
	}()
	c.Nodes[node].PID = cmd.Process.Pid
	c.Halt = func() {
		_ = cmd.Process.Kill() // it may have been killed before
		<-exited
		haltOthers()
	}
	return nil
}
