package gateway

import (
	"context"
	"time"

	"readgate"
	"readgate/internal/core/record"
)

// Commits returns the next page of the record of commits. It has every commit that was answered before the call,
// unless it has More. It fails with readgate.ChangesGone if the record cannot go on from the query's After.
func (g *Gateway) Commits(context.Context, record.Query) (*record.Page, error) {
	return nil, errUnavailable
}

// FindCommits returns some commits, whole and with their read sets. It gives nil for one that is not in the record.
func (g *Gateway) FindCommits(context.Context, []record.Ref) ([]*record.Commit, error) {
	return nil, errUnavailable
}

// PositionAt returns the position after which come the commits of a time and later.
// It fails with readgate.ChangesGone if the record does not go back that far.
func (g *Gateway) PositionAt(context.Context, time.Time) (readgate.Position, error) {
	return 0, errUnavailable
}

// RecordReach returns how far back the record of commits goes, and the present position.
func (g *Gateway) RecordReach(context.Context) (record.Reach, error) {
	return record.Reach{}, errUnavailable
}
