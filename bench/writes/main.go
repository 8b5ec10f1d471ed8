// Command writes shows how many bytes a node writes for each attempt, by purpose, as a cluster ages. See ../README.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/spf13/pflag"

	"readgate/bench/internal/rig"
	"readgate/internal/base/wait"
	"readgate/internal/verify/swarm"
)

type bench struct {
	rig.Rig
	duration, every        time.Duration
	workload               string
	serverFlags, swarmArgs []string
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.DurationVar(&b.duration, "duration", 20*time.Minute, "how long the load lasts")
	pflag.DurationVar(&b.every, "every", 2*time.Minute, "the time that a line covers")
	pflag.StringVar(&b.workload, "workload", "peak-tasks", "the swarm's workload")
	pflag.StringArrayVar(&b.serverFlags, "server-flag", nil, "a `flag` for readgate up; may be repeated")
	b.swarmArgs = b.ParseFlags("writes")
	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) error {
	if err := b.Build(ctx); err != nil {
		return err
	}
	defer b.Close()
	cluster, err := b.Start(ctx, "up", func(dir string) []string { return append(b.Up(b.Program, dir), b.serverFlags...) })
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := b.swarm(ctx, cluster, "--seed-only"); err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	swarmed := make(chan error, 1)
	go func() {
		defer stop()
		swarmed <- b.swarm(running, cluster, "--no-seed", "--warmup", "0s", "--duration", (b.duration + 2*rig.SwarmSetUp).String())
	}()
	if err = b.watch(running, cluster); err != nil {
		stop()
	}
	return errors.Join(err, <-swarmed)
}

func (b *bench) swarm(ctx context.Context, cluster *rig.Cluster, flags ...string) error {
	argv := []string{b.Program, "swarm", "-q", "--cluster", cluster.File(), "--workload", b.workload}
	cmd := rig.Pinned(ctx, b.AgentCPUs, slices.Concat(argv, flags, b.swarmArgs)...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd.Run()
}

// A reading is the sum of the nodes' counters.
type reading struct {
	written                                 map[string]float64 // by purpose
	attempts, accepts, syncs, kernelBytes   float64
	databaseBytes, blobBytes, residentBytes float64
}

func (r *reading) add(ctx context.Context, member swarm.Member) error {
	text, err := rig.Get(ctx, member.URL+"/metrics")
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, parseErr := parser.TextToMetricFamilies(bytes.NewReader(text))
	for _, m := range families["readgate_disk_written_bytes_total"].GetMetric() {
		r.written[m.GetLabel()[0].GetValue()] += m.GetCounter().GetValue()
	}
	for _, m := range families["readgate_verdicts_total"].GetMetric() {
		if m.GetLabel()[0].GetValue() == "accepted" {
			r.accepts += m.GetCounter().GetValue()
		}
	}
	for name, sum := range map[string]*float64{
		"readgate_verdicts_total": &r.attempts, "readgate_disk_syncs_total": &r.syncs,
		"readgate_database_bytes": &r.databaseBytes, "readgate_blob_bytes": &r.blobBytes, "process_resident_memory_bytes": &r.residentBytes,
	} {
		for _, m := range families[name].GetMetric() {
			*sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
	}
	var dirtied float64
	io, readErr := os.ReadFile(fmt.Sprintf("/proc/%d/io", member.PID))
	_, after, _ := strings.Cut(string(io), "\nwrite_bytes:")
	_, scanErr := fmt.Sscan(after, &dirtied)
	r.kernelBytes += dirtied
	return errors.Join(err, parseErr, readErr, scanErr)
}

// watch prints a line for each stretch of the load, with the mean of the nodes.
func (b *bench) watch(ctx context.Context, cluster *rig.Cluster) error {
	table := tabwriter.NewWriter(os.Stdout, 12, 0, 1, ' ', tabwriter.AlignRight)
	start, nodes := time.Now().Add(rig.SwarmSetUp), float64(len(cluster.Nodes))
	var before reading
	var purposes []string
	for at := time.Duration(0); at <= b.duration && wait.For(ctx, time.Until(start.Add(at))); at += b.every {
		now := reading{written: map[string]float64{}}
		for _, member := range cluster.Nodes {
			if err := now.add(ctx, member); err != nil {
				return err
			}
		}
		if found := slices.Sorted(maps.Keys(now.written)); !slices.Equal(found, purposes) {
			purposes = found
			fmt.Fprintf(table, "until\tattempts/s\t%s\tall\tKB/accept\tthe kernel\tsyncs/s\tdatabase MiB\tblobs MiB\tmemory MiB\t\n", strings.Join(purposes, "\t"))
		}
		if attempts := now.attempts - before.attempts; at > 0 {
			fmt.Fprintf(table, "%v\t%.0f\t", at, attempts/b.every.Seconds())
			var all float64
			for _, purpose := range purposes {
				each := (now.written[purpose] - before.written[purpose]) / attempts / nodes
				all += each
				fmt.Fprintf(table, "%.0f\t", each)
			}
			const mib = 1 << 20
			fmt.Fprintf(table, "%.0f\t%.1f\t", all, all*attempts*nodes/(now.accepts-before.accepts)/1000)
			fmt.Fprintf(table, "%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t\n", (now.kernelBytes-before.kernelBytes)/attempts/nodes,
				(now.syncs-before.syncs)/b.every.Seconds()/nodes, now.databaseBytes/nodes/mib, now.blobBytes/nodes/mib, now.residentBytes/nodes/mib)
		}
		if before = now; table.Flush() != nil {
			break
		}
	}
	return nil
}
