package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"syscall"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

// killLeader kills the sequencer's leader a quarter into the measured time and
// starts it again at the half, so that a run sees the loss, the absence and the catching up.
func (c *comparison) killLeader(ctx context.Context, cl *cluster, start time.Time) error {
	if !wait.For(ctx, time.Until(start.Add(c.warmup+c.duration/4))) {
		return ctx.Err()
	}
	var status struct{ Leader int }
	if err := rig.GetJSON(ctx, cl.Nodes[0].URL+"/v1/cluster", &status); err != nil {
		return err
	}
	if status.Leader < 0 {
		return errors.New("there is no leader to kill")
	}
	leader := cl.Nodes[status.Leader]
	if err := syscall.Kill(leader.PID, syscall.SIGKILL); err != nil {
		return err
	}
	if !wait.For(ctx, c.duration/4) {
		return ctx.Err()
	}
	if err := c.restart(ctx, cl, leader.Command); err != nil {
		return err
	}
	restarted := time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.duration)
	defer cancel()
	for !ready(ctx, leader) {
		if !wait.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("waiting for the killed leader to catch up: %w", ctx.Err())
		}
	}
	log.Printf("the killed leader was ready %.1f s after its restart", time.Since(restarted).Seconds())
	return nil
}

// restart runs a node's command until the cluster is stopped.
func (c *comparison) restart(ctx context.Context, cl *cluster, argv []string) error {
	logFile, err := c.Log("restarted")
	if err != nil {
		return err
	}
	defer logFile.Close()
	cmd := rig.Pinned(ctx, c.ServerCPUs, argv...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		return err
	}
	stopOthers := cl.Stop
	cl.Stop = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		stopOthers()
	}
	return nil
}

func ready(ctx context.Context, node swarm.Member) bool {
	_, err := rig.Get(ctx, node.URL+"/readyz")
	return err == nil
}
