// Command zones runs a cluster in three zones on one machine, counts the bytes between them, and loses one under load.
// With --upgrade-to it also restarts, upgrades and rolls back every node, and rotates the cluster's secret.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/node"
)

// Each zone has two parts of the swarm, so that those of a lost zone can be shared between the other two.
const zoneCount, partCount = 3, 6

type benchmark struct {
	rig.Rig
	roundTrip, month         time.Duration
	warmup, calm, away, back time.Duration
	loseLeader, power        bool
	memory, next             string
	settings, swarmArgs      []string

	dir     string
	logFile *os.File
	zones   []*zone
	outside *zone // where the agents are, with --upgrade-to
	running map[int]*exec.Cmd
}

func main() {
	b := &benchmark{running: map[int]*exec.Cmd{}}
	pflag.DurationVar(&b.roundTrip, "round-trip", 3400*time.Microsecond, "between any two zones")
	pflag.DurationVar(&b.warmup, "warmup", 10*time.Second, "whole seconds of load before anything is measured")
	pflag.DurationVar(&b.calm, "calm", 10*time.Second, "whole seconds with all three zones")
	pflag.DurationVar(&b.away, "away", 11*time.Second, "whole seconds without one; after 20 its partitions are rebuilt")
	pflag.DurationVar(&b.back, "back", 15*time.Second, "whole seconds after its return")
	pflag.BoolVar(&b.loseLeader, "lose-leader", true, "whether the lost zone is the leader's")
	pflag.BoolVar(&b.power, "kill", true, "whether its nodes are killed, and not only cut off")
	pflag.StringVar(&b.memory, "memory", "2GiB", "each node's memory budget")
	pflag.StringArrayVar(&b.settings, "setting", nil, "a `flag` of cluster init, such as --leader-zone=a; repeatable")
	pflag.StringVar(&b.next, "upgrade-to", "", "`path` of a readgate of the next version: take the cluster through a month's operations")
	pflag.DurationVar(&b.month, "month", 150*time.Second, "whole seconds for which the agents then run")
	b.swarmArgs = b.ParseFlags("zones")
	rig.Main(b.run)
}

func (b *benchmark) run(ctx context.Context) (err error) {
	if b.Nodes < zoneCount || min(b.warmup, b.calm, b.back) < time.Second || b.away < 2*time.Second {
		return errors.New("give three nodes or more, two seconds or more for --away, and one or more for the other times")
	}
	if err = b.Build(ctx); err != nil {
		return err
	}
	if b.zones, err = connectZones(ctx, zoneCount+1, b.roundTrip); err != nil {
		return err
	}
	b.zones, b.outside = b.zones[:zoneCount], b.zones[zoneCount]
	if b.logFile, err = b.Log("zones"); err != nil {
		return err
	}
	defer b.logFile.Close()
	if b.dir, err = os.MkdirTemp(b.DataDir, "readgate-zones-"); err != nil {
		return err
	}
	defer func() {
		b.kill(slices.Collect(maps.Keys(b.running))...)
		err = errors.Join(err, os.RemoveAll(b.dir))
	}()
	status, err := b.found(ctx)
	if err != nil {
		return err
	}
	if b.next != "" {
		return b.operate(ctx)
	}
	log.Printf("node %d leads, in zone %s; seeding", status.Leader, b.zoneOf(int(status.Leader)).name())
	var seeding errgroup.Group
	for _, z := range b.zones {
		seeding.Go(func() error { return b.swarm(ctx, z, "--seed-only", "--part", fmt.Sprint(z.number, "/", zoneCount)) })
	}
	if err := seeding.Wait(); err != nil {
		return err
	}
	return b.measure(ctx, b.zoneToLose(&status))
}

func (b *benchmark) zoneToLose(status *node.Status) *zone {
	if b.loseLeader {
		return b.zoneOf(int(status.Leader))
	}
	return b.zoneOf(int(status.Leader) + 1)
}

func (b *benchmark) swarm(ctx context.Context, z *zone, args ...string) error {
	_, err := b.readgate(ctx, z, slices.Concat([]string{"swarm", "--quiet", "--url", b.urls(z)}, args, b.swarmArgs)...)
	return err
}

// measure runs the agents while a zone is lost. Those of that zone end soon after, and as many new ones start in the other two.
func (b *benchmark) measure(ctx context.Context, lost *zone) error {
	start := time.Now().Add(rig.SwarmSetUp).Truncate(time.Second).Add(time.Second)
	loss := start.Add(b.warmup + b.calm)
	moved, end := loss.Add(time.Second), loss.Add(b.away+b.back)
	var agents errgroup.Group
	var histories, watched []string
	launch := func(z *zone, part int, from, to time.Time) (report string) {
		base := filepath.Join(b.dir, fmt.Sprint("part", part, z.name()))
		histories = append(histories, base+".history")
		agents.Go(func() error {
			return b.swarm(ctx, z, "--no-seed", "--part", fmt.Sprint(part, "/", partCount), "--start-at", from.Format(time.RFC3339),
				"--warmup", "1s", "--duration", (to.Sub(from) - time.Second).String(), "--json", base+".json", "--history", base+".history", fmt.Sprint("--read-back=", z != lost))
		})
		return base + ".json"
	}
	for part := range partCount {
		if z := b.zoneOf(part); z != lost {
			watched = append(watched, launch(z, part, start, end))
		} else {
			launch(z, part, start, moved)
			launch(b.zoneOf(z.number+1+part/zoneCount), part, moved, end)
		}
	}
	wait.For(ctx, time.Until(start.Add(b.warmup)))
	before := b.traffic()
	wait.For(ctx, time.Until(loss))
	calm := b.traffic().since(before)
	if err := errors.Join(b.lose(ctx, lost), agents.Wait()); err != nil {
		return err
	}
	status, err := b.status(ctx, lost)
	log.Printf("zone %s was lost; at the end node %d leads, in term %d", lost.name(), status.Leader, status.Term)
	missed := b.judge(watched, calm)
	verdict, broken := b.readgate(ctx, lost, append([]string{"check"}, histories...)...)
	fmt.Printf("%s", verdict)
	return errors.Join(err, missed, broken)
}

// lose takes a zone away without a word, and brings it back.
func (b *benchmark) lose(ctx context.Context, z *zone) error {
	back := time.Now().Add(b.away)
	var killed []int
	if z.cut.Store(true); b.power {
		killed = b.nodesOf(z)
	}
	b.kill(killed...)
	wait.For(ctx, time.Until(back))
	z.cut.Store(false)
	return b.start(ctx, b.Program, killed...)
}
