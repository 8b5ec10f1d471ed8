package gateway

import (
	"context"

	"readgate/internal/core/cluster"
	"readgate/internal/replica"
	"readgate/internal/replica/staging"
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

// roomForTrash takes every disk to have as much room as this node's.
func (c *Config) roomForTrash() (bytes int64, gateways int, known bool) {
	m := c.Directory.Map()
	disk, err := c.Partitions.Env.FS.GetDiskUsage(c.Partitions.Env.Dir)
	if m == nil || err != nil {
		return 0, 0, false
	}
	return staging.RoomForTrash(disk) / int64(min(m.Settings.Replicas, len(m.Nodes))) * int64(len(m.Nodes)), len(m.Nodes), true
}
