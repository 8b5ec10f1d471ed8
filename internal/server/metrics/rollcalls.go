package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/gateway"
)

func (s scrape) rollCalls(r gateway.RollCalls) {
	for asked, count := range map[string]int64{"all": r.All, "leader": r.Leader, "some": r.Some, "self": r.Self, "nobody": r.Nobody} {
		s.counter("roll_calls_total", "Commits' questions about what is not in the log, by the nodes that they `asked`.", count, "asked", asked)
	}
	s.counter("unwitnessed_rejections_total", "Commits that were rejected for a replaced read, only because a node is away or has restarted.", r.Unwitnessed)
	about := describe("mark_lag_seconds", "How far behind this node's mark is. Commits that it has not passed must ask this node.")
	s <- prometheus.MustNewConstMetric(about, prometheus.GaugeValue, r.MarkLag.Seconds())
}
