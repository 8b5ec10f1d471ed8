package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"readgate/internal/base/trail"
)

var kinds = []string{"read", "commit", "session"}

// report writes tables in Markdown.
func report(w io.Writer, paths []string, start time.Time, from, to, row time.Duration) error {
	var histories []*history
	var ends []time.Time
	for _, path := range paths {
		h, err := readHistory(path)
		if err != nil {
			return err
		}
		histories, ends = append(histories, h), append(ends, h.times[0], h.times[len(h.times)-1])
	}
	first, firstRow := start, time.Duration(0)
	if start.IsZero() {
		first, firstRow = slices.MinFunc(ends, time.Time.Compare), from
	}
	to = cmp.Or(to, slices.MaxFunc(ends, time.Time.Compare).Sub(first))
	between := func(from, to time.Duration) (nodes, agents []*period) {
		for _, h := range histories {
			if p := h.between(first.Add(from+margin), first.Add(to+margin)); p == nil {
				continue
			} else if _, hasNode := p.levels["unanswered"]; hasNode {
				nodes = append(nodes, p)
			} else {
				agents = append(agents, p)
			}
		}
		return nodes, agents
	}
	nodes, agents := between(from, to)
	if len(nodes) == 0 {
		return errors.New("no node was sampled in that time")
	}
	fmt.Fprintf(w, "%d nodes, from %.0f to %.0f s after %s.\n", len(nodes), from.Seconds(), to.Seconds(), first.UTC().Format(time.DateTime))
	writeSteps(w, together(nodes))
	writeMachines(w, "nodes", nodes, nodeFigures)
	writeLast(w, nodes)
	writeTraffic(w, together(nodes))
	if len(agents) > 0 {
		writeMachines(w, "agents' machines", agents, machineFigures)
	}
	heading(w, "s", "attempts/s", "accepts/s", "attempts an accept", "refused/s", "read p50", "p99", "its longest step", "commit p50", "p99", "its longest step",
		"leader", "most: term", "cores", "MB/s", "resent %", "behind", "messages an attempt", "chiefly")
	for at := firstRow; at < to; at += row {
		if nodes, _ := between(at, min(at+row, to)); len(nodes) > 0 {
			writeMoment(w, at, nodes)
		}
	}
	return nil
}

// margin keeps samples that were due together in one row.
const margin = 500 * time.Millisecond

// writeSteps has the milliseconds of the typical request, which is the mean of the middle half, and of the slowest 1%.
func writeSteps(w io.Writer, all *period) {
	var columns []values
	names, totals := []any{"step, in ms", "is"}, []any{"**in all**", ""}
	for _, kind := range kinds {
		if len(all.classes(kind)) > 0 {
			columns, names = append(columns, all.steps(kind, 0.25, 0.75), all.steps(kind, 0.99, 1)), append(names, "typical "+kind, "slowest 1%")
		}
	}
	heading(w, names...)
	sums := make([]float64, len(columns))
	for step := range trail.Steps {
		cells := []any{step, natures[step]}
		for i, c := range columns {
			cells, sums[i] = append(cells, c[step.String()]), sums[i]+c[step.String()]
		}
		if slices.ContainsFunc(columns, func(c values) bool { return c[step.String()] >= 0.005 }) {
			line(w, cells...)
		}
	}
	for _, sum := range sums {
		totals = append(totals, sum)
	}
	line(w, totals...)
}

// ranked returns the machines that have a figure, lowest first.
func ranked(machines []*period, f figure) []*period {
	of := map[*period]float64{}
	for _, p := range machines {
		if value := f.of(p); !math.IsNaN(value) {
			of[p] = value
		}
	}
	return slices.SortedFunc(maps.Keys(of), func(a, b *period) int { return cmp.Or(cmp.Compare(of[a], of[b]), cmp.Compare(a.name, b.name)) })
}

func atShare(ranked []*period, share float64) *period {
	return ranked[max(0, int(math.Ceil(share*float64(len(ranked))))-1)]
}

func writeMachines(w io.Writer, title string, machines []*period, figures []figure) {
	heading(w, title, "least", "median", "90%", "most", "which is")
	for _, f := range figures {
		if r := ranked(machines, f); len(r) > 0 && f.of(atShare(r, 1)) > 0 {
			line(w, f.name, f.of(r[0]), f.of(atShare(r, 0.5)), f.of(atShare(r, 0.9)), f.of(atShare(r, 1)), atShare(r, 1).name)
		}
	}
}

// writeLast says in which step the node with the worst p99 lost most against the median node, and how else it differs from the others.
func writeLast(w io.Writer, nodes []*period) {
	for _, kind := range kinds[:2] {
		r := ranked(nodes, wait99(kind))
		if len(r) == 0 {
			continue
		}
		last := atShare(r, 1)
		excess := last.steps(kind, 0.99, 1)
		for step, usual := range atShare(r, 0.5).steps(kind, 0.99, 1) {
			excess[step] -= usual
		}
		step, millis := largest(excess)
		var odd []string
		for _, f := range nodeFigures {
			if r := ranked(nodes, f); len(r) > 0 && f.of(last) > 1.5*f.of(atShare(r, 0.5)) {
				odd = append(odd, fmt.Sprintf("%s %s against %s", f.name, number(f.of(last)), number(f.of(atShare(r, 0.5)))))
			}
		}
		fmt.Fprintf(w, "\nThe last in %ss is %s, whose slowest 1%% spend %s ms more than the median node's in `%s`. It stands out by: %s.\n",
			kind, last.name, number(millis), step, cmp.Or(strings.Join(odd, "; "), "nothing"))
	}
}

// writeTraffic has what an attempt costs, and leaves out purposes with under 1% of both the messages and the bytes.
func writeTraffic(w io.Writer, all *period) {
	n := attempts.of(all)
	messages, bytes := all.rates.by("purpose", "peer_messages_total"), all.rates.by("purpose", "peer_bytes_total")
	messages["~all"], bytes["~all"] = all.rates.sum("peer_messages_total"), all.rates.sum("peer_bytes_total")
	heading(w, "between nodes, for each attempt", "messages", "bytes")
	for _, purpose := range slices.Sorted(maps.Keys(messages)) {
		if messages[purpose] >= messages["~all"]/100 || bytes[purpose] >= bytes["~all"]/100 {
			line(w, strings.TrimPrefix(purpose, "~"), messages[purpose]/n, bytes[purpose]/n)
		}
	}
	fmt.Fprintf(w, "\nAn attempt takes %.0f µs of the nodes' CPU, and %.0f bytes of their disks. For each, roll calls asked:", 1e6*cores.of(all)/n, all.rates.sum("disk_written_bytes_total")/n)
	asked := all.rates.by("asked", "roll_calls_total")
	for _, whom := range slices.Sorted(maps.Keys(asked)) {
		fmt.Fprintf(w, " %s %.3f", whom, asked[whom]/n)
	}
	fmt.Fprintln(w, ".")
}

func writeMoment(w io.Writer, at time.Duration, nodes []*period) {
	all := together(nodes)
	cells := []any{int(at.Seconds()), attempts.of(all), accepts.of(all), attempts.of(all) / accepts.of(all), refused.of(all)}
	for _, kind := range kinds[:2] {
		step, _ := largest(all.steps(kind, 0.99, 1))
		cells = append(cells, all.quantile(kind, 0.5), all.quantile(kind, 0.99), step)
	}
	cells = append(cells, atShare(ranked(nodes, figure{of: func(p *period) float64 { return p.levels["is_leader"] * (1 - p.levels["unanswered"]) }}), 1).name)
	for _, f := range []figure{term, cores, sent, resent, lag} {
		most := 0.0
		if r := ranked(nodes, f); len(r) > 0 {
			most = f.of(atShare(r, 1))
		}
		cells = append(cells, most)
	}
	line(w, append(cells, all.rates.sum("peer_messages_total")/attempts.of(all), chiefMessages(all))...)
}

// chiefMessages names the commonest purposes, and their messages for each attempt, with the replies.
func chiefMessages(all *period) string {
	const named = 6
	messages := values{}
	for purpose, rate := range all.rates.by("purpose", "peer_messages_total") {
		messages[strings.TrimSuffix(purpose, "_reply")] += rate
	}
	var chief []string
	for purpose, rate := largest(messages); rate > 0 && len(chief) < named; purpose, rate = largest(messages) {
		chief = append(chief, purpose+" "+number(rate/attempts.of(all)))
		delete(messages, purpose)
	}
	return strings.Join(chief, ", ")
}

func heading(w io.Writer, names ...any) {
	fmt.Fprintln(w)
	line(w, names...)
	fmt.Fprintln(w, strings.Repeat("|---", len(names))+"|")
}

func line(w io.Writer, cells ...any) {
	for _, c := range cells {
		if f, ok := c.(float64); ok {
			c = number(f)
		}
		fmt.Fprint(w, "| ", c, " ")
	}
	fmt.Fprintln(w, "|")
}

func number(f float64) string {
	switch {
	case math.IsNaN(f) || f == 0:
		return ""
	case f < 10:
		return strconv.FormatFloat(f, 'f', 2, 64)
	case f < 100:
		return strconv.FormatFloat(f, 'f', 1, 64)
	}
	return strconv.FormatFloat(f, 'f', 0, 64)
}
