package operator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
	"readgate/internal/server/access"
	"readgate/internal/server/backups"
	"readgate/internal/server/monitor"
	"readgate/internal/storage/archive"
)

func (o *routes) export(w http.ResponseWriter, r *http.Request) error {
	prefix, err := prefixOf(r)
	if err != nil {
		return err
	}
	return o.dump(r.Context(), w, prefix, false)
}

func (o *routes) backup(w http.ResponseWriter, r *http.Request) error {
	if err := o.checkLineage(r); err != nil {
		return err
	}
	return o.dump(r.Context(), w, "", true)
}

// dump streams the shards under a prefix as they stood at one position. A backup
// also has the system's shards, deletions and the spent keys. Once the archive has begun,
// it carries any failure itself.
func (o *routes) dump(ctx context.Context, w http.ResponseWriter, prefix string, backup bool) error {
	if err := o.checkOpen(ctx); err != nil {
		return err
	}
	var snapshot *gateway.Snapshot
	settings, err := o.underOneSettings(ctx, func() (err error) {
		snapshot, err = o.Snapshot(ctx)
		return err
	})
	if err != nil {
		return err
	}
	header := archive.Header{Position: snapshot.Position, WallMillis: time.Now().UnixMilli(), Partitions: snapshot.Partitions}
	wanted := agentShardsUnder(prefix)
	if header.Shards, header.Bytes, err = snapshot.Measure(ctx, wanted); err != nil {
		return err
	}
	if backup {
		header.ID, header.Settings, wanted = rand.Uint64()|1, settings.Stored(), func(shard string) bool { return !backups.Owns(shard) }
	}
	w.Header().Set("Content-Type", archive.ContentType)
	out := archive.NewWriter(w, header)
	var tokens []byte
	err = snapshot.EachShard(ctx, wanted, func(name string, doc readgate.Document) error {
		if access.IsTable(name) {
			tokens = doc.Content
		}
		if !doc.Exists && !backup {
			return nil
		}
		return out.Write(&archive.Shard{Name: name, ContentType: doc.ContentType, Content: doc.Content, Deleted: !doc.Exists})
	})
	if codeOf(err) == readgate.VersionGone && monitor.LookForPurge(ctx, o.node) > snapshot.Position {
		err = archive.ErrPurged
	}
	if err == nil && backup {
		err = snapshot.EachSpent(ctx, func(partition int, spent *event.Spent) error {
			return out.Write(&archive.Keys{Partition: partition, Spent: *spent})
		})
		if err == nil {
			err = o.checkEpochs(ctx, tokens)
		}
	}
	if err == nil && o.Directory.Map().Lost(snapshot.Position) {
		err = errors.New("a vouch has meanwhile lost commits from before its position")
	}
	_ = out.End(err) // without an end, the reader knows that it is cut short
	return nil
}

// checkEpochs fails if an epoch has been retired since a snapshot's table of tokens, since its keys may have gone before they were read.
func (o *routes) checkEpochs(ctx context.Context, tokens []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	retired, err := access.RetiredSince(ctx, tokens, o.Latest)
	if retired {
		err = errors.New("an epoch was retired meanwhile, so its keys at the backup's position have gone: run the backup again")
	}
	return err
}

// underOneSettings returns the settings that were in force all through a call of do. It calls do again if they change.
func (o *routes) underOneSettings(ctx context.Context, do func() error) (cluster.Settings, error) {
	before, err := o.Settings(ctx)
	for err == nil {
		var after cluster.Settings
		if err = do(); err == nil {
			after, err = o.Settings(ctx)
		}
		if after.Rules.Version == before.Rules.Version {
			break
		}
		before = after
	}
	return before, err
}

func agentShardsUnder(prefix string) func(string) bool {
	return func(shard string) bool { return strings.HasPrefix(shard, prefix) && !readgate.IsSystemShard(shard) }
}
