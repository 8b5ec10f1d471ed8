package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"readgate/internal/base/wait"
)

// A traffic is what nodes have sent each other, by purpose.
type traffic map[string]sent

type sent struct{ messages, writes, bytes float64 }

func (s sent) plus(other sent, factor float64) sent {
	return sent{s.messages + factor*other.messages, s.writes + factor*other.writes, s.bytes + factor*other.bytes}
}

// watchTraffic returns what all nodes send each other in a second, over the measured time.
// It stops a little early, because the agents fall silent at the end.
func (c *comparison) watchTraffic(ctx context.Context, cl *cluster) (traffic, error) {
	watched := c.duration * 9 / 10
	end := time.Now().Add(watched)
	perSecond := traffic{}
	if err := perSecond.addMetrics(ctx, cl, -1/watched.Seconds()); err != nil {
		return nil, err
	}
	if !wait.For(ctx, time.Until(end)) {
		return nil, ctx.Err()
	}
	return perSecond, perSecond.addMetrics(ctx, cl, 1/watched.Seconds())
}

// addMetrics adds each node's counters, times a factor.
func (t traffic) addMetrics(ctx context.Context, cl *cluster, factor float64) error {
	units := map[string]sent{
		"readgate_peer_messages_total": {messages: 1}, "readgate_peer_writes_total": {writes: 1}, "readgate_peer_bytes_total": {bytes: 1},
	}
	for node := range cl.Nodes {
		if len(cl.bad) > 0 && node == cl.bad[0] {
			continue
		}
		text, err := cl.get(ctx, node, "/metrics")
		if err != nil {
			return err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
		if err != nil {
			return err
		}
		for name, unit := range units {
			for _, m := range families[name].GetMetric() {
				purpose := m.GetLabel()[0].GetValue()
				t[purpose] = t[purpose].plus(unit, factor*m.GetCounter().GetValue())
			}
		}
	}
	return nil
}

func (t traffic) total() (all sent) {
	for _, s := range t {
		all = all.plus(s, 1)
	}
	return all
}

// write prints a Markdown table of a second's traffic for each attempt, with the most writes first.
func (t traffic) write(w io.Writer, attemptsPerSecond float64) error {
	if len(t) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "| for each attempt\t| messages\t| writes\t| bytes\t|\n| ---\t| ---\t| ---\t| ---\t|\n")
	row := func(name string, s sent) {
		if s = (sent{}).plus(s, 1/attemptsPerSecond); s.messages >= 0.0005 {
			fmt.Fprintf(table, "| %s\t| %.3f\t| %.3f\t| %.0f\t|\n", name, s.messages, s.writes, s.bytes)
		}
	}
	for _, purpose := range slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Compare(t[b].writes, t[a].writes) }) {
		row(purpose, t[purpose])
	}
	row("all", t.total())
	return table.Flush()
}
