package operator

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/storage/archive"
)

// A restore begins when its cluster is founded, so there is no moment at which an
// earlier agent could find that cluster empty, unguarded or at a low position.

const (
	// positionsPerMilli is faster than any cluster, and reaches 2^53 in 2095.
	positionsPerMilli = 4000
	// clockStartMillis is when 2024 began. Format 5 counted from 2025, and could
	// add 51 days for each restore in a row. The year between covers seven of those.
	clockStartMillis = 1_704_067_200_000
	// clockSkewMillis is how far apart two clocks that are right may be.
	clockSkewMillis = 60_000
	// floorGap is the positions that the old cluster may have used after its
	// backup: four years' worth at 140,000 a second.
	floorGap = 1 << 44
)

// Await makes settings those of a cluster that is to be loaded from a backup.
//
// Its positions begin at the time, on a clock that runs faster than any cluster. So they are above those of every
// cluster before it, whichever backups those came from. To add anything would put this one ahead of the next.
// Only if the backup shows that some clock was wrong does the floor go by the backup's position.
func Await(settings *cluster.Settings, backup archive.Header, now time.Time) {
	floor := clockPosition(now.UnixMilli())
	if floor <= backup.Position || now.UnixMilli()+clockSkewMillis < backup.WallMillis {
		sinceBackup := floor - min(floor, clockPosition(backup.WallMillis))
		floor = max(floor, backup.Position+floorGap+sinceBackup)
	}
	settings.Restored, settings.Awaits, settings.Floor = true, backup.ID, floor
}

func clockPosition(wallMillis int64) readgate.Position {
	return readgate.Position(max(0, wallMillis-clockStartMillis) * positionsPerMilli)
}

// settings returns the cluster's, or those of a moment ago.
func (o *routes) settings(ctx context.Context) (cluster.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	m, err := o.Directory.Serving(ctx)
	if err != nil {
		return cluster.Settings{}, err
	}
	return m.Settings, nil
}

// checkOpen refuses what must not meet half a backup.
func (o *routes) checkOpen(ctx context.Context) error {
	settings, err := o.settings(ctx)
	if settings.Awaits != 0 {
		return api.Problemf(readgate.PreconditionFailed, "This cluster is waiting for its backup: run readgate restore first.")
	}
	return err
}

// awaitedBatch returns the request's batch, if it is of the backup that the cluster awaits.
// The cluster may have opened since this node last heard, and the sequencer then refuses the batch's commit.
func (o *routes) awaitedBatch(r *http.Request) (*batch, error) {
	b, err := readBatch(r.Body, true)
	if err != nil {
		return nil, err
	}
	switch settings, err := o.settings(r.Context()); {
	case err != nil:
		return nil, err
	case settings.Awaits == 0 && settings.Floor != 0:
		return nil, gateway.ErrRestored
	case settings.Awaits == 0:
		return nil, api.Problemf(readgate.PreconditionFailed, "This cluster was not founded for a restore: found a new one, with --for-restore FILE on readgate up or readgate cluster init.")
	case settings.Awaits != b.ID || len(o.Directory.Map().Partitions) != b.Partitions:
		return nil, api.Problemf(readgate.PreconditionFailed, "This cluster was founded for another backup: restore that one, or found a new cluster for this one.")
	}
	return b, nil
}

func (o *routes) restoreBatch(r *http.Request) (any, error) {
	b, err := o.awaitedBatch(r)
	if err != nil {
		return nil, err
	}
	var spending errgroup.Group // so that they share rounds
	for _, k := range b.keys {
		spending.Go(func() error { return o.Partitions.Spend(r.Context(), k.Partition, k.Keys) })
	}
	if err := spending.Wait(); err != nil {
		return nil, err
	}
	return o.load(r.Context(), author{session: gateway.RestoreSession}, b.writes, true)
}

// open ends a restore, if the cluster has as much as the backup's header says.
func (o *routes) open(r *http.Request) (any, error) {
	b, err := o.awaitedBatch(r)
	if err != nil {
		return nil, err
	}
	snapshot, err := o.Snapshot(r.Context())
	if err != nil {
		return nil, err
	}
	switch shards, bytes, err := snapshot.Measure(r.Context(), agentShardsUnder("")); {
	case err != nil:
		return nil, err
	case shards != b.Shards || bytes != b.Bytes:
		return nil, api.Problemf(readgate.PreconditionFailed, "The cluster has %d shards of %d bytes, and the backup %d of %d: run the restore again.", shards, bytes, b.Shards, b.Bytes)
	}
	ctx, cancel := httpapi.WhileWanted(r)
	defer cancel()
	return nil, o.node.Advance(ctx, consensus.Open)
}

func (o *routes) liftQuarantine(r *http.Request) (any, error) {
	if err := o.checkOpen(r.Context()); err != nil {
		return nil, err
	}
	// What the leader has been sent cannot be called back, so first see that it can be reached.
	if _, err := o.Settings(r.Context()); err != nil {
		return nil, err
	}
	ctx, cancel := httpapi.WhileWanted(r)
	defer cancel()
	return nil, o.node.Advance(ctx, consensus.LiftQuarantine)
}
