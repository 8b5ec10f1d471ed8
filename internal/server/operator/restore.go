package operator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/consensus"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/backups"
	"readgate/internal/storage/archive"
	"readgate/internal/storage/trash"
)

// A cluster is founded for its restore, so there is no moment at which an
// earlier agent could find it empty, unguarded or at a low position.

// FloorHeader names the run that a batch belongs to, by the floor that BeginPath answered with.
const FloorHeader = "Restore-Floor"

// Await makes settings those of a cluster that is to be loaded from a backup. The restore raises its floor.
func Await(settings *cluster.Settings, backup archive.Header) {
	settings.Restored, settings.Awaits, settings.Floor = true, backup.ID, backup.Position+1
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
	case settings.Awaits == 0 && settings.Floor != o.LostBefore():
		return nil, gateway.ErrRestored
	case settings.Awaits == 0:
		return nil, api.Problemf(readgate.PreconditionFailed, "This cluster was not founded for a restore: found a new one, with --for-restore FILE on readgate up or readgate cluster init.")
	case settings.Awaits != b.ID || len(o.Directory.Map().Partitions) != b.Partitions:
		return nil, api.Problemf(readgate.PreconditionFailed, "This cluster was founded for another backup: restore that one, or found a new cluster for this one.")
	}
	return b, nil
}

// checkMoment returns the latest position of which a restore has loaded anything, or 0, and refuses an earlier one.
// A later moment writes over all that an earlier one has. But nothing takes back a later one's shards, keys or retired epochs.
func (o *routes) checkMoment(ctx context.Context, moment readgate.Position) (loaded readgate.Position, err error) {
	doc, _, err := o.Latest(ctx, backups.MomentShard)
	if err == nil && doc.Exists {
		loaded, err = parseVersion(string(doc.Content))
	}
	if err == nil && loaded > moment {
		err = api.Problemf(readgate.PreconditionFailed, "This cluster has part of a restore to position %d: restore that moment or a later one, or found a new cluster for this one.", loaded)
	}
	return loaded, err
}

func (o *routes) restoreBatch(r *http.Request) (any, error) {
	b, err := o.awaitedBatch(r)
	if err != nil {
		return nil, err
	}
	run := author{session: gateway.RestoreSession, floor: o.Directory.Map().Settings.Floor}
	if floor, err := parseVersion(r.Header.Get(FloorHeader)); err == nil {
		run.floor = floor
	}
	loaded, err := o.checkMoment(r.Context(), b.Position)
	if err == nil && loaded != b.Position {
		_, err = o.overwrite(r.Context(), run, []readgate.Write{{Shard: backups.MomentShard, Content: fmt.Append(nil, uint64(b.Position))}})
	}
	if err != nil {
		return nil, err
	}
	if err := access.SuspendTokens(b.writes); err != nil {
		return nil, api.Problemf(api.BadRequest, "The backup cannot be restored: %v.", err)
	}
	trash.Redate(b.writes, o.Directory.Stamp().Time)
	var spending errgroup.Group // so that they share rounds
	for _, k := range b.keys {
		spending.Go(func() error { return o.Partitions.Spend(r.Context(), k.Partition, &k.Spent) })
	}
	if err := spending.Wait(); err != nil {
		return nil, err
	}
	if len(b.writes) > 0 { // also those that an earlier run has loaded, since their versions are below the floor
		_, err = o.overwrite(r.Context(), run, b.writes)
	}
	return Loaded{Written: len(b.writes)}, err
}

// sums reads back what a restore has loaded. It answers with an archive of the agents' shards, in which each has its fingerprint for content.
func (o *routes) sums(w http.ResponseWriter, r *http.Request) error {
	if _, err := o.awaitedBatch(r); err != nil {
		return err
	}
	snapshot, err := o.Snapshot(r.Context())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", archive.ContentType)
	out := archive.NewWriter(w, archive.Header{})
	_ = out.End(snapshot.EachShard(r.Context(), agentShardsUnder(""), func(name string, doc readgate.Document) error {
		stored := archive.Shard{ContentType: doc.ContentType, Content: doc.Content, Deleted: !doc.Exists}
		return out.Write(&archive.Shard{Name: name, Content: binary.BigEndian.AppendUint64(nil, stored.Fingerprint()), Deleted: !doc.Exists})
	}))
	return nil
}

// open ends a run of a restore, if no other has begun since, and the cluster has as much as the backup's header says.
func (o *routes) open(r *http.Request) (any, error) {
	b, err := o.awaitedBatch(r)
	if err != nil {
		return nil, err
	}
	floor, err := parseVersion(r.URL.Query().Get("floor"))
	if err != nil {
		return nil, api.Problemf(api.BadRequest, "Give the floor that %s answered with, as this version's readgate restore does.", BeginPath)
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
	ctx := r.Context()
	if r.URL.Query().Get("settings") == "true" && len(b.Settings) > 0 {
		if _, err := o.node.ChooseAtFloor(ctx, b.Settings, floor); err != nil {
			return nil, err
		}
	}
	err = o.node.Advance(ctx, consensus.Open(floor))
	if errors.Is(err, consensus.ErrBegunAgain) {
		err = gateway.ErrBegunAgain
	}
	return nil, err
}

func (o *routes) liftQuarantine(r *http.Request) (any, error) {
	if err := o.checkOpen(r.Context()); err != nil {
		return nil, err
	}
	if _, err := o.Settings(r.Context()); err != nil { // a map from before the quarantine would show nothing to lift
		return nil, err
	}
	return nil, o.node.Advance(r.Context(), consensus.LiftQuarantine())
}
