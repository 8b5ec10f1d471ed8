package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"readgate/internal/verify/swarm"
)

// The customer's limits, which a load must keep to hold.
const (
	readP99Millis   = 25
	commitP99Millis = 50
)

// A run is one system's result at one load.
type run struct {
	system, workload string
	round            int
	diskBytes        int64
	traffic          traffic // in a second; empty unless it was asked for
	*swarm.Report
}

func (r run) holds() bool {
	t := r.Total
	return t.Read.P99Millis <= readP99Millis && t.Commit.P99Millis <= commitP99Millis && t.Failed == 0 &&
		r.offeredShare() >= swarm.MinOfferedShare && r.check().Violations == 0
}

// offeredShare is the share of its timetable that the slowest paced group of writers kept.
func (r run) offeredShare() float64 {
	share := 1.0
	for _, g := range r.Groups {
		if s := g.Summary; s.OfferedPerSecond > 0 && len(g.WritersByAccepts) > 0 {
			share = min(share, s.AttemptsPerSecond/s.OfferedPerSecond)
		}
	}
	return share
}

func (r run) check() *swarm.Check { return cmp.Or(r.Check, &swarm.Check{}) }

func accepts(r run) float64   { return r.Total.AcceptsPerSecond }
func cpuMicros(r run) float64 { return r.ServerCPUMicrosPerAccept }
func readP99(r run) float64   { return r.Total.Read.P99Millis }
func commitP99(r run) float64 { return r.Total.Commit.P99Millis }

func (r run) String() string {
	t, seconds := r.Total, float64(r.Seconds)
	var peerWrites string
	if len(r.traffic) > 0 {
		peerWrites = fmt.Sprintf("%.2f peer writes per attempt, ", r.traffic.total().writes/t.AttemptsPerSecond)
	}
	return fmt.Sprintf("round %d, %s, %s at load %g: %.0f accepts/s, %.0f attempts/s, %.0f µs per accept, "+
		"p50/p99 read %.1f/%.1f ms, commit %.1f/%.1f ms, longest gap %d ms, %d errors, cores %.1f servers %.1f swarm, %sholds: %t, %s",
		r.round, r.workload, r.system, r.Load, accepts(r), t.AttemptsPerSecond, cpuMicros(r),
		t.Read.P50Millis, readP99(r), t.Commit.P50Millis, commitP99(r), t.LongestGapMillis, sum(t.Errors),
		r.Servers.CPUSeconds/seconds, r.Swarm.CPUSeconds/seconds, peerWrites, r.holds(), verdict([]run{r}))
}

// writeLines prints the runs' tables of traffic, and then one line for each run.
func writeLines(w io.Writer, runs []run) error {
	for _, r := range runs {
		if err := r.traffic.write(w, r.Total.AttemptsPerSecond); err != nil {
			return err
		}
	}
	for _, r := range runs {
		if _, err := fmt.Fprintln(w, r); err != nil {
			return err
		}
	}
	return nil
}

type cell struct {
	column string
	value  any
}

func (r run) cells() []cell {
	t, c := r.Total, r.check()
	return []cell{
		{"workload", r.workload}, {"system", r.system}, {"round", r.round}, {"load", r.Load}, {"holds", r.holds()},
		{"offered_per_s", t.OfferedPerSecond}, {"attempts_per_s", t.AttemptsPerSecond}, {"accepts_per_s", accepts(r)},
		{"reads_per_s", t.ReadsPerSecond}, {"conflict_rate", t.ConflictRate},
		{"read_p50_ms", t.Read.P50Millis}, {"read_p99_ms", readP99(r)}, {"read_p99_9_ms", t.Read.P999Millis},
		{"commit_p50_ms", t.Commit.P50Millis}, {"commit_p99_ms", commitP99(r)}, {"commit_p99_9_ms", t.Commit.P999Millis},
		{"server_cpu_us_per_accept", cpuMicros(r)}, {"server_cores", r.Servers.CPUSeconds / float64(r.Seconds)},
		{"swarm_cores", r.Swarm.CPUSeconds / float64(r.Seconds)},
		{"server_rss_mb", r.Servers.RSSBytes / 1e6}, {"largest_rss_mb", r.Servers.LargestRSSBytes / 1e6}, {"disk_mb", r.diskBytes / 1e6},
		{"failed", t.Failed}, {"checked_requests", c.Requests}, {"violations", c.Violations},
		{"rejections", c.Rejections}, {"needless", c.Needless}, {"longest_gap_ms", t.LongestGapMillis}, {"errors", sum(t.Errors)},
	}
}

func sum(counts map[string]int64) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

func writeCSV(path string, runs []run) error {
	lines := make([][]string, 1+len(runs))
	for i, r := range runs {
		for _, c := range r.cells() {
			if i == 0 {
				lines[0] = append(lines[0], c.column)
			}
			format := "%v"
			if _, ok := c.value.(float64); ok {
				format = "%.6g"
			}
			lines[1+i] = append(lines[1+i], fmt.Sprintf(format, c.value))
		}
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(lines); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// writeTable prints a Markdown table. Each cell is the range over the rounds.
func writeTable(w io.Writer, runs []run) error {
	if len(runs) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	line := func(cells ...string) { fmt.Fprintf(table, "| %s\t|\n", strings.Join(cells, "\t| ")) }
	line("workload", "system", "run", "load", "accepts/s", "CPU µs per accept", "p99 read ms", "p99 commit ms", "history")
	line(slices.Repeat([]string{"---"}, 9)...)
	for _, series := range groupBy(runs, func(r run) string { return r.workload + " " + r.system }) {
		row := func(label string, wanted func(run) bool) {
			var best []run // each round's most accepts
			for _, round := range groupBy(series, func(r run) int { return r.round }) {
				if round = slices.DeleteFunc(round, func(r run) bool { return !wanted(r) }); len(round) > 0 {
					best = append(best, slices.MaxFunc(round, func(a, b run) int { return cmp.Compare(accepts(a), accepts(b)) }))
				}
			}
			if rounds := series[len(series)-1].round; len(best) < rounds {
				label += fmt.Sprintf(" (%d of %d rounds)", len(best), rounds)
			}
			line(series[0].workload, series[0].system, label, span(best, "%g", func(r run) float64 { return r.Load }),
				span(best, "%.0f", accepts), span(best, "%.0f", cpuMicros),
				span(best, "%.1f", readP99), span(best, "%.1f", commitP99), verdict(series))
		}
		row("at load 1", func(r run) bool { return r.Load == 1 })
		if len(groupBy(series, func(r run) float64 { return r.Load })) > 1 {
			row(fmt.Sprintf("most within %d / %d ms", readP99Millis, commitP99Millis), run.holds)
			row("most at any wait", func(run) bool { return true })
		}
	}
	return table.Flush()
}

// verdict sums up the checks of all runs of a series, shown or not.
func verdict(series []run) string {
	violations := 0
	for _, r := range series {
		if r.Check == nil {
			return "not checked"
		}
		violations += r.Check.Violations
	}
	return fmt.Sprintf("%d violations", violations)
}

func span(runs []run, format string, value func(run) float64) string {
	if len(runs) == 0 {
		return "-"
	}
	var values []float64
	for _, r := range runs {
		values = append(values, value(r))
	}
	ends := []string{fmt.Sprintf(format, slices.Min(values)), fmt.Sprintf(format, slices.Max(values))}
	return strings.Join(slices.Compact(ends), " to ")
}

// groupBy keeps the order in which the keys first appear.
func groupBy[K comparable](runs []run, key func(run) K) (groups [][]run) {
	for _, r := range runs {
		i := slices.IndexFunc(groups, func(g []run) bool { return key(g[0]) == key(r) })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], r)
	}
	return groups
}
