package main

import (
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/verify/swarm"
)

// traffic is what has passed between the zones.
type traffic struct{ bytes, packets, nanos int64 }

func (b *benchmark) traffic() (t traffic) {
	for _, z := range b.zones {
		t = traffic{t.bytes + z.sentBytes.Load(), t.packets + z.carried.Load(), t.nanos + z.carriedNanos.Load()}
	}
	return t
}

func (t traffic) since(before traffic) traffic {
	return traffic{t.bytes - before.bytes, t.packets - before.packets, t.nanos - before.nanos}
}

// readAgents adds up some parts' reports.
func readAgents(reports ...string) (*swarm.GroupReport, error) {
	report, err := swarm.Merge(reports...)
	if err != nil {
		return nil, err
	}
	if agents := report.Groups["agents"]; agents != nil {
		return agents, nil
	}
	return nil, errors.New(`the workload has no group "agents"`)
}

// judge prints what the agents of the two zones that stayed have seen, and fails unless that was within the promised times.
// Those for the p99 leave out the second of an election, in which every request waits.
func (b *benchmark) judge(reports []string, calm traffic) (missed error) {
	agents, err := readAgents(reports...)
	if err != nil {
		return err
	}
	at := func(d time.Duration) int { return int((b.warmup + d) / time.Second) }
	loss, back, end := at(b.calm), at(b.calm+b.away), len(agents.Tallies)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "| agents of the other zones\t| attempts/s\t| read p50 / p99\t| commit p50 / p99\t| no accept for\t|\n| ---\t| ---\t| ---\t| ---\t| ---\t|\n")
	row := func(name string, from, to int) swarm.Summary {
		s := agents.Between(from, to)
		fmt.Fprintf(table, "| %s\t| %.0f of %.0f\t| %.0f / %.0f ms\t| %.0f / %.0f ms\t| %d ms\t|\n", name, s.AttemptsPerSecond, s.OfferedPerSecond,
			s.Read.P50Millis, s.Read.P99Millis, s.Commit.P50Millis, s.Commit.P99Millis, s.LongestGapMillis)
		return s
	}
	before := row("three zones", at(0), loss)
	row("the second of the loss", loss, loss+1)
	without := row("two zones", loss+1, back)
	row("after the return", back, end)
	all := agents.Between(at(0), end)
	if !b.loseLeader {
		without = agents.Between(loss, back)
	}
	missed = table.Flush()

	attempts := before.AttemptsPerSecond * b.calm.Seconds() * partCount / float64(len(reports))
	fmt.Printf("\nBetween the three zones: %.0f bytes and %.2f packets for each attempt. A round trip took %.1f ms.\nRead p99 in each second from the loss:",
		float64(calm.bytes)/attempts, float64(calm.packets)/attempts, 2e-6*float64(calm.nanos)/float64(calm.packets))
	for _, second := range agents.Timeline[loss:] {
		fmt.Printf(" %.0f", second.ReadP99Millis)
	}
	fmt.Println()
	within := func(what string, millis float64, limit time.Duration) {
		if millis > float64(limit.Milliseconds()) {
			missed = errors.Join(missed, fmt.Errorf("%s was %.0f ms, and may be %v", what, millis, limit))
		}
	}
	within("the longest time with no accept", float64(all.LongestGapMillis), timing.FailoverWithin)
	within("the longest wait", max(all.Read.MaxMillis, all.Commit.MaxMillis), timing.AnswerWithin)
	within("with two zones, the reads' p99", without.Read.P99Millis, swarm.PromisedReadP99Millis*time.Millisecond)
	within("with two zones, the commits' p99", without.Commit.P99Millis, swarm.PromisedCommitP99Millis*time.Millisecond)
	if all.Failed > 0 {
		missed = errors.Join(missed, fmt.Errorf("%d requests were given up, after these errors: %v", all.Failed, all.Errors))
	}
	return missed
}
