// Command rebuild loads a cluster with shards, and times serving them, a restart and a rebuild. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/node"
	"readgate/internal/replica"
	"readgate/internal/verify/swarm"
)

type bench struct {
	rig.Rig
	shards, bytes          int
	load                   float64
	duration               time.Duration
	coldBodies             bool
	steps                  []string
	serverFlags, swarmArgs []string

	cluster *rig.Cluster
	swarmed bool // agents have changed shards
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.IntVar(&b.shards, "shards", 200_000, "shards to load")
	pflag.IntVar(&b.bytes, "bytes", 15_000, "the size of each")
	pflag.StringSliceVar(&b.steps, "steps", []string{"rebuild"}, "what to do then, in order: serve, restart, rebuild, or rebuild-idle")
	pflag.Float64Var(&b.load, "load", 1, "the agents' load, as a multiple of the peak")
	pflag.DurationVar(&b.duration, "duration", 30*time.Second, "how long they run in serve and in rebuild")
	pflag.BoolVar(&b.coldBodies, "cold-bodies", false, "keep dropping the nodes' bodies from the page cache")
	pflag.StringArrayVar(&b.serverFlags, "server-flag", nil, "a `flag` for readgate up; may be repeated")
	b.swarmArgs = b.ParseFlags("rebuild")
	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) (err error) {
	steps := map[string]func(context.Context) (string, error){
		"load": b.loadShards, "serve": b.serve, "restart": b.restart, "rebuild": b.rebuildUnderLoad, "rebuild-idle": b.rebuild,
	}
	if i := slices.IndexFunc(b.steps, func(name string) bool { return steps[name] == nil }); i >= 0 {
		return fmt.Errorf("there is no step %q", b.steps[i])
	}
	if err := b.Build(ctx); err != nil {
		return err
	}
	defer b.Close()
	b.cluster, err = b.Start(ctx, "up", func(dir string) []string {
		return slices.Concat(b.Up(b.Program, dir), []string{"--read-scope", "commit", "--memory", "5632MiB"}, b.serverFlags)
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	if b.coldBodies {
		evicting, stop := context.WithCancel(ctx)
		defer stop()
		go rig.KeepCold(evicting, b.cluster.Dir, "*", replica.BlobsDir, "*.segment")
	}
	for _, name := range slices.Concat([]string{"load"}, b.steps) {
		log.Print(name)
		result, err := steps[name](ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		peaks, err := takePeakMemory(b.cluster)
		if fmt.Printf("%s: %s; most resident %v MiB\n", name, result, peaks); err != nil {
			return err
		}
	}
	return b.compareNodes(ctx)
}

// swarm runs the agents against some nodes, and checks their history.
func (b *bench) swarm(ctx context.Context, nodes []swarm.Member) (*swarm.Report, error) {
	b.swarmed = true
	var urls []string
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	report := filepath.Join(b.OutDir, "swarm.json")
	cmd := rig.Pinned(ctx, b.AgentCPUs, slices.Concat([]string{
		b.Program, "swarm", "-q", "--url", strings.Join(urls, ","), "--no-seed", "--check", "--json", report,
		"--shards", fmt.Sprint(b.shards), "--load", fmt.Sprint(b.load), "--warmup", warmUp.String(), "--duration", b.duration.String(),
		"--set", fmt.Sprint("folder.docs.min_bytes=", b.bytes), "--set", fmt.Sprint("folder.docs.max_bytes=", b.bytes),
	}, b.swarmArgs)...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, output)
	}
	return swarm.ReadReport(report)
}

const warmUp = 3 * time.Second

func describe(r *swarm.Report) string {
	var worstRead, worstCommit float64
	for _, group := range r.Groups {
		for _, second := range group.Timeline[min(r.WarmupSeconds, len(group.Timeline)):] {
			worstRead, worstCommit = max(worstRead, second.ReadP99Millis), max(worstCommit, second.CommitP99Millis)
		}
	}
	return fmt.Sprintf("%.0f of %.0f attempts/s, %d failed, p99 %.0f ms for reads and %.0f for commits (%.0f and %.0f in the worst second), %d violations",
		r.Total.AttemptsPerSecond, r.Total.OfferedPerSecond, r.Total.Failed, r.Total.Read.P99Millis, r.Total.Commit.P99Millis, worstRead, worstCommit, r.Check.Violations)
}

func (b *bench) serve(ctx context.Context) (string, error) {
	report, err := b.swarm(ctx, b.cluster.Nodes)
	if err != nil {
		return "", err
	}
	return describe(report), nil
}

func (b *bench) restart(ctx context.Context) (string, error) {
	follower, err := b.cluster.Follower(ctx)
	if err != nil {
		return "", err
	}
	if err := b.cluster.Kill(ctx, follower); err != nil {
		return "", err
	}
	took, err := b.startNode(ctx, follower)
	return fmt.Sprintf("ready %.1f s after a kill", took.Seconds()), err
}

func (b *bench) rebuild(ctx context.Context) (string, error) {
	follower, err := b.wipeFollower(ctx)
	if err != nil {
		return "", err
	}
	return b.timeRebuild(ctx, follower)
}

// rebuildUnderLoad starts the empty node as the agents of the others end their warm-up.
func (b *bench) rebuildUnderLoad(ctx context.Context) (string, error) {
	follower, err := b.wipeFollower(ctx)
	if err != nil {
		return "", err
	}
	var report *swarm.Report
	swarmed, others := make(chan error), slices.Delete(slices.Clone(b.cluster.Nodes), follower, follower+1)
	go func() {
		var err error
		report, err = b.swarm(ctx, others)
		swarmed <- err
	}()
	wait.For(ctx, warmUp)
	result, err := b.timeRebuild(ctx, follower)
	if err = errors.Join(err, <-swarmed); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s; in the first %v, %s", result, b.duration, describe(report)), nil
}

func (b *bench) wipeFollower(ctx context.Context) (int, error) {
	follower, err := b.cluster.Follower(ctx)
	if err != nil {
		return 0, err
	}
	return follower, b.cluster.Wipe(ctx, follower)
}

func (b *bench) timeRebuild(ctx context.Context, wiped int) (string, error) {
	took, err := b.startNode(ctx, wiped)
	var status node.Status
	err = errors.Join(err, rig.GetJSON(ctx, b.cluster.Nodes[wiped].URL+"/v1/cluster", &status))
	megabytes := float64(rig.DiskBytes(b.cluster.Nodes[wiped].Dir)-status.Usage.LogBytes) / 1e6
	return fmt.Sprintf("%.0f MB in %.1f s, %.0f MB/s, %.0f shards/s", megabytes, took.Seconds(), megabytes/took.Seconds(), float64(b.shards)/took.Seconds()), err
}

// startNode returns how long the node took to be ready.
func (b *bench) startNode(ctx context.Context, number int) (time.Duration, error) {
	began := time.Now()
	if err := b.StartNode(ctx, b.cluster, number); err != nil {
		return 0, err
	}
	err := b.awaitReady(ctx, number)
	return time.Since(began), err
}

// awaitReady logs what a node says of itself meanwhile.
func (b *bench) awaitReady(ctx context.Context, number int) error {
	const logEvery = 3 * time.Second
	url := b.cluster.Nodes[number].URL
	for logged := time.Now(); wait.For(ctx, 50*time.Millisecond); {
		if _, err := rig.Get(ctx, url+"/readyz"); err == nil {
			return nil
		}
		var status node.Status
		if time.Since(logged) > logEvery && rig.GetJSON(ctx, url+"/v1/cluster", &status) == nil {
			log.Print(status.Reasons)
			logged = time.Now()
		}
	}
	return ctx.Err()
}
