package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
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
	if err := cl.Kill(ctx, leader); err != nil {
		return err
	}
	if !wait.For(ctx, c.duration/4) {
		return ctx.Err()
	}
	if err := c.StartNode(ctx, cl.Cluster, leader); err != nil {
		return err
	}
	restarted := time.Now()
	if err := cl.awaitReady(ctx, leader); err != nil {
		return err
	}
	log.Printf("the killed leader was ready %.1f s after its restart", time.Since(restarted).Seconds())
	return nil
}

// A stuttering node is paused for a third of the time.
const stutterPause, stutterRun = 100 * time.Millisecond, 200 * time.Millisecond

// chooseBadNodes picks the last two that are no members of the sequencer. They are in different
// zones, so some partitions have only one sound replica.
func (cl *cluster) chooseBadNodes(ctx context.Context) (bad []int, _ error) {
	status, err := cl.status(ctx)
	for _, n := range slices.Backward(status.Nodes) {
		if !n.Sequencer && (len(bad) == 0 || len(bad) == 1 && (n.Zone == "" || n.Zone != status.Nodes[bad[0]].Zone)) {
			bad = append(bad, int(n.ID))
		}
	}
	if err == nil && len(bad) < 2 {
		err = errors.New("--bad-nodes needs two nodes besides the sequencer's members")
	}
	return bad, err
}

// stutter pauses a node again and again for the measured time.
func (c *comparison) stutter(ctx context.Context, pid int) error {
	for end := time.Now().Add(c.duration); time.Now().Before(end) && wait.For(ctx, stutterRun); {
		err := syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(stutterPause)
		if err := errors.Join(err, syscall.Kill(pid, syscall.SIGCONT)); err != nil {
			return err
		}
	}
	return nil
}

// review prints the waits of the largest group on the sound nodes, and what each of those nodes holds.
func (cl *cluster) review(ctx context.Context, workload, timeline string) error {
	w, err := swarm.Load(workload)
	if err != nil {
		return err
	}
	review := swarm.Review{ExceptNodes: cl.bad, WindowSeconds: 10}
	for name, g := range w.Groups {
		if g == w.LargestGroup() {
			review.Group = name
		}
	}
	for i, n := range cl.Nodes {
		if status, err := cl.statusOf(ctx, i); err == nil {
			u := status.Usage
			fmt.Printf("node %2d has %4d MB on disk: %4d of log, %4d of database, %4d of blobs; its sessions take %4d MB\n",
				i, rig.DiskBytes(n.Dir)/1e6, u.LogBytes/1e6, u.DatabaseBytes/1e6, u.BlobBytes/1e6, u.SessionBytes/1e6)
		}
	}
	fmt.Printf("node %d was dead, and node %d stuttered; these are the waits of group %s on the others\n", cl.bad[0], cl.bad[1], review.Group)
	if err := review.Add(timeline); err != nil {
		return err
	}
	return review.WriteText(os.Stdout)
}
