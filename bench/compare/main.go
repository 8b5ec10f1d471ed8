// Command compare runs Readgate and the baselines in turn on the same CPUs,
// checks their histories, and prints one table. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
	"readgate/internal/verify/swarm"
)

// A comparison is the command's flags, and the runs so far.
type comparison struct {
	rig.Rig
	systems, workloads []string
	rounds             int
	scope              string
	duration, warmup   time.Duration
	outage             time.Duration
	loads              []float64
	swarmArgs          []string
	serverArgs         []string
	reuse, fail        bool
	check, profile     bool
	traffic, badNodes  bool
	zones              int

	runs []run
}

func main() {
	log.SetFlags(log.Ltime)
	var c comparison
	pflag.CommandLine.SortFlags = false
	quick := pflag.Bool("quick", false, "make one short run of readgate with closed-loop agents, unless other flags say otherwise")
	fleet := pflag.Bool("fleet", false, "the same with a small fleet, on twelve nodes in three zones of which two are bad")
	pflag.StringSliceVar(&c.systems, "systems", []string{"readgate", "postgres", "valkey", "etcd", "floor"},
		"what to run; NAME=PATH is another build of readgate")
	pflag.StringSliceVar(&c.workloads, "workloads", []string{"peak"}, "what to run on each")
	pflag.Float64SliceVar(&c.loads, "loads", nil, "run these load factors, in place of the search for the highest")
	pflag.BoolVar(&c.reuse, "reuse", false, "run all workloads on one cluster, seeded by the first; those that need TLS share another")
	pflag.BoolVar(&c.fail, "kill-leader", false, "kill readgate's leader in each cluster's first run, and start it again")
	pflag.BoolVar(&c.badNodes, "bad-nodes", false, "after the warm-up, kill one node and make another stutter; hold the others' agents to the promised times")
	pflag.DurationVar(&c.outage, "outage", 0, "after the warm-up, pause the sequencer's members for so long, and time the return of the promised waits")
	pflag.IntVar(&c.zones, "zones", 0, "`number` of zones to put the nodes in, for a workload with TLS")
	pflag.BoolVar(&c.check, "check", true, "check each history; it is recorded either way")
	pflag.BoolVar(&c.profile, "profile", false, "save a CPU profile of each of readgate's nodes over the measured time")
	pflag.BoolVar(&c.traffic, "traffic", false, "with --quick, print what readgate's nodes send each other for each attempt")
	pflag.StringArrayVar(&c.serverArgs, "server-flag", nil, "pass a `flag` such as --memory=1GiB to readgate up; may be repeated")
	pflag.IntVar(&c.rounds, "rounds", 3, "how often to run everything")
	pflag.DurationVar(&c.duration, "duration", 30*time.Second, "measured time of each run")
	pflag.DurationVar(&c.warmup, "warmup", 10*time.Second, "time before it")
	pflag.StringVar(&c.scope, "read-scope", "commit", "session (the agents take a name for each task) or commit")
	c.AddFlags(pflag.CommandLine)
	pflag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage, from the repository's root: go run ./bench/compare [flags] [-- flags of readgate swarm]")
		pflag.PrintDefaults()
	}
	pflag.Parse()
	c.swarmArgs = pflag.Args()
	if *fleet {
		setUnlessGiven(fleetFlags)
		c.swarmArgs = append([]string{"--scale", fleetScale}, c.swarmArgs...)
	}
	if c.traffic && (c.fail || !*quick) {
		log.Fatal("--traffic needs --quick, and cannot go with --kill-leader, since a restart resets a node's counters")
	}
	if *quick {
		setUnlessGiven(quickFlags)
	}
	if c.badNodes && (c.fail || c.reuse || len(c.loads) != 1) {
		log.Fatal("--bad-nodes needs one of --loads, and cannot go with --kill-leader or --reuse, since its dead node stays dead")
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := c.run(ctx)
	stop()
	if err != nil {
		log.Print(err)
	}
	write := writeTable
	if *quick {
		write = writeLines
	}
	if errors.Join(err, write(os.Stdout, c.runs)) != nil {
		os.Exit(1)
	}
}

// quickFlags are what --quick stands for.
var quickFlags = map[string]string{
	"systems": "readgate", "workloads": "closed", "loads": "1", "rounds": "1", "duration": "10s", "warmup": "3s",
}

// fleetFlags are what --fleet stands for, with a scale at which one process can hold all the agents' connections.
var fleetFlags = map[string]string{
	"quick": "true", "workloads": "fleet", "read-scope": "session", "nodes": "12", "zones": "3", "bad-nodes": "true", "duration": "60s", "warmup": "120s",
}

const fleetScale = "0.07"

func setUnlessGiven(values map[string]string) {
	for name, value := range values {
		if pflag.Lookup(name).Changed {
			continue
		}
		if err := pflag.Set(name, value); err != nil {
			log.Fatal(err)
		}
	}
}

// run alternates the systems within each round, so that a change in the
// machine's mood falls on all alike. One system's failure does not stop the rest.
func (c *comparison) run(ctx context.Context) error {
	if err := c.Build(ctx); err != nil {
		return err
	}
	defer c.Close()
	groups, err := c.groups()
	if err != nil {
		return err
	}
	var failures []error
	for round := 1; round <= c.rounds; round++ {
		for _, g := range groups {
			for _, spec := range c.systems {
				s := parseSystem(spec, c.Program)
				err := c.onFreshCluster(ctx, s, g, round)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err != nil {
					log.Printf("%s failed: %v", s.name, err)
					failures = append(failures, fmt.Errorf("%s on %s, round %d: %w", s.name, strings.Join(g.workloads, ","), round, err))
				}
			}
		}
	}
	return errors.Join(failures...)
}

// A group is workloads that run on one cluster.
type group struct {
	workloads []string
	secure    bool // they need TLS and tokens
}

func (c *comparison) groups() (groups []group, _ error) {
	for _, name := range c.workloads {
		w, err := swarm.Load(name)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(groups, func(g group) bool { return c.reuse && g.secure == w.Secure })
		if i < 0 {
			i, groups = len(groups), append(groups, group{secure: w.Secure})
		}
		groups[i].workloads = append(groups[i].workloads, name)
	}
	return groups, nil
}

// onFreshCluster starts a system on an empty disk and runs the workloads in turn.
func (c *comparison) onFreshCluster(ctx context.Context, s system, g group, round int) error {
	cluster, err := c.start(ctx, s, g.secure)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	for _, workload := range g.workloads {
		err = errors.Join(err, c.series(ctx, cluster, s, workload, round))
	}
	return err
}

// series runs one workload at several loads.
func (c *comparison) series(ctx context.Context, cluster *cluster, s system, workload string, round int) error {
	measure := func(load float64) (bool, error) {
		r := run{system: s.name, workload: workload, round: round}
		err := c.measure(ctx, cluster, &r, load)
		if r.Report == nil {
			return false, err
		}
		r.diskBytes = rig.DiskBytes(cluster.Dir)
		c.runs = append(c.runs, r)
		log.Print(r)
		return r.holds(), errors.Join(err, writeCSV(filepath.Join(c.OutDir, "runs.csv"), c.runs))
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
