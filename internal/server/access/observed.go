package access

import (
	"context"
	"maps"
	"slices"
	"time"
)

// ObservedHolders returns, in order, the holders of those grants that are in force and in observe mode.
func ObservedHolders(grants []*Grant, now time.Time) (holders []string) {
	for _, g := range grants {
		if g.Observe && !g.Expired(now) {
			holders = append(holders, g.Holder)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// LastKnownGrants returns the grants of the issued tokens. Like LastKnown, it makes do with an old copy of the table.
func (s *Store) LastKnownGrants(ctx context.Context) []*Grant {
	if time.Since(s.cache.Load().asOf) >= refreshAge {
		s.tryRefresh(ctx)
	}
	return slices.Collect(maps.Values(s.cache.Load().grants))
}

// OtherHolders returns the holders of issued tokens besides a grant's, in order. It goes by the node's copy of the table, and does not wait.
func (s *Store) OtherHolders(grant *Grant) (holders []string) {
	for _, g := range s.cache.Load().grants {
		if g.Holder != grant.Holder {
			holders = append(holders, g.Holder)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}
