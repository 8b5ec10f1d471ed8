package api

import (
	"context"
	"slices"

	"readgate"
)

// FetchDeletion reports whether a shard is gone, and the session's read of it is stale. If so it has recorded a fetch,
// and the answer must give the news. It must be the request's first read.
func (c *Caller) FetchDeletion(ctx context.Context, shard string) (news bool, _ *Problem) {
	if c.mayRead(shard) != nil {
		return false, nil
	}
	standing, err := c.Gateway.Standing(ctx, c.Session)
	if err != nil {
		return false, ProblemOf(err)
	}
	if !slices.ContainsFunc(standing.Reads, func(r readgate.ShownRead) bool { return !r.Listing && r.Name == shard && r.Current > r.Version }) {
		return false, nil
	}
	doc, p := c.read(ctx, shard, 0)
	if doc.Exists {
		c.Withhold()
	}
	return p == nil && !doc.Exists, p
}
