package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

// outageWindowSeconds is the step in which a cluster's return is timed.
const outageWindowSeconds = 10

// pauseMembers stops all of the sequencer's members for the time of the outage.
func (c *comparison) pauseMembers(ctx context.Context, cl *cluster) error {
	status, err := cl.status(ctx)
	signal := func(s syscall.Signal) {
		for _, n := range status.Nodes {
			if n.Sequencer {
				err = errors.Join(err, syscall.Kill(cl.Nodes[n.ID].PID, s))
			}
		}
	}
	signal(syscall.SIGSTOP)
	wait.For(ctx, c.outage)
	signal(syscall.SIGCONT)
	return err
}

// judgeReturn prints what the largest group saw after an outage, and fails unless it ended within the promised times.
func (c *comparison) judgeReturn(r *swarm.Report) error {
	var agents *swarm.GroupReport
	for _, g := range r.Groups {
		if agents == nil || g.Agents > agents.Agents {
			agents = g
		}
	}
	back := 0
	for from := 0; from+outageWindowSeconds <= r.Seconds; from += outageWindowSeconds {
		s := agents.Between(r.WarmupSeconds+from, r.WarmupSeconds+from+outageWindowSeconds)
		fmt.Printf("from %3d s: %5.0f accepts/s of %.0f attempts offered, p99s of %5.0f and %5.0f ms, %d given up\n",
			from, s.AcceptsPerSecond, s.OfferedPerSecond, s.Read.P99Millis, s.Commit.P99Millis, s.Failed)
		if s.AcceptsPerSecond == 0 || s.Failed > 0 || s.Read.P99Millis > swarm.PromisedReadP99Millis || s.Commit.P99Millis > swarm.PromisedCommitP99Millis {
			back = from + outageWindowSeconds
		}
	}
	if back+outageWindowSeconds > r.Seconds {
		return errors.New("it did not come back from the outage")
	}
	fmt.Printf("the promised times were back %.0f s after the outage\n", float64(back)-c.outage.Seconds())
	return nil
}
