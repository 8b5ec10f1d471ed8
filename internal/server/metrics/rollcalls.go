package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/gateway"
)

func (s scrape) rollCalls(r gateway.RollCalls) {
	for asked, count := range map[string]int64{"all": r.All, "some": r.Some, "self": r.Self, "nobody": r.Nobody} {
		s.counter("roll_calls_total", "Commits' questions about what is not in the log, by the nodes that they `asked`.", count, "asked", asked)
	}
	about := describe("mark_lag_seconds", "How far behind this node's mark is. Commits that it has not passed must ask this node.")
	s <- prometheus.MustNewConstMetric(about, prometheus.GaugeValue, r.MarkLag.Seconds())
}
