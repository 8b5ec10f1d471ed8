package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
)

// An operation is something that happens to a cluster in an ordinary month.
type operation struct {
	name string
	do   func() error
}

// operations returns them in their order.
func (b *benchmark) operations(ctx context.Context) []operation {
	rest := func() error { wait.For(ctx, b.calm); return nil }
	roll := func(program string) func() error { return func() error { return b.roll(ctx, program) } }
	return []operation{
		{"nothing", rest},
		{"a rolling restart", roll(b.Program)},
		{"the loss of a zone", func() error { return b.loseAndRecover(ctx) }},
		{"an upgrade", roll(b.next)},
		{"a backup", func() error { return b.backUp(ctx) }},
		{"a rollback", roll(b.Program)},
		{"the upgrade again", roll(b.next)},
		{"finalizing it", func() error { return errors.Join(b.finalize(ctx), rest()) }},
		{"a rotation", func() error { return errors.Join(b.rotate(ctx), rest()) }},
		{"a last rolling restart", roll(b.next)},
	}
}

// roll restarts each node with a program, as a StatefulSet would.
func (b *benchmark) roll(ctx context.Context, program string) error {
	for i := b.Nodes - 1; i >= 0; i-- {
		if err := errors.Join(b.running[i].Process.Signal(syscall.SIGTERM), b.running[i].Wait()); err != nil {
			return fmt.Errorf("stopping node %d: %w", i, err)
		}
		if err := errors.Join(b.start(ctx, program, i), b.awaitReady(ctx, i)); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) awaitReady(ctx context.Context, node int) error {
	argv := b.outside.inside("curl", "--silent", "--fail", "--noproxy", "*", "--retry", "60", "--retry-delay", "1", "--retry-all-errors", "http://"+b.listen(node)+"/readyz")
	if err := rig.Pinned(ctx, b.AgentCPUs, argv...).Run(); err != nil {
		return fmt.Errorf("waiting for node %d to be ready: %w; see %s", node, err, b.logFile.Name())
	}
	return nil
}

func (b *benchmark) loseAndRecover(ctx context.Context) error {
	status, err := b.status(ctx, b.zones[0])
	if err != nil {
		return err
	}
	lost := b.zoneToLose(&status)
	err = b.lose(ctx, lost)
	for _, i := range b.nodesOf(lost) {
		err = errors.Join(err, b.awaitReady(ctx, i))
	}
	return err
}

// backUp has the next build make a backup, which this one must be able to restore.
func (b *benchmark) backUp(ctx context.Context) error {
	z, file := b.zones[0], filepath.Join(b.dir, "backup")
	_, err := b.execute(ctx, z, b.next, b.asOperator(z, "backup", file)...)
	if err == nil {
		_, err = b.readgate(ctx, z, "restore", "--verify", file)
	}
	return err
}

func (b *benchmark) finalize(ctx context.Context) error {
	before, err := b.status(ctx, b.zones[0])
	if err == nil {
		_, err = b.command(ctx, b.zones[0], "cluster", "upgrade", "finalize")
	}
	after, unknown := b.status(ctx, b.zones[1])
	if err = errors.Join(err, unknown); err == nil && after.Version != before.Version+1 {
		err = fmt.Errorf("the cluster has gone from version %d to %d", before.Version, after.Version)
	}
	return err
}

func (b *benchmark) rotate(ctx context.Context) error {
	_, err := b.command(ctx, b.zones[0], "cluster", "rotate", filepath.Join(b.dir, "new-secrets"))
	return err
}

// operate takes the cluster through the operations, while agents outside its zones use every node.
func (b *benchmark) operate(ctx context.Context) error {
	issued, err := b.command(ctx, b.zones[0], "token", "issue", "agents", "--write", "/")
	if err != nil {
		return err
	}
	var urls []string
	for i := range b.Nodes {
		urls = append(urls, "http://"+b.listen(i))
	}
	args := slices.Concat([]string{"swarm", "--quiet", "--url", strings.Join(urls, ","), "--token", string(regexp.MustCompile(`rg_\S+`).Find(issued))}, b.swarmArgs)
	if _, err := b.readgate(ctx, b.outside, append(args, "--seed-only")...); err != nil {
		return err
	}
	start := time.Now().Add(rig.SwarmSetUp).Truncate(time.Second).Add(time.Second)
	report, history := filepath.Join(b.dir, "report.json"), filepath.Join(b.dir, "history")
	args = append(args, "--no-seed", "--start-at", start.Format(time.RFC3339), "--warmup", "1s", "--duration", b.month.String(), "--json", report, "--history", history, "--read-back")
	var agents errgroup.Group
	defer agents.Wait() //nolint:errcheck // it has been reported, or another error has ended them
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agents.Go(func() error {
		_, err := b.readgate(ctx, b.outside, args...)
		return err
	})
	wait.For(ctx, time.Until(start.Add(b.warmup)))
	operations, seconds := b.operations(ctx), []int{int(b.warmup / time.Second)}
	for _, o := range operations {
		log.Print(o.name)
		if err := o.do(); err != nil {
			return err
		}
		end := time.Since(start).Truncate(time.Second) + time.Second
		if end > b.month {
			return errors.New("the agents have finished before the operations: raise --month")
		}
		wait.For(ctx, time.Until(start.Add(end)))
		seconds = append(seconds, int(end/time.Second))
	}
	if err := agents.Wait(); err != nil {
		return err
	}
	missed := judgeOperations(report, operations, seconds)
	verdict, broken := b.readgate(ctx, b.outside, "check", history)
	fmt.Printf("\n%s", verdict)
	return errors.Join(missed, broken)
}

// judgeOperations prints what the agents saw in each operation, which lasted from one of some seconds to the next.
func judgeOperations(path string, operations []operation, seconds []int) error {
	agents, err := readAgents(path)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "| during\t| for\t| attempts/s\t| read p99 / max\t| commit p99 / max\t| no accept for\t| retries\t|\n| ---\t| ---\t| ---\t| ---\t| ---\t| ---\t| ---\t|\n")
	for i, o := range operations {
		s, retries := agents.Between(seconds[i], seconds[i+1]), int64(0)
		for _, second := range agents.Timeline[seconds[i]:seconds[i+1]] {
			retries += second.Errors
		}
		fmt.Fprintf(table, "| %s\t| %d s\t| %.0f of %.0f\t| %.0f / %.0f ms\t| %.0f / %.0f ms\t| %d ms\t| %d\t|\n", o.name, seconds[i+1]-seconds[i],
			s.AttemptsPerSecond, s.OfferedPerSecond, s.Read.P99Millis, s.Read.MaxMillis, s.Commit.P99Millis, s.Commit.MaxMillis, s.LongestGapMillis, retries)
	}
	err = table.Flush()
	all := agents.Between(seconds[0], seconds[len(operations)])
	fmt.Printf("\n%d requests were given up. The retries followed these errors: %v\n", agents.Summary.Failed, agents.Summary.Errors)
	if agents.Summary.Failed > 0 || all.LongestGapMillis > timing.FailoverWithin.Milliseconds() {
		err = errors.Join(err, fmt.Errorf("no request may be given up, and accepts may stop for %v", timing.FailoverWithin))
	}
	return err
}
