// Command restore keeps a continuous backup of a cluster under load, destroys the cluster, and restores it
// to the moment before a rogue session's changes. See ../README.md.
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
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/transfer"
	"readgate/internal/verify/swarm"
)

type bench struct {
	rig.Rig
	place, nodeFault                      string
	shards                                int
	load                                  float64
	duration, killEvery, compareFor       time.Duration
	serverFlags, followerFlags, swarmArgs []string

	cluster  *rig.Cluster
	probe    probe
	follower atomic.Pointer[os.Process]
	// whole is a backup that the cluster gave under load. The rogue session began at rogueAt.
	whole   transfer.Contents
	rogueAt time.Time
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.StringVar(&b.place, "place", "", "an empty folder or s3://BUCKET/PREFIX for the backup (default a temporary folder under --data)")
	pflag.IntVar(&b.shards, "shards", 200_000, "shards, of 15 KB on average")
	pflag.Float64Var(&b.load, "load", 1, "the agents' load, as a multiple of the peak")
	pflag.DurationVar(&b.duration, "duration", time.Minute, "how long they run")
	pflag.DurationVar(&b.killEvery, "kill-every", 0, "kill the follower at random, this often on average")
	pflag.DurationVar(&b.compareFor, "compare", 0, "first run the agents for this long without the follower, and with it")
	pflag.StringVar(&b.nodeFault, "node-fault", "", "kill or pause the follower's node, a quarter of the way through")
	pflag.StringArrayVar(&b.serverFlags, "server-flag", nil, "a `flag` for readgate up; may be repeated")
	pflag.StringArrayVar(&b.followerFlags, "follower-flag", nil, "a `flag` for readgate backup; may be repeated")
	b.swarmArgs = b.ParseFlags("restore")
	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) (err error) {
	if _, known := nodeFaults[b.nodeFault]; !known && b.nodeFault != "" {
		return errors.New("--node-fault is kill or pause")
	}
	if b.compareFor > 0 && b.killEvery > 0 {
		return errors.New("give --compare or --kill-every, and not both")
	}
	if err := b.Build(ctx); err != nil {
		return err
	}
	if b.place == "" {
		if b.place, err = os.MkdirTemp(b.DataDir, "readgate-backup-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.place)
	}
	if err := b.withCluster(ctx, []string{"--read-scope", "commit"}, b.live); err != nil {
		return err
	}
	log.Print("the cluster has been destroyed")
	for _, restore := range []func(context.Context) error{b.restoreToTime, b.restoreToPosition} {
		if err := b.withCluster(ctx, []string{"--for-restore", b.place}, restore); err != nil {
			return err
		}
	}
	said, err := b.command(ctx, "restore", "--verify", b.place)
	fmt.Print(said)
	return err
}

// withCluster starts a new cluster, and deletes it after use.
func (b *bench) withCluster(ctx context.Context, flags []string, use func(context.Context) error) (err error) {
	if b.cluster, err = b.Start(ctx, "up", func(dir string) []string { return slices.Concat(b.Up(b.Program, dir), flags, b.serverFlags) }); err != nil {
		return err
	}
	defer b.cluster.Stop()
	return use(ctx)
}

// url returns that of a node which meets no fault. The follower starts on node 0.
func (b *bench) url() string { return b.cluster.Nodes[len(b.cluster.Nodes)-1].URL }

// command runs readgate, and returns its standard output.
func (b *bench) command(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := rig.Pinned(ctx, b.AgentCPUs, append([]string{b.Program}, args...)...)
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("readgate %s: %w\n%s%s", args[0], err, said, &complaints)
	}
	return string(said), err
}

func (b *bench) swarm(ctx context.Context, args ...string) (*swarm.Report, error) {
	nodes, urls, report := b.cluster.Nodes, []string(nil), filepath.Join(b.OutDir, "swarm.json")
	if b.nodeFault != "" {
		nodes = nodes[1:]
	}
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	common := []string{"swarm", "-q", "--url", strings.Join(urls, ","), "--json", report, "--shards", fmt.Sprint(b.shards)}
	if _, err := b.command(ctx, slices.Concat(common, args, b.swarmArgs)...); err != nil {
		return nil, err
	}
	return swarm.ReadReport(report)
}

// live is the first cluster's life. It ends as if the site had lost power.
func (b *bench) live(ctx context.Context) error {
	log.Print("seeding")
	if _, err := b.swarm(ctx, "--load", "0.01", "--warmup", "0s", "--duration", "1s"); err != nil {
		return err
	}
	if err := b.writeVictims(ctx, "author", intact); err != nil {
		return err
	}
	alive, end := context.WithCancel(ctx)
	defer end()
	group, running := errgroup.WithContext(alive)
	group.Go(func() error { return b.runFollowers(running) })
	group.Go(func() error {
		defer end()
		if err := b.awaitFollower(running, "first base"); err != nil {
			return err
		}
		if b.compareFor > 0 {
			if err := b.compare(running); err != nil {
				return err
			}
		}
		return b.underLoad(running)
	})
	err := group.Wait()
	for node := range b.cluster.Nodes {
		_ = b.cluster.Kill(ctx, node) // one may be dead already
	}
	return err
}

// serve runs the agents, and checks their history.
func (b *bench) serve(ctx context.Context, label string, duration time.Duration) error {
	const cpu = "process_cpu_seconds_total"
	before, _ := b.cluster.Sum(ctx, cpu)
	r, err := b.swarm(ctx, "--no-seed", "--check", "--load", fmt.Sprint(b.load), "--warmup", warmUp.String(), "--duration", duration.String())
	if err != nil {
		return err
	}
	fmt.Printf("%s: %.0f of %.0f attempts/s, %d failed, p99 %.0f ms for reads and %.0f for commits, %d violations",
		label, r.Total.AttemptsPerSecond, r.Total.OfferedPerSecond, r.Total.Failed, r.Total.Read.P99Millis, r.Total.Commit.P99Millis, r.Check.Violations)
	if b.nodeFault == "" {
		var after float64
		after, err = b.cluster.Sum(ctx, cpu)
		fmt.Printf(", %.1f s of the nodes' CPU", after-before)
	}
	fmt.Println()
	return err
}

const warmUp = 3 * time.Second

// compare runs the agents with the follower paused, and then with it at work.
func (b *bench) compare(ctx context.Context) error {
	follower := b.follower.Load()
	if err := errors.Join(follower.Signal(syscall.SIGSTOP), b.serve(ctx, "without the follower", b.compareFor), follower.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	if err := b.awaitFollower(ctx, "catching up on that"); err != nil {
		return err
	}
	return b.serve(ctx, "with the follower", b.compareFor)
}

func (b *bench) underLoad(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return b.serve(ctx, "with the whole backup too", b.duration) })
	group.Go(func() error { return b.probe.run(ctx, b.url(), b.place, warmUp+b.duration) })
	group.Go(func() error { return b.failNode(ctx, b.duration/4) })
	group.Go(func() (err error) {
		wait.For(ctx, b.duration/2)
		began := time.Now()
		if b.whole, err = b.contents(ctx); err == nil {
			fmt.Printf("a whole backup under load: %.1f s\n", time.Since(began).Seconds())
		}
		return err
	})
	group.Go(func() error {
		wait.For(ctx, b.duration*9/10)
		b.rogueAt = time.Now()
		time.Sleep(2 * time.Millisecond) // commits are dated to the millisecond
		return b.writeVictims(ctx, "rogue", "ruined")
	})
	return group.Wait()
}

// contents takes a whole backup, and keeps only its fingerprints.
func (b *bench) contents(ctx context.Context) (transfer.Contents, error) {
	client, err := admin.New(b.url(), "", "")
	if err != nil {
		return transfer.Contents{}, err
	}
	defer client.Close()
	return transfer.BackupTo(ctx, client, io.Discard, transfer.Unseen{})
}
