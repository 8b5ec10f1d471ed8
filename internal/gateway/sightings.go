package gateway

import (
	"context"

	"readgate/internal/core/arrival"
)

// Sightings holds a roll call, and returns the latest word of each arrival.Sighting that has one of some tags and is not over.
func (g *Gateway) Sightings(ctx context.Context, tags ...arrival.Tag) ([]arrival.Doubt, error) {
	doubts, err := g.roll.Ask(ctx, tags)
	return arrival.Latest(doubts), refusal(err)
}
