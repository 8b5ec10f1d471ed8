package adminapi

import (
	"context"
	"time"

	"readgate/internal/server/access"
)

// ObservedHolders returns the holders of the tokens that are in observe mode, as far as the node knows.
func (s *Router) ObservedHolders(ctx context.Context) []string {
	return access.ObservedHolders(s.tokens.LastKnownGrants(ctx), time.Now())
}
