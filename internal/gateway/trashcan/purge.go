package trashcan

import (
	"context"
	"slices"
	"sync"

	"readgate"
	"readgate/internal/storage/trash"
)

// A Committer makes a forced commit.
type Committer func(context.Context, []readgate.Write) (readgate.Position, error)

// Erase purges a shard: it deletes it, and erases the content of all its versions. It returns the position of that, and the number of entries
// that the trash has had for those versions. They follow in commits of their own, since to find them takes long. If it fails, call it again.
func (c Can) Erase(ctx context.Context, shard string, condition *readgate.Condition, commit Committer) (at readgate.Position, entries int, _ error) {
	tell := readgate.Write{Shard: readgate.PurgesShard, Kind: readgate.Delete}
	at, err := commit(ctx, []readgate.Write{{Shard: shard, Kind: readgate.Delete, Purge: true, Condition: condition}, tell})
	if err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, err := c.Gateway.Snapshot(ctx)
	if err != nil {
		return at, 0, err
	}
	var mu sync.Mutex
	var writes []readgate.Write
	// An entry that has been removed is still in its own history.
	err = snapshot.EachVersion(ctx, func(name string) bool {
		id, inTrash := trash.ParseName(name)
		//sim:plant purge-spares-trash insert return false
		return inTrash && id.Shard == shard && id.Version < at
	}, func(name string, _ readgate.Position) {
		mu.Lock()
		defer mu.Unlock()
		writes = append(writes, readgate.Write{Shard: name, Kind: readgate.Delete, Purge: true})
	})
	for some := range slices.Chunk(writes, readgate.MaxCommitWrites-1) {
		if err == nil {
			err = c.commit(ctx, append(some, tell))
		}
	}
	return at, len(writes), err
}
