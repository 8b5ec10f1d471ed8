package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/verify/swarm"
)

// measure makes one run, and fills in r. If the history breaks the contract, there is both a report and an error.
func (c *comparison) measure(ctx context.Context, cl *cluster, r *run, load float64) error {
	base := filepath.Join(c.OutDir, fmt.Sprintf("%s-%s-round%d-load%g", filepath.Base(r.workload), r.system, r.round, load))
	_ = os.Remove(base + ".json") // an earlier comparison's report must not pass for this one's
	argv := []string{
		c.Program, "swarm", "--cluster", cl.File(), "--workload", r.workload, "--load", fmt.Sprint(load),
		"--duration", c.duration.String(), "--warmup", c.warmup.String(), "--seed", fmt.Sprint(r.round), "--json", base + ".json",
	}
	if c.check && r.system != floor {
		argv = append(argv, "--check")
	} else {
		argv = append(argv, "--history", os.DevNull) // the agents do the same work as in a checked run
	}
	if cl.seeded {
		argv = append(argv, "--no-seed")
	}

	if c.badNodes {
		var err error
		if cl.bad, err = cl.chooseBadNodes(ctx); err != nil {
			return err
		}
		argv = append(argv, "--timeline", base+".timeline")
	}

	var beside errgroup.Group
	output, err := c.runSwarm(ctx, slices.Concat(argv, cl.swarmArgs, c.swarmArgs), func() {
		log.Printf("measuring %s on %s", r.workload, r.system) // the moment to start a profiler
		if c.fail && !cl.seeded {
			beside.Go(func() error { return c.killLeader(ctx, cl) })
		}
		if c.badNodes {
			beside.Go(func() error { return cl.Kill(ctx, cl.bad[0]) })
			beside.Go(func() error { return c.stutter(ctx, cl.Nodes[cl.bad[1]].PID) })
		}
		if c.outage > 0 {
			beside.Go(func() error { return c.pauseMembers(ctx, cl) })
		}
		if c.traffic {
			beside.Go(func() (err error) {
				r.traffic, err = c.watchTraffic(ctx, cl)
				return err
			})
		}
		if c.profile {
			beside.Go(func() error { return c.saveProfiles(ctx, cl, base) })
		}
	})
	cl.seeded = true
	if err = errors.Join(err, os.WriteFile(base+".txt", output, 0o644)); err != nil {
		err = fmt.Errorf("%w; see %s.txt", err, base)
	}
	err = errors.Join(err, beside.Wait())
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if c.badNodes {
		err = errors.Join(err, cl.review(ctx, r.workload, base+".timeline"))
	}
	var readErr error
	r.Report, readErr = swarm.ReadReport(base + ".json")
	if c.outage > 0 && readErr == nil {
		readErr = c.judgeReturn(r.Report)
	}
	return errors.Join(err, readErr)
}

// runSwarm returns all that the swarm prints, and calls onMeasuring when its warm-up ends.
func (c *comparison) runSwarm(ctx context.Context, argv []string, onMeasuring func()) ([]byte, error) {
	cmd := rig.Pinned(ctx, c.AgentCPUs, argv...)
	pipe, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var output bytes.Buffer
	printed := io.TeeReader(pipe, &output)
	for lines := bufio.NewScanner(printed); lines.Scan(); {
		if lines.Text() == swarm.MeasuringLine {
			onMeasuring()
			break
		}
	}
	_, err = io.Copy(io.Discard, printed)
	return output.Bytes(), errors.Join(err, cmd.Wait())
}

// saveProfiles keeps each node's CPU profile of the measured seconds. A node
// that gives none, such as a killed leader, does not spoil the run.
func (c *comparison) saveProfiles(ctx context.Context, cl *cluster, base string) error {
	leader, err := cl.leader(ctx)
	if err != nil {
		return err
	}
	log.Printf("profiling into %s-node*.pprof; node %d leads", base, leader)
	var saving errgroup.Group
	for i := range cl.Nodes {
		saving.Go(func() error {
			profile, err := cl.get(ctx, i, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", c.duration.Seconds()))
			if err != nil {
				log.Printf("node %d gave no profile: %v", i, err)
			}
			return os.WriteFile(fmt.Sprintf("%s-node%d.pprof", base, i), profile, 0o644)
		})
	}
	return saving.Wait()
}
