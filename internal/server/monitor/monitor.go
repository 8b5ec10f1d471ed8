// Package monitor watches the requests that one node answers. It owns their
// counts and waits, the last five minutes by the second, the latest rejections
// and the blocked sessions, and it gathers all of these from the whole cluster.
//
// It promises that a read or an accept is observed with no lock and no
// allocation, and that its memory is bounded. Nothing here is durable, and no
// verdict depends on it.
package monitor

import (
	"context"
	"log/slog"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/node"
	"readgate/internal/server/httpapi"
)

// A Monitor is one node's.
type Monitor struct {
	node       *node.Node
	counters   counters
	timeline   timeline
	rejections rejections
	streaks    streaks
}

// New returns a monitor, which answers other nodes' surveys from now on.
func New(n *node.Node, logger *slog.Logger) *Monitor {
	m := newMonitor(logger)
	m.node = n
	n.OnSurvey(m.answer)
	return m
}

func newMonitor(logger *slog.Logger) *Monitor {
	m := &Monitor{}
	m.counters.init()
	m.streaks.init(logger)
	return m
}

// Observe takes note of an answered request.
func (m *Monitor) Observe(e *httpapi.Event) {
	m.counters.count(e)
	switch verdict := e.Outcome.Verdict; {
	case e.Outcome.Replayed: // a replay is no decision
	case verdict == readgate.Accepted, e.Kind == httpapi.KindReset && e.Code == "":
		m.streaks.end(e.Session)
	case verdict != 0:
		m.rejections.add(e)
		m.streaks.add(e)
	}
}

// Run closes each second of the timeline, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for {
		// On the second, so that the nodes' seconds coincide as far as their clocks do.
		began := time.Now()
		if !wait.For(ctx, time.Second-time.Duration(began.Nanosecond())) {
			return
		}
		m.timeline.advance(m.Totals().sample(), int(time.Since(began).Round(time.Second)/time.Second))
		m.streaks.sweep(time.Now())
	}
}
