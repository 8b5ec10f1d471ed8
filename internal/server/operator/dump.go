package operator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/server/backups"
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
	snapshot, err := o.Snapshot(ctx)
	if err != nil {
		return err
	}
	header := archive.Header{Position: snapshot.Position, WallMillis: time.Now().UnixMilli(), Partitions: snapshot.Partitions}
	wanted := agentShardsUnder(prefix)
	if header.Shards, header.Bytes, err = snapshot.Measure(ctx, wanted); err != nil {
		return err
	}
	if backup {
		settings, err := o.Settings(ctx)
		if err != nil {
			return err
		}
		header.ID, header.Settings, wanted = rand.Uint64()|1, settings.Stored(), func(shard string) bool { return !backups.Owns(shard) }
	}
	w.Header().Set("Content-Type", archive.ContentType)
	out := archive.NewWriter(w, header)
	err = snapshot.EachShard(ctx, wanted, func(name string, doc readgate.Document) error {
		if !doc.Exists && !backup {
			return nil
		}
		return out.Write(&archive.Shard{Name: name, ContentType: doc.ContentType, Content: doc.Content, Deleted: !doc.Exists})
	})
	if err == nil && backup {
		err = snapshot.EachSpent(ctx, func(partition int, spent *event.Spent) error {
			return out.Write(&archive.Keys{Partition: partition, Spent: *spent})
		})
	}
	if err == nil && o.Directory.Map().Lost(snapshot.Position) {
		err = errors.New("a vouch has meanwhile lost commits from before its position")
	}
	_ = out.End(err) // without an end, the reader knows that it is cut short
	return nil
}

func agentShardsUnder(prefix string) func(string) bool {
	return func(shard string) bool { return strings.HasPrefix(shard, prefix) && !readgate.IsSystemShard(shard) }
}
