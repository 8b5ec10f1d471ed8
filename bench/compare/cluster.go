package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"readgate/bench/internal/rig"
	"readgate/internal/verify/swarm"
)

// A system is a build of readgate, or one of the baselines.
type system struct {
	name    string
	program string // empty for a baseline
}

// floor serves the same bytes and keeps no promise, so its history is not checked.
const floor = "floor"

func parseSystem(spec, program string) system {
	if name, path, ok := strings.Cut(spec, "="); ok {
		return system{name, path}
	}
	if spec == "readgate" {
		return system{spec, program}
	}
	return system{name: spec}
}

type cluster struct {
	*rig.Cluster
	seeded bool
}

func (c *comparison) start(ctx context.Context, s system) (*cluster, error) {
	started, err := c.Start(ctx, s.name, func(dir string) []string {
		argv := []string{"bench/peers/up.sh", s.name, dir, fmt.Sprint(c.Port)}
		if s.program != "" {
			argv = c.Up(s.program, dir)
		}
		return append(argv, "--read-scope", c.scope)
	})
	return &cluster{Cluster: started}, err
}

// swarm makes one run. If its history breaks the contract, there is both a report and an error.
func (c *comparison) swarm(ctx context.Context, cl *cluster, r run, load float64) (*swarm.Report, error) {
	base := filepath.Join(c.OutDir, fmt.Sprintf("%s-%s-round%d-load%g", filepath.Base(r.workload), r.system, r.round, load))
	argv := []string{
		c.Program, "swarm", "--cluster", cl.File(), "--workload", r.workload, "--load", fmt.Sprint(load),
		"--duration", c.duration.String(), "--warmup", c.warmup.String(), "--seed", fmt.Sprint(r.round), "--json", base + ".json",
	}
	if r.system == floor {
		argv = append(argv, "--history", os.DevNull) // the agents do the same work as against the others
	} else {
		argv = append(argv, "--check")
	}
	failure := make(chan error, 1)
	if c.fail && !cl.seeded {
		// Seeding takes an unknown time, and the kill must fall at a known one.
		seed := []string{c.Program, "swarm", "--cluster", cl.File(), "--workload", r.workload, "--seed", fmt.Sprint(r.round), "--seed-only"}
		if output, err := rig.Pinned(ctx, c.AgentCPUs, slices.Concat(seed, c.swarmArgs)...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("seeding: %w\n%s", err, output)
		}
		start := time.Now().Add(rig.SwarmSetUp)
		argv, cl.seeded = append(argv, "--start-at", start.Format(time.RFC3339Nano)), true
		go func() { failure <- c.killLeader(ctx, cl, start) }()
	} else {
		failure <- nil
	}
	if cl.seeded {
		argv = append(argv, "--no-seed")
	}
	cl.seeded = true
	_ = os.Remove(base + ".json") // an earlier comparison's report must not pass for this one's
	output, err := rig.Pinned(ctx, c.AgentCPUs, slices.Concat(argv, c.swarmArgs)...).CombinedOutput()
	if err = errors.Join(err, os.WriteFile(base+".txt", output, 0o644)); err != nil {
		err = fmt.Errorf("%w; see %s.txt", err, base)
	}
	err = errors.Join(err, <-failure)
	report, readErr := swarm.ReadReport(base + ".json")
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return report, errors.Join(err, readErr)
}
