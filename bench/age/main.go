// Command age compares a new cluster with ones that have run at the peak for days or weeks. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"readgate"
	"readgate/bench/internal/rig"
	"readgate/internal/verify/swarm"
)

type bench struct {
	rig.Rig
	states                 []string
	rounds                 int
	workload               string
	warmup, duration       time.Duration
	holds                  bool
	serverFlags, swarmArgs []string
}

func main() {
	log.SetFlags(log.Ltime)
	var b bench
	pflag.CommandLine.SortFlags = false
	pflag.StringSliceVar(&b.states, "days", []string{"0", "30", "30cold"}, "the ages to time in turn; with \"cold\", the tombstones are kept out of the page cache")
	pflag.IntVar(&b.rounds, "rounds", 3, "how often each is timed")
	pflag.StringVar(&b.workload, "workload", "peak-tasks", "the swarm's workload")
	pflag.DurationVar(&b.warmup, "warmup", 5*time.Second, "time before the measured time")
	pflag.DurationVar(&b.duration, "duration", 20*time.Second, "measured time")
	pflag.BoolVar(&b.holds, "hold", false, "time nothing: start a cluster of the first age, and keep it until interrupted")
	pflag.StringArrayVar(&b.serverFlags, "server-flag", nil, "a `flag` for readgate up; may be repeated")
	b.swarmArgs = b.ParseFlags("age")
	rig.Main(b.run)
}

func (b *bench) run(ctx context.Context) error {
	if err := b.Build(ctx); err != nil {
		return err
	}
	defer b.Close()
	for range b.rounds {
		for _, state := range b.states {
			days, cold := strings.CutSuffix(state, "cold")
			if _, err := fmt.Sscan(days, &b.AgeDays); err != nil {
				return fmt.Errorf("--days: %q is not a number of days, with or without \"cold\"", state)
			}
			b.Cold = cold
			if err := b.time(ctx, state); err != nil || b.holds {
				return err
			}
		}
	}
	return nil
}

func (b *bench) time(ctx context.Context, state string) error {
	cluster, err := b.Start(ctx, "up", func(dir string) []string { return append(b.Up(b.Program, dir), b.serverFlags...) })
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if b.holds {
		log.Print("the cluster is ready: ", cluster.File())
		<-ctx.Done()
		return nil
	}
	path := filepath.Join(b.OutDir, "age.json")
	argv := []string{b.Program, "swarm", "-q", "--cluster", cluster.File(), "--workload", b.workload, "--check", "--json", path,
		"--warmup", b.warmup.String(), "--duration", b.duration.String()}
	if output, err := rig.Pinned(ctx, b.AgentCPUs, slices.Concat(argv, b.swarmArgs)...).CombinedOutput(); err != nil {
		return fmt.Errorf("the swarm: %w\n%s", err, output)
	}
	report, err := swarm.ReadReport(path)
	if err != nil {
		return err
	}
	reads, readsErr := cluster.Sum(ctx, "readgate_tombstone_reads_total")
	verdicts, verdictsErr := cluster.Sum(ctx, "readgate_verdicts_total")
	total := report.Total
	fmt.Printf("%7s days: ready in %.1f s, %.0f accepts/s, %.0f µs each, p99 %.1f ms for reads and %.1f for commits, %.2f pages an attempt, %d failed, %d violations\n",
		state, cluster.ReadyAfter.Seconds(), total.AcceptsPerSecond, report.ServerCPUMicrosPerAccept, total.Read.P99Millis, total.Commit.P99Millis,
		reads/verdicts, total.Failed, report.Check.Violations)
	for i := 0; i < rig.Witnesses && b.AgeDays > 0 && err == nil; i++ {
		url := cluster.Nodes[i%len(cluster.Nodes)].URL
		err = errors.Join(refused(ctx, url, rig.PrunedWitness(i), "new", readgate.SessionPruned), refused(ctx, url, rig.SpentWitness(i), "k", readgate.KeyExpired))
	}
	return errors.Join(err, readsErr, verdictsErr)
}

// refused fails unless a commit is refused for a reason.
func refused(ctx context.Context, url, session, key string, code readgate.Code) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url+"/s/"+session+"/v1/shards/witness", strings.NewReader("text"))
	if err != nil {
		return err
	}
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), string(code)) {
		return fmt.Errorf("%s got %s in place of %s: %s", session, response.Status, code, body)
	}
	return nil
}
