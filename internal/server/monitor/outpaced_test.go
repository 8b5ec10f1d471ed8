package monitor

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
)

// A second is what a node serves in each. One that is swamped keeps its readers waiting, and refuses some.
type second struct {
	reads   int
	swamped bool
}

func (s second) passAt(m *Monitor) {
	if !s.swamped {
		m.observeTimes(s.reads, read(10*time.Millisecond))
		return
	}
	m.observeTimes(s.reads, read(time.Second))
	m.observeTimes(10, &edge.Event{Kind: edge.KindRead, Code: readgate.Overloaded, Duration: 3 * time.Second, Session: "reader"})
}

func TestASwampedNodeLosesItsAgentsOnlyIfOthersServeMoreWithEase(t *testing.T) {
	for name, c := range map[string]struct {
		nodes       int
		own, others second
		outpaced    bool
	}{
		"its host is starved":        {8, second{50, true}, second{100, false}, true},
		"it is the first to fill up": {8, second{100, true}, second{90, false}, false},
		"all are overloaded":         {8, second{50, true}, second{100, true}, false},
		"it has few agents":          {8, second{10, false}, second{100, false}, false},
		"few would be left":          {3, second{50, true}, second{100, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var monitors []*Monitor
				for _, n := range nodetest.Start(t, nodetest.Options{Nodes: c.nodes}).Nodes {
					m := New(n, slog.New(slog.DiscardHandler))
					go m.Run(t.Context())
					monitors = append(monitors, m)
				}
				last := monitors[c.nodes-1]
				for range swampedSeconds + 1 {
					for _, m := range monitors[:c.nodes-1] {
						c.others.passAt(m)
					}
					c.own.passAt(last)
					time.Sleep(time.Second)
				}
				equal(t, "outpaced", last.Outpaced(), c.outpaced)
				time.Sleep(2 * swampedSeconds * time.Second)
				equal(t, "outpaced once its agents have left", last.Outpaced(), c.outpaced)
				time.Sleep(outpacedFor)
				equal(t, "outpaced a minute later", last.Outpaced(), false)
			})
		})
	}
}
