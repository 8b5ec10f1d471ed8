package gateway

import (
	"context"

	"readgate/internal/core/cluster"
	"readgate/internal/replica"
)

// FolderSize returns what a folder holds, with every commit that was answered before the call.
func (g *Gateway) FolderSize(ctx context.Context, folder string) (replica.FolderSize, error) {
	now, err := g.barrier(ctx)
	if err != nil {
		return replica.FolderSize{}, refusal(err)
	}
	usage, err := g.Partitions.FolderSize(ctx, folder, now)
	return usage, refusal(err)
}

// Quotas returns those of the latest map that the node knows.
func (g *Gateway) Quotas() cluster.Quotas {
	if m := g.Directory.Map(); m != nil {
		return m.Settings.Rules.Quotas
	}
	return ""
}

// WithinRate counts a request of a token's holder, and reports whether it may be served.
func (g *Gateway) WithinRate(holder string) bool { return g.Rates.Admit(g.Quotas(), holder) }
