package rig

import (
	"bytes"
	"context"
	"errors"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metric returns the sum of a node's counters or gauges of one name.
func Metric(ctx context.Context, url, name string) (sum float64, _ error) {
	text, err := Get(ctx, url+"/metrics")
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, parseErr := parser.TextToMetricFamilies(bytes.NewReader(text))
	for _, m := range families[name].GetMetric() {
		sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
	}
	return sum, errors.Join(err, parseErr)
}

// Sum is Metric for all nodes.
func (c *Cluster) Sum(ctx context.Context, name string) (sum float64, _ error) {
	for _, node := range c.Nodes {
		value, err := Metric(ctx, node.URL, name)
		if sum += value; err != nil {
			return 0, err
		}
	}
	return sum, nil
}
