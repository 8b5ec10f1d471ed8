package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/gateway"
	"readgate/internal/server/backups"
)

// backups adds nothing before the first report, or on a node that has no replica of it.
func (s scrape) backups(g *gateway.Gateway) {
	for _, kind := range []backups.Kind{backups.Whole, backups.Continuous} {
		if at, ok := backups.Latest(g, kind); ok {
			age := describe("backup_age_seconds", "Time since the latest moment that a backup can be restored to.", "kind", string(kind))
			s <- prometheus.MustNewConstMetric(age, prometheus.GaugeValue, max(0, time.Since(at).Seconds()))
		}
	}
	if at, ok := backups.Latest(g, backups.Gap); ok {
		s.gauge("backup_gap_timestamp_seconds", "When a continuous backup was last found to have a gap.", at.Unix())
	}
}
