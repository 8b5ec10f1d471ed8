// Command soak holds a cluster at the peak for a long time, with budgets small
// enough that sessions are pruned and keys expire. It wipes a node half way,
// shows whether the waits stay short and memory and disk level off, and checks the whole history. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
	"readgate/internal/verify/swarm"
)

// A naming is a way for agents to name their sessions.
type naming struct {
	workload, scope string
	// sessionBudget is far above what the sessions in use need at the peak, and
	// is passed within minutes by those that are left idle.
	sessionBudget string
}

var namings = map[string]naming{
	"task":  {"peak-tasks", "session", "256MiB"},
	"fixed": {"peak-visitors", "commit", "16MiB"},
}

// A soak is the command's flags, and what it has seen so far.
type soak struct {
	rig.Rig
	naming
	duration, warmup, every, keyRetention time.Duration
	memory, historyBudget, logBudget      string
	recordBudget                          string
	wipes                                 bool
	swarmArgs                             []string

	out         io.Writer
	memoryBytes uint64
	samples     []sample
	probe       diskProbe
	wipe        *wipe
	report      *swarm.Report
	findings    findings
}

func main() {
	log.SetFlags(log.Ltime)
	var s soak
	pflag.CommandLine.SortFlags = false
	names := pflag.String("names", "task", "task (a new session for each) or fixed (one for each agent)")
	pflag.DurationVar(&s.duration, "duration", 30*time.Minute, "measured time")
	pflag.DurationVar(&s.warmup, "warmup", 10*time.Second, "time before it")
	pflag.DurationVar(&s.every, "every", 30*time.Second, "whole seconds between samples")
	pflag.StringVar(&s.memory, "memory", "5632MiB", "each node's memory budget")
	sessionBudget := pflag.String("session-budget", "", "each node's disk for sessions (default 256MiB, or 16MiB with fixed names)")
	pflag.StringVar(&s.historyBudget, "history-budget", "128MiB", "each node's disk for old versions")
	pflag.StringVar(&s.logBudget, "log-budget", "512MiB", "each node's disk for the log")
	pflag.StringVar(&s.recordBudget, "record-budget", "128MiB", "each node's disk for the record of commits")
	pflag.DurationVar(&s.keyRetention, "key-retention", 3*time.Minute, "how long outcomes are held")
	pflag.BoolVar(&s.wipes, "wipe", true, "kill a follower half way, and start it on an empty disk")
	s.swarmArgs = s.ParseFlags("soak")

	var known bool
	var err error
	if s.naming, known = namings[*names]; !known {
		log.Fatal("--names must be task or fixed")
	}
	if s.memoryBytes, err = humanize.ParseBytes(s.memory); err != nil {
		log.Fatal("--memory: ", err)
	}
	if s.every <= 0 || s.every%time.Second != 0 || s.duration < 3*s.every {
		log.Fatal("--every must be whole seconds, and a third of --duration at most")
	}
	if *sessionBudget != "" {
		s.sessionBudget = *sessionBudget
	}
	s.OutDir = filepath.Join(s.OutDir, "soak-"+*names)

	rig.Main(s.run)
}

func (s *soak) run(ctx context.Context) error {
	if err := s.Build(ctx); err != nil {
		return err
	}
	defer s.Close()
	summary, err := os.Create(s.path("summary.txt"))
	if err != nil {
		return err
	}
	defer summary.Close()
	s.out = io.MultiWriter(os.Stdout, summary)

	if err := s.load(ctx); err != nil {
		return err
	}
	s.judgeLoad()
	s.findings.judgeMinutes(s.minutes())
	s.judgeSamples()
	if err := errors.Join(s.writeTable(), s.report.WriteText(s.out)); err != nil {
		return err
	}
	s.checkHistory(ctx)
	return s.findings.write(s.out)
}

func (s *soak) path(name string) string { return filepath.Join(s.OutDir, name) }

// The histories of a run.
const seedHistory, agentsHistory, witnessHistory = "seed.history", "agents.history", "witnesses.history"

// load starts a cluster, watches it under the swarm, and deletes it.
func (s *soak) load(ctx context.Context) (err error) {
	cluster, err := s.Start(ctx, "up", func(dir string) []string {
		return append(s.Up(s.Program, dir), "--read-scope", s.scope, "--memory", s.memory, "--session-budget", s.sessionBudget,
			"--history-budget", s.historyBudget, "--log-budget", s.logBudget, "--record-budget", s.recordBudget, "--key-retention", s.keyRetention.String())
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	defer func() { err = errors.Join(err, s.keepLogs(cluster)) }()

	log.Print("seeding")
	if err := s.swarm(ctx, cluster, "--seed-only", "--history", s.path(seedHistory)); err != nil {
		return err
	}
	w, err := openWitnesses(ctx, cluster.Cluster, s.path(witnessHistory))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.close()) }()

	start := time.Now().Add(rig.SwarmSetUp)
	running, stopSwarm := context.WithCancelCause(ctx)
	defer stopSwarm(nil)
	go func() {
		if err := s.probe.run(running, filepath.Join(cluster.Dir, "probe")); err != nil {
			stopSwarm(err)
		}
	}()
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		if err := s.watch(running, cluster, w, start.Add(s.warmup)); err != nil {
			stopSwarm(err)
		}
	}()
	err = s.swarm(running, cluster, "--no-seed", "--start-at", start.Format(time.RFC3339Nano), "--warmup", s.warmup.String(),
		"--duration", s.duration.String(), "--read-back", "--history", s.path(agentsHistory), "--json", s.path("swarm.json"))
	if err != nil {
		err = errors.Join(context.Cause(running), err)
		stopSwarm(nil)
	}
	if <-watched; err != nil {
		return err
	}
	w.testify(&s.findings)
	s.report, err = swarm.ReadReport(s.path("swarm.json"))
	return errors.Join(context.Cause(running), err)
}

func (s *soak) swarm(ctx context.Context, cluster *rig.Cluster, flags ...string) error {
	logFile, err := s.Log("swarm")
	if err != nil {
		return err
	}
	defer logFile.Close()
	argv := []string{s.Program, "swarm", "--cluster", cluster.File(), "--workload", s.workload}
	cmd := rig.Pinned(ctx, s.AgentCPUs, slices.Concat(argv, flags, s.swarmArgs)...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the swarm: %w; see %s", err, logFile.Name())
	}
	return nil
}

// keepLogs copies the nodes' logs, which would go with the cluster's data.
func (s *soak) keepLogs(cluster *rig.Cluster) error {
	paths, err := filepath.Glob(filepath.Join(cluster.Dir, "*.log"))
	for _, path := range paths {
		text, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(s.path(filepath.Base(path)), text, 0o644))
	}
	return err
}

// checkHistory checks all requests as one history, on the CPUs that the run has left idle.
func (s *soak) checkHistory(ctx context.Context) {
	log.Print("checking the history")
	argv, diskBytes := []string{s.Program, "check"}, int64(0)
	for _, name := range []string{seedHistory, agentsHistory, witnessHistory} {
		argv, diskBytes = append(argv, s.path(name)), diskBytes+rig.DiskBytes(s.path(name))
	}
	cmd, began := rig.Pinned(ctx, s.ServerCPUs+","+s.AgentCPUs, argv...), time.Now()
	cmd.Env = append(os.Environ(), "GOGC=25") // the default would let garbage double its memory
	cmd.Stdout, cmd.Stderr = s.out, s.out
	fmt.Fprintln(s.out)
	if err := cmd.Run(); err != nil {
		s.findings.add(false, "the history's check: %v", err)
		return
	}
	s.findings.add(true, "the history has no violation; its %d MiB took %.0f s and %d MiB of memory to check",
		diskBytes>>20, time.Since(began).Seconds(), cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
}
