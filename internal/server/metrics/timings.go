package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/node"
)

// Time returns histograms of a node's syncs and of its round trips to peers, which it fills until ctx ends.
func Time(ctx context.Context, n *node.Node) (timings []prometheus.Collector) {
	histogram := func(name, help, label string) func(string, time.Duration) {
		h := prometheus.NewHistogramVec(prometheus.HistogramOpts{Namespace: "readgate", Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 14)}, []string{label})
		timings = append(timings, h)
		return func(value string, took time.Duration) {
			if series, err := h.GetMetricWithLabelValues(value); err == nil { // a zone's name need not be UTF-8
				series.Observe(took.Seconds())
			}
		}
	}
	n.Written().TimeSyncs(histogram("disk_sync_seconds", "Time that a sync took.", "purpose"))
	go n.PingPeers(ctx, histogram("peer_round_trip_seconds", "Time that an empty call to another node took, by that node's zone.", "zone"))
	return timings
}
