package swarm

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes the report for people: a table with a column for each group.
func (r *Report) WriteText(w io.Writer) error {
	fmt.Fprintf(w, "%s at load %g, scope %s: %d s after %d s of warm-up", r.Workload, r.Load, r.Scope, r.Seconds, r.WarmupSeconds)
	if r.OfParts > 1 {
		fmt.Fprintf(w, ", %d of %d parts", len(r.Parts), r.OfParts)
	}
	names := sortedKeys(r.Groups)
	var columns []*Summary
	for _, name := range names {
		columns = append(columns, &r.Groups[name].Summary)
	}
	if len(columns) > 1 {
		names, columns = append(names, "total"), append(columns, &r.Total)
	}
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\n\n\t%s\n", strings.Join(names, "\t"))
	cells := make([][]row, len(columns))
	for i, s := range columns {
		cells[i] = s.rows()
	}
	for i, first := range cells[0] {
		fmt.Fprint(table, first.label)
		for _, column := range cells {
			fmt.Fprint(table, "\t", column[i].text)
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}

	fmt.Fprintln(w)
	for _, name := range sortedKeys(r.Groups) {
		if g := r.Groups[name]; g.Team != nil {
			fmt.Fprintf(w, "%s: %.1f tasks a minute (%d in %.1f minutes), %.1f model calls a task, %.2f attempts per accept, %d unsound accepts\n",
				name, g.Team.TasksPerMinute, g.Team.Tasks, g.Team.Minutes, g.Team.CallsPerTask, g.Summary.AttemptsPerAccept, g.Team.Unsound)
		}
	}
	if r.Servers.CPUSeconds > 0 {
		fmt.Fprintf(w, "servers: %.0f µs of CPU per accept, %s\n", r.ServerCPUMicrosPerAccept, r.Servers.text(r.Seconds))
	}
	fmt.Fprintf(w, "swarm:   %s\n", r.Swarm.text(r.Seconds))
	if c := r.Check; c != nil {
		fmt.Fprintf(w, "check:   %d violations in %d requests; %d of %d rejections were needless (%.2f%%), %d of them not_your_turn and %d by a parallel commit\n",
			c.Violations, c.Requests, c.Needless, c.Rejections, 100*ratio(float64(c.Needless), float64(c.Rejections)), c.NotYourTurn, c.BySelf)
		for _, name := range slices.Sorted(maps.Keys(c.Excused)) {
			fmt.Fprintf(w, "         %d excused: %s\n", c.Excused[name], name)
		}
	}
	return nil
}

type row struct{ label, text string }

func (s *Summary) rows() []row {
	const absent = "-"
	cell := func(present bool, format string, args ...any) string {
		if !present {
			return absent
		}
		return fmt.Sprintf(format, args...)
	}
	counts := func(m map[string]int64) string {
		var parts []string
		for _, key := range sortedKeys(m) {
			parts = append(parts, fmt.Sprintf("%d %s", m[key], key))
		}
		return cell(len(m) > 0, "%s", strings.Join(parts, ", "))
	}
	waits := func(w Waits) string {
		return cell(w.MaxMillis > 0, "%.1f / %.1f / %.1f / %.0f", w.P50Millis, w.P99Millis, w.P999Millis, w.MaxMillis)
	}
	writes, f := s.LongestGapMillis > 0, s.Fairness
	return []row{
		{"agents", fmt.Sprint(s.Agents)},
		{"reads/s", cell(true, "%.0f", s.ReadsPerSecond)},
		{"MB/s", cell(true, "%.1f", s.MBPerSecond)},
		{"attempts/s", cell(writes, "%.1f", s.AttemptsPerSecond)},
		{"  offered", cell(writes && s.OfferedPerSecond > 0, "%.1f", s.OfferedPerSecond)},
		{"accepts/s", cell(writes, "%.1f", s.AcceptsPerSecond)},
		{"conflict rate", cell(writes, "%.1f%%", 100*s.ConflictRate)},
		{"attempts per accept", cell(s.AttemptsPerAccept > 0, "%.2f", s.AttemptsPerAccept)},
		{"rejections", counts(s.Rejections)},
		{"read ms, p50 / p99 / p99.9 / max", waits(s.Read)},
		{"commit ms", waits(s.Commit)},
		{"task ms", waits(s.Task)},
		{"longest gap in accepts", cell(writes, "%d ms", s.LongestGapMillis)},
		{"accepts per writer", cell(writes, "%d to %d, %d starved", f.FewestAccepts, f.MostAccepts, f.Starved)},
		{"fairness (Jain)", cell(writes, "%.3f", f.Jain)},
		{"errors", counts(s.Errors)},
		{"requests given up", fmt.Sprint(s.Failed)},
	}
}

func (u Usage) text(seconds int) string {
	return fmt.Sprintf("%.2f cores, %d MB resident (largest process %d MB)", u.CPUSeconds/float64(seconds), u.RSSBytes/1e6, u.LargestRSSBytes/1e6)
}

// progressLine describes one second. Those of the warm-up count up to 0.
func progressLine(second, seconds int, t *Tally) string {
	s := t.second()
	return fmt.Sprintf("%4d/%d s %8d reads %7d attempts %7d accepts   p99 %6.1f / %6.1f ms   %d errors",
		second, seconds, s.Reads, s.Attempts, s.Accepts, s.ReadP99Millis, s.CommitP99Millis, s.Errors)
}
