package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

// runFollowers keeps one running until ctx ends. Each ends by SIGKILL.
func (b *bench) runFollowers(ctx context.Context) error {
	logFile, err := b.Log("follower")
	if err != nil {
		return err
	}
	defer logFile.Close()
	var cpu time.Duration
	var mostKiB int64
	lives, began := 0, time.Now()
	for ; ctx.Err() == nil; lives++ {
		life, kill := context.WithCancel(ctx)
		if b.killEvery > 0 {
			time.AfterFunc(time.Duration(rand.ExpFloat64()*float64(b.killEvery)), kill)
		}
		argv := []string{b.Program, "backup", "--follow", b.place, "--url", b.cluster.Nodes[0].URL, "--other-urls", b.url()}
		cmd := rig.Pinned(life, b.AgentCPUs, slices.Concat(argv, b.followerFlags)...)
		cmd.Stderr, cmd.Cancel = logFile, func() error { return cmd.Process.Kill() }
		err := cmd.Start()
		if b.follower.Store(cmd.Process); err == nil {
			err = cmd.Wait()
		}
		killed := life.Err() != nil
		if kill(); !killed {
			return fmt.Errorf("the follower ended by itself: %w; see %s", err, logFile.Name())
		}
		if state := cmd.ProcessState; state != nil {
			cpu, mostKiB = cpu+state.UserTime()+state.SystemTime(), max(mostKiB, state.SysUsage().(*syscall.Rusage).Maxrss)
		}
	}
	fmt.Printf("follower: %d lives, %.1f s of CPU in %.0f s, %d MiB at most\n", lives, cpu.Seconds(), time.Since(began).Seconds(), mostKiB>>10)
	return nil
}

// awaitFollower waits for the cluster's metrics to show a backup that is up to date, and prints how long that took.
func (b *bench) awaitFollower(ctx context.Context, what string) error {
	const freshSeconds = 3 // summed over the replicas
	for began := time.Now(); wait.For(ctx, 100*time.Millisecond); {
		if age, _ := b.cluster.Sum(ctx, "readgate_backup_age_seconds"); age > 0 && age < freshSeconds {
			fmt.Printf("%s: %.1f s\n", what, time.Since(began).Seconds())
			break
		}
	}
	return ctx.Err()
}

var nodeFaults = map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}

// failNode takes the follower's node away for good, if that was asked for.
func (b *bench) failNode(ctx context.Context, after time.Duration) error {
	if b.nodeFault == "" || !wait.For(ctx, after) {
		return nil
	}
	return syscall.Kill(b.cluster.Nodes[0].PID, nodeFaults[b.nodeFault])
}
