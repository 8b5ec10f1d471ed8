package gateway

import (
	"context"

	"readgate"
	"readgate/internal/core/sequencer"
	"readgate/internal/replica"
)

// Confirm asks the leader alone whether a shard still has a version that was current at asOf.
// It returns a position at which that is so, unless the shard has changed or the leader cannot tell.
func Confirm(ctx context.Context, g *Gateway, shard string, version, asOf readgate.Position) (at readgate.Position, current bool, err error) {
	r := Reading{g: g, shard: readgate.ShardID(shard)}
	defer r.Release()
	if err = g.formed(ctx); err == nil {
		r.record(ctx, &replica.Head{Version: version, AsOf: asOf})
		err = r.err
	}
	if err != nil {
		return 0, false, refusal(err)
	}
	return r.result.Position, r.result.Status == sequencer.Placed && r.result.Version == version && r.result.Position >= asOf, nil
}
