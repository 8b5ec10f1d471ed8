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

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

// A trial is one row, run against one build on a cluster of its own.
type trial struct {
	rig.Rig
	row
	duration    time.Duration
	memoryBytes uint64

	cluster *rig.Cluster
	result
}

// bystanders are a dozen steady agents, with shards of their own.
const bystanders = `
prefix = "bystanders/"
[folder.docs]
shards = 500
[group.agents]
agents = 12
think = "40ms"
reads = 3
read_from = "docs"
write_to = "docs"
`

func (t *trial) run(ctx context.Context, program string) (err error) {
	if cpus := strings.Split(t.ServerCPUs, ","); t.flood != "" {
		t.ServerCPUs = strings.Join(cpus[:min(len(cpus), floodCores)], ",")
	}
	t.cluster, err = t.Start(ctx, "up", func(dir string) []string {
		return append(t.Up(program, dir), "--memory", fmt.Sprint(t.memoryBytes))
	})
	if err != nil {
		return err
	}
	defer t.cluster.Stop()
	if err := t.getReady(ctx); err != nil {
		return fmt.Errorf("preparing: %w", err)
	}
	before, err := t.look(ctx)
	if err != nil {
		return err
	}
	if err := t.load(ctx); err != nil {
		return err
	}
	after, err := t.look(ctx)
	t.elections, t.residentBytes = after.term-before.term, after.residentBytes
	t.diskBytesPerSecond = float64(after.writtenBytes-before.writtenBytes) / float64(t.Nodes) / t.duration.Seconds()
	return err
}

// getReady writes the row's data. For a flood it also finds the capacity, as the best rate of a few agents.
func (t *trial) getReady(ctx context.Context) error {
	if t.prepare != nil {
		c := newClient(t.cluster.Cluster)
		defer c.CloseIdleConnections()
		return t.prepare(ctx, c)
	}
	if t.flood == "" {
		return nil
	}
	for _, agents := range []string{"200", "1000"} {
		report, err := t.swarm(ctx, "capacity", t.flood, "--agents", agents, "--warmup", "1s", "--duration", "2s")
		if err != nil {
			return err
		}
		t.capacity = max(t.capacity, usefulRate(report))
	}
	return nil
}

// load runs the row's load beside the bystanders, and then sees how soon all is well again.
func (t *trial) load(ctx context.Context) error {
	start := time.Now().Add(rig.SwarmSetUp)
	end := start.Add(t.duration)
	timing := []string{"--start-at", start.Format(time.RFC3339Nano), "--warmup", "0s", "--duration", t.duration.String(), "--check"}
	var group errgroup.Group
	group.Go(func() (err error) {
		t.during, err = t.swarm(ctx, "bystanders", bystanders, timing...)
		return err
	})
	group.Go(func() (err error) {
		t.after, err = t.swarm(ctx, "after", bystanders, "--no-seed", "--prefix", "after/",
			"--start-at", end.Add(recoveryTime).Format(time.RFC3339Nano), "--warmup", "0s", "--duration", "1s")
		return err
	})
	if t.flood != "" {
		group.Go(func() (err error) {
			t.flooded, err = t.swarm(ctx, "flood", t.flood, append(timing, "--no-seed", "--warmup", floodWarmUp.String(), "--duration", (t.duration-floodWarmUp).String())...)
			return err
		})
	}
	c := newClient(t.cluster.Cluster)
	defer c.CloseIdleConnections()
	wait.For(ctx, time.Until(start))
	loading, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	t.attack(loading, c)
	t.answers = c.answers
	return errors.Join(c.wrong, group.Wait())
}

// swarm runs a workload, and returns its report.
func (t *trial) swarm(ctx context.Context, name, workload string, args ...string) (*swarm.Report, error) {
	path := filepath.Join(t.OutDir, t.name+"-"+name)
	if err := errors.Join(os.WriteFile(path+".toml", []byte(workload), 0o644), os.RemoveAll(path+".json")); err != nil {
		return nil, err
	}
	argv := []string{t.Program, "swarm", "--quiet", "--cluster", t.cluster.File(), "--workload", path + ".toml", "--json", path + ".json"}
	output, failure := rig.Pinned(ctx, t.AgentCPUs, slices.Concat(argv, args)...).CombinedOutput()
	report, err := swarm.ReadReport(path + ".json") // a run with violations fails, and has a report
	if err != nil {
		return nil, fmt.Errorf("the swarm %q: %w\n%s", name, errors.Join(failure, err), output)
	}
	return report, os.WriteFile(path+".txt", output, 0o644)
}

// A look is what the nodes have done since they started.
type look struct {
	term                        int
	residentBytes, writtenBytes uint64 // the most of any one, and the sum
}

func (t *trial) look(ctx context.Context) (l look, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxAnswerTime)
	defer cancel()
	for _, node := range t.cluster.Nodes {
		var status struct{ Term int }
		if err := rig.GetJSON(ctx, node.URL+"/v1/cluster", &status); err != nil {
			return l, err
		}
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			return l, err
		}
		memory, err := process.NewStatus()
		if err != nil {
			return l, err
		}
		io, err := process.IO()
		if err != nil {
			return l, err
		}
		l = look{max(l.term, status.Term), max(l.residentBytes, memory.VmHWM), l.writtenBytes + io.WriteBytes}
	}
	return l, nil
}
