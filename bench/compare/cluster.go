package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"readgate/internal/swarm"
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

// A cluster is a running system.
type cluster struct {
	dir    string
	seeded bool
	stop   func() // ends its processes and deletes its data
}

const (
	startTimeout = 10 * time.Minute // a baseline may have to be installed first
	stopTimeout  = time.Minute
	swarmSetUp   = 3 * time.Second // from a seeded swarm's launch until it can start
)

// pinned returns a command that runs on some CPUs only, and gets SIGTERM when ctx ends.
func pinned(ctx context.Context, cpus string, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", cpus}, argv...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	return cmd
}

func (c *comparison) start(ctx context.Context, s system) (*cluster, error) {
	logFile, err := os.OpenFile(filepath.Join(c.outDir, s.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	dir, err := os.MkdirTemp(c.dataDir, "readgate-compare-")
	if err != nil {
		return nil, err
	}
	argv := []string{"bench/peers/up.sh", s.name, dir, fmt.Sprint(c.port)}
	if s.program != "" {
		argv = []string{s.program, "up", "--nodes", fmt.Sprint(c.nodes), "--dir", dir, "--port", fmt.Sprint(c.port)}
	}
	ctx, cancel := context.WithCancel(ctx)
	cmd := pinned(ctx, c.serverCPUs, append(argv, "--read-scope", c.scope)...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	exited := make(chan struct{})
	var exitErr error
	go func() {
		defer close(exited)
		if exitErr = os.Chmod(dir, 0o755); exitErr == nil { // PostgreSQL may run as another user
			exitErr = cmd.Run()
		}
	}()
	cl := &cluster{dir: dir, stop: func() {
		cancel()
		<-exited
		_ = os.RemoveAll(dir)
		syscall.Sync() // or the next system pays for this one's dirty pages
	}}
	for deadline := time.After(startTimeout); err == nil; {
		select {
		case <-exited:
			err = errors.Join(errors.New("it stopped before it was ready"), exitErr)
		case <-deadline:
			err = errors.New("it never became ready")
		case <-time.After(100 * time.Millisecond):
			if _, err := swarm.ReadCluster(cl.file()); err == nil {
				return cl, nil
			}
		}
	}
	cl.stop()
	return nil, fmt.Errorf("%w; see %s", err, logFile.Name())
}

func (cl *cluster) file() string { return filepath.Join(cl.dir, "cluster.json") }

// diskBytes returns the space that all of the cluster's files take.
func (cl *cluster) diskBytes() (sum int64) {
	// Files come and go during the walk, so errors only skip them.
	_ = filepath.WalkDir(cl.dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			sum += stat.Blocks * 512
		}
		return nil
	})
	return sum
}

// swarm makes one run. If its history breaks the contract, there is both a report and an error.
func (c *comparison) swarm(ctx context.Context, cl *cluster, r run, load float64) (*swarm.Report, error) {
	base := filepath.Join(c.outDir, fmt.Sprintf("%s-%s-round%d-load%g", filepath.Base(r.workload), r.system, r.round, load))
	argv := []string{
		c.program, "swarm", "--cluster", cl.file(), "--workload", r.workload, "--load", fmt.Sprint(load),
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
		seed := []string{c.program, "swarm", "--cluster", cl.file(), "--workload", r.workload, "--seed", fmt.Sprint(r.round), "--seed-only"}
		if output, err := pinned(ctx, c.agentCPUs, slices.Concat(seed, c.swarmArgs)...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("seeding: %w\n%s", err, output)
		}
		start := time.Now().Add(swarmSetUp)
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
	output, err := pinned(ctx, c.agentCPUs, slices.Concat(argv, c.swarmArgs)...).CombinedOutput()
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
