package main

import (
	"context"
	"errors"
	"log"
	"syscall"
	"time"

	"readgate/internal/base/wait"
)

// killLeader kills the sequencer's leader a quarter into the measured time and
// starts it again at the half, so that a run sees the loss, the absence and the catching up.
func (c *comparison) killLeader(ctx context.Context, cl *cluster) error {
	if !wait.For(ctx, c.duration/4) {
		return ctx.Err()
	}
	leader, err := cl.leader(ctx)
	if err != nil {
		return err
	}
	if leader < 0 {
		return errors.New("there is no leader to kill")
	}
	if err := syscall.Kill(cl.Nodes[leader].PID, syscall.SIGKILL); err != nil {
		return err
	}
	if !wait.For(ctx, c.duration/4) {
		return ctx.Err()
	}
	if err := c.startNode(ctx, cl, leader); err != nil {
		return err
	}
	restarted := time.Now()
	if err := cl.awaitReady(ctx, leader); err != nil {
		return err
	}
	log.Printf("the killed leader was ready %.1f s after its restart", time.Since(restarted).Seconds())
	return nil
}
