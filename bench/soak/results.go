package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"readgate/internal/verify/swarm"
)

const (
	mib             = 1 << 20
	minOfferedShare = 0.97
	// maxGrowth is how much more the last third of a run may take than the middle one.
	maxGrowth = 0.05
	// maxTombstoneBytes is what the database and the files of tombstones may gain for one attempt: 8 for
	// its key's tombstone, 8 for that of its session's name, and as much again for what awaits compaction.
	maxTombstoneBytes = 32
)

// A measure is one figure of a node, in the unit that is shown.
type measure func(node) float64

func term(n node) float64     { return n.term }
func resident(n node) float64 { return n.residentBytes / mib }
func disk(n node) float64     { return n.diskBytes / mib }
func database(n node) float64 { return n.databaseBytes / mib }
func blobs(n node) float64    { return n.blobBytes / mib }
func sessions(n node) float64 { return n.sessionBytes / mib }

// raftLog is the log's files, which still hold entries that it has dropped, and the node's few others.
func raftLog(n node) float64 { return n.logBytes / mib }

// uncounted is what the database and the blobs have on disk beyond what the node reports.
// Files that were deleted between the report and the count would make it negative.
func uncounted(n node) float64 { return max(0, disk(n)-database(n)-blobs(n)-raftLog(n)) }

func logAndUncounted(n node) float64 { return raftLog(n) + uncounted(n) }

// each returns every node's figure.
func (s sample) each(m measure) string {
	var figures []string
	for _, n := range s.nodes {
		figures = append(figures, fmt.Sprintf("%.0f", m(n)))
	}
	return strings.Join(figures, " ")
}

// most returns the highest figure of any node.
func (s sample) most(m measure) (most float64) {
	for _, n := range s.nodes {
		most = max(most, m(n))
	}
	return most
}

// agents returns the group that makes the peak.
func (s *soak) agents() *swarm.GroupReport { return s.report.Groups["agents"] }

// writeTable writes a line for each sample, with the load since the one before.
func (s *soak) writeTable() error {
	table := tabwriter.NewWriter(s.out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\nSizes are in MiB: of each node, or else of the one with most.")
	fmt.Fprintln(table, "time\tmemory\tdisk\tblobs\tlog\tdatabase\tsessions\tsleepers pruned\tterm\tattempts/s\tp99 read / commit, ms\tslowest sync, ms\tCPU stolen, s")
	from := 0
	for i, now := range s.samples {
		to := min(int((s.warmup+now.at)/time.Second), len(s.agents().Tallies))
		load := s.agents().Between(from, to)
		fmt.Fprintf(table, "%v\t%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%s\t%.0f\t%.1f / %.1f\t%d\t%.0f\n",
			now.at, now.each(resident), now.each(disk), now.most(blobs), now.most(raftLog), now.most(database), now.most(sessions),
			now.pruned, now.each(term), load.AttemptsPerSecond, load.Read.P99Millis, load.Commit.P99Millis,
			now.slowestSync.Milliseconds(), now.stolenSeconds-s.samples[max(0, i-1)].stolenSeconds)
		from = to
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func (s *soak) judgeLoad() {
	load := s.agents().Summary
	s.findings.add(load.AttemptsPerSecond >= minOfferedShare*load.OfferedPerSecond && s.report.Total.Failed == 0,
		"%.0f of %.0f attempts/s were made, with p99 %.1f / %.1f ms; %d requests were given up",
		load.AttemptsPerSecond, load.OfferedPerSecond, load.Read.P99Millis, load.Commit.P99Millis, s.report.Total.Failed)
}

// judgeSamples compares the last third of the run with the middle one, by their
// means: each figure rises and falls with collections and compactions.
func (s *soak) judgeSamples() {
	third := len(s.samples) / 3
	if third == 0 {
		s.findings.add(false, "there are too few samples")
		return
	}
	var terms []float64
	for _, now := range s.samples {
		for _, n := range now.nodes {
			terms = append(terms, n.term)
		}
	}
	s.findings.add(slices.Min(terms) > 0 && slices.Min(terms) == slices.Max(terms),
		"the term was from %.0f to %.0f, and must not change", slices.Min(terms), slices.Max(terms))
	mostResident := highest(s.samples, resident)
	s.findings.add(mostResident*mib <= float64(s.memoryBytes), "the most resident memory was %.0f MiB, of %d", mostResident, s.memoryBytes/mib)

	last, middle := s.samples[len(s.samples)-third:], s.samples[len(s.samples)-2*third:][:third]
	level := func(what string, m measure) {
		before, after := mean(middle, m), mean(last, m)
		s.findings.add(after <= before*(1+maxGrowth), "%s: %.0f MiB in the middle third, %.0f in the last", what, before, after)
	}
	level("memory", resident)
	level("sessions", sessions)
	level("blobs", blobs)
	// The log's files go all at once, so seldom that a mean would depend on where the third falls.
	peak := func(what string, m measure) (earlier, lately float64) {
		earlier, lately = highest(s.samples[:len(s.samples)-third], m), highest(last, m)
		s.findings.add(lately <= earlier*(1+maxGrowth), "%s: at most %.0f MiB before the last third, %.0f in it", what, earlier, lately)
		return earlier, lately
	}
	earlier, lately := peak("the log's files", raftLog)
	peak("those and the files that no metric counts", logAndUncounted)
	// An early peak would hide a leak from that row. So the other files also get only what the log has left
	// of its allowance. A leak that begins late hardly moves a mean, but is in all of the last samples.
	allowed := earlier * maxGrowth
	if grown := lately - earlier; grown > 0 && grown <= allowed {
		allowed -= grown
	}
	leaked := max(mean(last, uncounted), lowest(last[max(0, third-3):], uncounted)) - mean(middle, uncounted)
	s.findings.add(leaked <= allowed, "files that no metric counts: %.0f MiB more in the last third, of %.0f", leaked, allowed)
	before, after := mean(middle, database), mean(last, database)
	perAttempt := (after - before) * mib / (s.agents().Summary.AttemptsPerSecond * (last[0].at - middle[0].at).Seconds())
	s.findings.add(perAttempt <= maxTombstoneBytes,
		"the database: %.0f MiB in the middle third, %.0f in the last, or %.0f bytes an attempt, of %d for tombstones",
		before, after, perAttempt, maxTombstoneBytes)
}

func highest(samples []sample, m measure) (most float64) {
	for _, s := range samples {
		most = max(most, s.most(m))
	}
	return most
}

func lowest(samples []sample, m measure) float64 {
	least := samples[0].most(m)
	for _, s := range samples {
		least = min(least, s.most(m))
	}
	return least
}

func mean(samples []sample, m measure) (sum float64) {
	for _, s := range samples {
		sum += s.most(m)
	}
	return sum / float64(len(samples))
}

// Findings are what a run showed to hold, or not to.
type findings struct {
	lines  []string
	failed bool
}

func (f *findings) add(holds bool, format string, args ...any) {
	mark := "ok    "
	if !holds {
		mark, f.failed = "FAIL  ", true
	}
	f.lines = append(f.lines, mark+fmt.Sprintf(format, args...))
}

func (f *findings) write(w io.Writer) error {
	if fmt.Fprintf(w, "\n%s\n", strings.Join(f.lines, "\n")); f.failed {
		return errors.New("the soak failed")
	}
	return nil
}
