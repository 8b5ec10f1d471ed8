// Command history shows how far consumers of the feed are behind at the peak, through a failover,
// and whether a rogue session's changes can be found and undone some time later. See ../README.md.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
)

// The run's timetable, from the start of the load. The rogue session acts once the warm-up is over.
const (
	warmUp    = 8 * time.Second
	killAt    = 18 * time.Second
	restartAt = 26 * time.Second
	minDelay  = 30 * time.Second
)

type bench struct {
	rig.Rig
	delay                  time.Duration
	consumers              int
	sessions, failover     bool
	workload               string
	serverFlags, swarmArgs []string

	cluster *rig.Cluster
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.DurationVar(&b.delay, "delay", 10*time.Minute, "the time from the rogue session's changes until they are undone; 30s at least")
	pflag.IntVar(&b.consumers, "consumers", 10, "how many follow the whole feed")
	pflag.BoolVar(&b.sessions, "sessions", true, "give each a session, so that all it is shown is recorded; otherwise it has a token that only reads")
	pflag.BoolVar(&b.failover, "failover", true, "kill the leader, and start it again 8 s later")
	pflag.StringVar(&b.workload, "workload", "peak", "the swarm's workload")
	pflag.StringArrayVar(&b.serverFlags, "server-flag", nil, "a `flag` for readgate up; may be repeated")
	b.swarmArgs = b.ParseFlags("history")
	b.delay = max(b.delay, minDelay)
	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) (err error) {
	if err := b.Build(ctx); err != nil {
		return err
	}
	defer b.Close()
	b.cluster, err = b.Start(ctx, "up", func(dir string) []string {
		return slices.Concat(b.Up(b.Program, dir), []string{"--read-scope", "commit"}, b.serverFlags)
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	rogue := &rogue{bench: b}
	if err := errors.Join(b.swarm(ctx, "--seed-only"), rogue.seed(ctx)); err != nil {
		return err
	}
	const afterwards = 4 * time.Second // so that the undo is made under load too
	running, stop := context.WithCancel(ctx)
	defer stop()
	start, swarmed := time.Now().Add(rig.SwarmSetUp), make(chan error, 1)
	go func() {
		swarmed <- b.swarm(running, "--no-seed", "--start-at", start.Format(time.RFC3339Nano), "--warmup", warmUp.String(), "--duration", (b.delay + afterwards).String())
	}()
	if err = b.underLoad(running, start, rogue); err != nil && !errors.Is(err, errMissed) {
		stop()
	}
	return errors.Join(err, <-swarmed)
}

var errMissed = errors.New("a target was missed")

func (b *bench) underLoad(ctx context.Context, start time.Time, rogue *rogue) error {
	wait.For(ctx, time.Until(start.Add(warmUp)))
	feed, err := b.follow(ctx)
	if err != nil {
		return err
	}
	if err := rogue.act(ctx); err != nil {
		return err
	}
	var killed time.Time
	if b.failover {
		if killed, err = b.loseLeader(ctx, start); err != nil {
			return err
		}
	}
	wait.For(ctx, time.Until(rogue.ended.Add(b.delay)))
	return errors.Join(rogue.undo(ctx), feed.report(killed), b.reportReach(ctx))
}

func (b *bench) swarm(ctx context.Context, flags ...string) error {
	argv := []string{b.Program, "swarm", "-q", "--cluster", b.cluster.File(), "--workload", b.workload}
	cmd := rig.Pinned(ctx, b.AgentCPUs, slices.Concat(argv, flags, b.swarmArgs)...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd.Run()
}

func (b *bench) loseLeader(ctx context.Context, start time.Time) (killed time.Time, _ error) {
	wait.For(ctx, time.Until(start.Add(killAt)))
	var status struct{ Leader int }
	if err := rig.GetJSON(ctx, b.cluster.Nodes[0].URL+"/v1/cluster", &status); err != nil || status.Leader < 0 {
		return killed, errors.Join(errors.New("no leader was found to kill"), err)
	}
	killed = time.Now()
	if err := b.cluster.Kill(ctx, status.Leader); err != nil {
		return killed, err
	}
	wait.For(ctx, time.Until(start.Add(restartAt)))
	return killed, b.StartNode(ctx, b.cluster, status.Leader)
}

func (b *bench) reportReach(ctx context.Context) error {
	for i, node := range b.cluster.Nodes {
		seconds, err1 := rig.Metric(ctx, node.URL, "readgate_history_seconds")
		bytes, err2 := rig.Metric(ctx, node.URL, "readgate_history_bytes")
		memory, err3 := rig.Metric(ctx, node.URL, "process_resident_memory_bytes")
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		const mib = 1 << 20
		log.Printf("node %d: old versions reach back %.0f s in %.0f MiB; its directory has %d MiB, and its process %.0f MiB",
			i, seconds, bytes/mib, rig.DiskBytes(node.Dir)/mib, memory/mib)
	}
	return nil
}
