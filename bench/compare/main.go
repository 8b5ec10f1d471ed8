// Command compare runs Readgate and the baselines in turn on the same CPUs,
// checks their histories, and prints one table. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// A comparison is the command's flags, and the runs so far.
type comparison struct {
	systems, workloads    []string
	rounds, nodes, port   int
	scope                 string
	serverCPUs, agentCPUs string
	duration, warmup      time.Duration
	loads                 []float64
	outDir, dataDir       string
	swarmArgs             []string
	reuse, fail           bool

	program string // the readgate of this checkout
	runs    []run
}

func main() {
	log.SetFlags(log.Ltime)
	var c comparison
	split := min(12, max(runtime.NumCPU()/2, 1))
	pflag.CommandLine.SortFlags = false
	pflag.StringSliceVar(&c.systems, "systems", []string{"readgate", "postgres", "valkey", "etcd", "floor"},
		"what to run; NAME=PATH is another build of readgate")
	pflag.StringSliceVar(&c.workloads, "workloads", []string{"peak"}, "what to run on each")
	pflag.Float64SliceVar(&c.loads, "loads", nil, "run these load factors, in place of the search for the highest")
	pflag.BoolVar(&c.reuse, "reuse", false, "run all workloads on one cluster, seeded by the first")
	pflag.BoolVar(&c.fail, "kill-leader", false, "kill readgate's leader in each cluster's first run, and start it again")
	pflag.IntVar(&c.rounds, "rounds", 3, "how often to run everything")
	pflag.DurationVar(&c.duration, "duration", 30*time.Second, "measured time of each run")
	pflag.DurationVar(&c.warmup, "warmup", 10*time.Second, "time before it")
	pflag.StringVar(&c.scope, "read-scope", "commit", "session (the agents take a name for each task) or commit")
	pflag.IntVar(&c.nodes, "nodes", 3, "nodes of readgate")
	pflag.StringVar(&c.serverCPUs, "server-cpus", fmt.Sprintf("0-%d", split-1), "CPUs for all server processes")
	pflag.StringVar(&c.agentCPUs, "agent-cpus", fmt.Sprintf("%d-%d", split, runtime.NumCPU()-1), "CPUs for the swarm")
	pflag.IntVar(&c.port, "port", 7000, "the first of 400 free ports")
	pflag.StringVar(&c.outDir, "out", "bench/results", "`folder` for runs.csv and each run's report")
	pflag.StringVar(&c.dataDir, "data", os.TempDir(), "`folder` under which the servers keep their data, on the disk to measure")
	pflag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage, from the repository's root: go run ./bench/compare [flags] [-- flags of readgate swarm]")
		pflag.PrintDefaults()
	}
	pflag.Parse()
	c.swarmArgs = pflag.Args()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.run(ctx)
	stop()
	if err = errors.Join(err, writeTable(os.Stdout, c.runs)); err != nil {
		log.Fatal(err)
	}
}

// run alternates the systems within each round, so that a change in the
// machine's mood falls on all alike. One system's failure does not stop the rest.
func (c *comparison) run(ctx context.Context) error {
	if err := os.MkdirAll(c.outDir, 0o755); err != nil {
		return err
	}
	c.program = filepath.Join(c.outDir, "readgate")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", c.program, "./cmd/readgate").CombinedOutput(); err != nil {
		return fmt.Errorf("building readgate: %w\n%s", err, output)
	}
	perCluster := 1
	if c.reuse {
		perCluster = max(len(c.workloads), 1)
	}
	var failures []error
	for round := 1; round <= c.rounds; round++ {
		for workloads := range slices.Chunk(c.workloads, perCluster) {
			for _, spec := range c.systems {
				s := parseSystem(spec, c.program)
				err := c.onFreshCluster(ctx, s, workloads, round)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err != nil {
					log.Printf("%s failed: %v", s.name, err)
					failures = append(failures, fmt.Errorf("%s on %s, round %d: %w", s.name, strings.Join(workloads, ","), round, err))
				}
			}
		}
	}
	return errors.Join(failures...)
}

// onFreshCluster starts a system on an empty disk and runs the workloads in turn.
func (c *comparison) onFreshCluster(ctx context.Context, s system, workloads []string, round int) error {
	cluster, err := c.start(ctx, s)
	if err != nil {
		return err
	}
	defer func() { cluster.stop() }()
	for _, workload := range workloads {
		err = errors.Join(err, c.series(ctx, cluster, s, workload, round))
	}
	return err
}

// series runs one workload at several loads.
func (c *comparison) series(ctx context.Context, cluster *cluster, s system, workload string, round int) error {
	measure := func(load float64) (bool, error) {
		r := run{system: s.name, workload: workload, round: round}
		var err error
		if r.Report, err = c.swarm(ctx, cluster, r, load); r.Report == nil {
			return false, err
		}
		r.diskBytes = cluster.diskBytes()
		c.runs = append(c.runs, r)
		log.Print(r)
		return r.holds(), errors.Join(err, writeCSV(filepath.Join(c.outDir, "runs.csv"), c.runs))
	}
	if len(c.loads) == 0 {
		return search(measure)
	}
	for _, load := range c.loads {
		if _, err := measure(load); err != nil {
			return err
		}
	}
	return nil
}
