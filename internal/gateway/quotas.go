package gateway

import (
	"context"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/core/cluster"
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
		switch change.Bytes = int64(len(t.content) - t.base.Size()); {
		case t.subject.rides && c.tight:
			change.Bytes = int64(t.plainlyAdded())
		case t.subject.rides: // its convoy has yet to compose it
			change.Bytes = int64(t.mostAdded())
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

// plainlyAdded returns the bytes that a rider's write adds if nothing is converted, and no number gets longer.
func (t *target) plainlyAdded() int {
	added := len(t.Content)
	for _, e := range t.Edits {
		added += len(e.New) - len(e.Old)
	}
	return added
}

// outgrewCharge reports whether a write that a convoy has composed adds more than the quota was asked for.
func (c *commit) outgrewCharge(t *target) bool {
	return c.tight && len(t.content)-t.base.Size() > t.plainlyAdded()
}

// mostAdded returns the most bytes that a rider's write can add.
func (t *target) mostAdded() int {
	added := t.plainlyAdded()
	for _, e := range t.Edits {
		added += strings.Count(e.New, "\n") // each may become CRLF
	}
	if t.Add != nil {
		added += len(strconv.FormatInt(t.Add.Amount, 10)) + 1
	} else if t.changesBase() && (charset.Foreign(t.base.ContentType) || charset.Foreign(t.givenType())) {
		added += (utf8.UTFMax - 1) * t.base.Size() // it is converted to UTF-8
	}
	return added
}
