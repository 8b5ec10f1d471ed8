package metrics

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"readgate/internal/server/waste"
)

// A shard is advised to be declared, and to have a stamp.
func TestARemedyThatIsAdvisedTwiceIsOneSeries(t *testing.T) {
	shard := waste.Shard{Advice: []waste.Advice{{Remedy: waste.Declare, Share: 0.9}, {Remedy: waste.Declare, Share: 0.6}}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { scrape(out).waste(waste.Report{Shards: []waste.Shard{shard}}) }))
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}
