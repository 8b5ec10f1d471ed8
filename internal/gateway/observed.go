package gateway

import (
	"context"

	"golang.org/x/sync/errgroup"

	"readgate/internal/base/parallel"
	"readgate/internal/core/observe"
)

// Observed returns the count of the commits that the cluster has applied in observe mode.
func (g *Gateway) Observed(ctx context.Context) (observe.Report, error) {
	now, err := g.barrier(ctx)
	if err != nil {
		return observe.Report{}, refusal(err)
	}
	reports := make([]*observe.Report, len(g.Directory.Map().Partitions))
	var calls errgroup.Group
	calls.SetLimit(parallel.Max)
	for partition := range reports {
		calls.Go(func() (err error) {
			reports[partition], err = g.Partitions.Observed(ctx, partition, now)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return observe.Report{}, refusal(err)
	}
	var total observe.Counter
	for _, report := range reports {
		total.Add(report, observe.MaxSessionsOfCluster)
	}
	return total.Report(), nil
}
