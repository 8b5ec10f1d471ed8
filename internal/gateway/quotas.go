package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/compose"
	"readgate/internal/gateway/quota"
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

// overQuota returns the refusal of a commit whose writes, which have been composed, do not fit their folders. An operator's always fit.
func (c *commit) overQuota(ctx context.Context) (*readgate.Refusal, error) {
	if c.judgedBy.Quotas == "" || c.Forced {
		return nil, nil
	}
	changes := make([]quota.Change, 0, 4)
	for _, t := range c.targets {
		change := quota.Change{Shard: t.Shard}
		switch change.Bytes = int64(len(t.made.Content) - t.base.Size()); {
		case t.subject.rides && c.tight:
			change.Bytes = int64(compose.PlainlyAdded(t.Write))
		case t.subject.rides: // its convoy has yet to compose it
			change.Bytes = int64(compose.MostAdded(t.write(c.Forced), &t.base.Document, t.base.Size()))
		case t.Kind == readgate.Delete && t.base.Exists:
			change.Bytes, change.Shards = -int64(t.base.Size()), -1
		case t.Kind != readgate.Delete && !t.base.Exists:
			change.Shards = 1
		}
		changes = append(changes, change)
	}
	return c.checkQuotas(ctx, changes)
}

// checkQuotas is quota.Space.Check. One count serves a take for all the shards that it tries.
func (c *commit) checkQuotas(ctx context.Context, changes []quota.Change) (*readgate.Refusal, error) {
	since := time.Now()
	if c.taking != nil {
		since = c.taking.passing.began
	}
	return c.Space.Check(ctx, c.judgedBy.Quotas, changes, since, c.beforeWaiting)
}

// outgrewCharge reports whether a write that a convoy has composed adds more than the quota was asked for.
func (c *commit) outgrewCharge(t *target) bool {
	return c.tight && len(t.made.Content)-t.base.Size() > compose.PlainlyAdded(t.Write)
}
