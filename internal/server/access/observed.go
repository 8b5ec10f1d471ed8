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
