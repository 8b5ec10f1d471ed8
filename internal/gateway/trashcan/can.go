// Package trashcan looks into the trash and empties it. Commits fill it; see package trash for what it holds.
//
// An entry is found by its shard and version with one lookup. There is no index for any other question, since those are
// an operator's and are rare: they go through a snapshot of all names.
package trashcan

import (
	"context"
	"errors"
	"sync"
	"time"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/storage/trash"
)

// A Can is the trash, as seen through one gateway. Nothing that it does is a read.
type Can struct{ Gateway *gateway.Gateway }

// stepTimeout bounds each request that the trash makes by itself.
const stepTimeout = 25 * time.Second

// An Entry describes a version that is in the trash.
type Entry struct {
	trash.ID
	trash.Label
	Bytes int `json:"bytes"`
}

// Get returns a version that is in the trash. If it is not, the document does not exist.
func (c Can) Get(ctx context.Context, id trash.ID) (readgate.Document, error) {
	doc, _, err := c.Gateway.Latest(ctx, id.Name())
	if err != nil || !doc.Exists {
		return readgate.Document{}, err
	}
	return readgate.Document{Version: id.Version, Exists: true, ContentType: trash.ParseLabel(doc.ContentType).ContentType, Content: doc.Content}, nil
}

// Each calls visit on the entries of the shards that match, one at a time and in no order.
func (c Can) Each(ctx context.Context, match func(shard string) bool, visit func(Entry) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, err := c.Gateway.Snapshot(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return snapshot.EachDescribed(ctx, func(name string) bool {
		id, inTrash := trash.ParseName(name)
		return inTrash && match(id.Shard)
	}, func(name, contentType string, bytes int) error {
		mu.Lock()
		defer mu.Unlock()
		id, _ := trash.ParseName(name)
		return visit(Entry{id, trash.ParseLabel(contentType), bytes})
	})
}

// Age returns how long an entry has been in the trash, while the cluster ran.
func (c Can) Age(e Entry) time.Duration { return c.Gateway.Directory.Stamp().Time - e.LogTime }

// Newest returns the latest version of a shard that is in the trash, or 0.
func (c Can) Newest(ctx context.Context, shard string) (newest readgate.Position, err error) {
	err = c.Each(ctx, func(other string) bool { return other == shard }, func(e Entry) error {
		newest = max(newest, e.Version)
		return nil
	})
	return newest, err
}

// Purges returns the writes that remove some entries. They need no room for blobs, so they work on full disks.
func Purges(ids []trash.ID) (writes []readgate.Write) {
	for _, id := range ids {
		writes = append(writes, readgate.Write{Shard: id.Name(), Kind: readgate.Delete})
	}
	return writes
}

var errRetentionChanged = errors.New("--trash-retention has changed")

// Expire removes the entries that expire and are older than a retention. It returns the age of the oldest such entry that it has left.
func (c Can) Expire(ctx context.Context, retention time.Duration) (oldest time.Duration, _ error) {
	var due []trash.ID
	purge := func() error {
		defer func() { due = due[:0] }()
		if len(due) == 0 {
			return nil
		} else if c.retention() != retention {
			return errRetentionChanged
		}
		return c.commit(ctx, Purges(due))
	}
	err := c.Each(ctx, func(string) bool { return true }, func(e Entry) error {
		switch age := c.Age(e); {
		case e.UntilPurged:
		case age < retention:
			oldest = max(oldest, age)
		default:
			if due = append(due, e.ID); len(due) == readgate.MaxCommitWrites {
				return purge()
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return oldest, purge()
}

func (c Can) retention() time.Duration {
	return c.Gateway.Directory.Map().Settings.Rules.KeepsTrashFor()
}

func (c Can) commit(ctx context.Context, writes []readgate.Write) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := c.Gateway.Commit(ctx, gateway.CommitRequest{Session: readgate.SystemSession("trash"), Scope: readgate.ScopeCommit, Forced: true, Writes: writes})
	return err
}
