package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// A Wiper takes a store's part in the last step of a purge; see purge.go. Its methods take the position of the cluster's latest purge.
// A node may have had a shard's partition only long ago, and then never hears which shard that was. So it suspects all of the partitions that it lacks.
type Wiper struct{ store *Store }

// WiperOf returns that of a store.
func WiperOf(s *Store) Wiper { return Wiper{s} }

// wipeState is what a Store keeps for its Wiper.
type wipeState struct {
	database pebbledb.Wiper
	erasures atomic.Int64
}

// wipedKey follows the keys of all partitions. Its value is the position of the last purge for which the node has been wiped.
const wipedKey = afterTables + afterTables + afterTables + "wiped"

// Wiped returns what SetWiped was last given, or something earlier.
func (w Wiper) Wiped() readgate.Position {
	if value, found, _ := pebbledb.Get(w.store.db, []byte(wipedKey)); found { // a failure of the disk has been reported
		return readgate.Position(binary.BigEndian.Uint64(value))
	}
	return 0
}

// SetWiped is durable with the next checkpoints.
func (w Wiper) SetWiped(purged readgate.Position) error {
	return w.store.db.Set([]byte(wipedKey), binary.BigEndian.AppendUint64(nil, uint64(purged)), pebble.NoSync)
}

// Erasures counts the times that a replica has erased something. A copy from a replica that had yet to can do so long after the purge.
func (w Wiper) Erasures() int64 { return w.store.wipe.erasures.Load() }

// LatestPurge returns the position of the cluster's latest purge, as far as one replica knows. It is 0 if none answers.
func (w Wiper) LatestPurge(ctx context.Context) readgate.Position {
	id := readgate.ShardID(readgate.PurgesShard)
	if h, ok := w.store.LocalHead(id); ok {
		return h.Version
	} else if version := w.store.Versions(ctx, []readgate.ID{id}, 0)[0]; version != Unknown {
		return version
	}
	return 0
}

// Uncache drops from the arena the versions that may have been purged.
func (w Wiper) Uncache(purged readgate.Position) {
	w.store.Bodies.DropIf(func(shard readgate.ID, version, asOf readgate.Position) bool {
		r := w.store.local(shard, purged)
		return asOf < purged && (r == nil || r.purged.covers(shard, version))
	})
}

// Erased reports whether the node has all its partitions, and they have erased all that was purged.
// It then returns an index of the log that is no earlier than the purge's, or 0 if the node has no partition.
func (w Wiper) Erased(purged readgate.Position) (index uint64, _ bool) {
	m := w.store.confirmedMap()
	if m == nil {
		return 0, false
	}
	for number, r := range w.store.live.Load()[:len(m.Partitions)] {
		if (r != nil) != m.Partitions[number].Holds(w.store.Self.ID) || r != nil && (r.position() < purged || len(r.purged.unerased()) > 0) {
			return 0, false
		} else if r != nil {
			applied := r.progress.Load().applied.Load()
			if index = max(index, applied); applied == 0 {
				return 0, false
			}
		}
	}
	return index, true
}

// maybePurged reports whether a blob may have been staged for a shard that has since been purged.
func (w Wiper) maybePurged(id blob.ID) bool {
	//sim:plant purge-spares-segments insert return false
	r := w.store.local(id.Shard, 0)
	if r == nil {
		return true
	}
	p, purged := r.purged.all()[id.Shard]
	return purged && id.Born <= p.Time
}

// KeepsBlobs reports whether the node has such a blob that no later version names. It may be in
// custody, or have been staged by a commit that was never placed. The sweep deletes those in time.
func (w Wiper) KeepsBlobs(ctx context.Context) bool {
	for ids, at := w.store.blobs.List(0); at != 0 && ctx.Err() == nil; ids, at = w.store.blobs.List(at) {
		for _, ids := range byShard(slices.DeleteFunc(ids, func(id blob.ID) bool { return !w.maybePurged(id) })) {
			r := w.store.local(ids[0].Shard, 0)
			if r == nil {
				return true
			} else if named, err := r.naming(ids); err != nil || len(named) < len(ids) {
				return true
			}
		}
	}
	return false
}

// WipeFiles rids the store's files of what has been erased.
func (w Wiper) WipeFiles(ctx context.Context) error {
	s := w.store
	for _, r := range s.replicas() {
		if r.purged.all() != nil {
			s.checkpoint(r) // which gives the database what has been erased
		}
	}
	if err := s.blobs.Doom(ctx, w.maybePurged); err != nil {
		return err
	}
	var keys [][]byte
	for _, boundsOf := range allBounds[:2] { // the record of commits has no content
		for first := 0; first < cluster.MaxPartitions; first += partitionsPerSpan {
			lower, _ := boundsOf(first)
			keys = append(keys, lower)
		}
	}
	end, _ := sheetBounds(0)
	if err := s.wipe.database.Wipe(ctx, s.Env.In(DatabaseDir), s.db, append(keys, end)); err != nil {
		return err
	}
	return s.blobs.AwaitWiped(ctx)
}
