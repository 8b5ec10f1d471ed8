// Command idle measures what agents cost while they think: sessions whose reads still count,
// and launchers that wait for them to go stale. It checks every answer. See ../README.md.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
)

type bench struct {
	rig.Rig
	sessions, watchers, reads, shards int
	rate                              int
	duration                          time.Duration
	wait                              string
	serverArgs                        []string

	cluster *rig.Cluster
	client  client
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.IntVar(&b.sessions, "sessions", 1_000_000, "sessions that read, and are then left to think")
	pflag.IntVar(&b.watchers, "watchers", 13_000, "further sessions, each with a launcher that waits on node 0")
	pflag.IntVar(&b.reads, "reads", 4, "shards that each session reads")
	pflag.IntVar(&b.shards, "shards", 50_000, "shards of 2 KB")
	pflag.IntVar(&b.rate, "rate", 2000, "sessions that come back each second, to read once more and commit")
	pflag.DurationVar(&b.duration, "duration", 20*time.Second, "measured time of each step")
	pflag.StringVar(&b.wait, "wait", "300", "`seconds` for which a launcher asks to wait")
	pflag.StringArrayVar(&b.serverArgs, "server-flag", nil, "pass a `flag` such as --memory=1GiB to readgate up; may be repeated")
	b.AddFlags(pflag.CommandLine)
	pflag.Parse()

	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) (err error) {
	if err := b.Build(ctx); err != nil {
		return err
	}
	b.cluster, err = b.Start(ctx, "idle", func(dir string) []string { return append(b.Up(b.Program, dir), b.serverArgs...) })
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	if output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", b.AgentCPUs, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	b.client.cluster = b.cluster
	if err := each(ctx, b.shards, func(i int) error { return b.client.change(docName(i)) }); err != nil {
		return err
	}
	if b.watchers > 0 {
		err = b.watch(ctx)
	}
	if b.sessions > 0 && err == nil {
		err = b.think(ctx)
	}
	return err
}
