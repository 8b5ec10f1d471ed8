package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/base/timing"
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
	// These are the latest purge that the node has heard of, and the latest for which it knows all partitions to have been redacted.
	heard, redacted atomic.Uint64
	// begun is when Begin was last called. No wipe runs meanwhile.
	begun time.Time
	// suspectBy is the log time up to which a commit may have begun that still had purged content at hand.
	suspectBy atomic.Int64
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

// Hear notes a purge.
func (w Wiper) Hear(purged readgate.Position) {
	heard := &w.store.wipe.heard
	for old := heard.Load(); uint64(purged) > old && !heard.CompareAndSwap(old, uint64(purged)); {
		old = heard.Load()
	}
}

// Heard returns the latest that Hear has been given.
func (w Wiper) Heard() readgate.Position { return readgate.Position(w.store.wipe.heard.Load()) }

// Resume comes before the node serves, and returns Wiped.
func (w Wiper) Resume() readgate.Position {
	purged := w.Wiped()
	w.Hear(purged)
	w.store.wipe.redacted.Store(uint64(purged))
	return purged
}

// Erasures counts the times that purged content may have come to the node's files. That can be long after the purge,
// by a copy from a replica that had yet to erase it, or as the blob of a commit that has been held up.
func (w Wiper) Erasures() int64 { return w.store.wipe.erasures.Load() }

// LatestPurge returns the position of the cluster's latest purge, as far as a replica knows that has applied some position. It is 0 if none answers.
func (w Wiper) LatestPurge(ctx context.Context, atLeast readgate.Position) readgate.Position {
	id := readgate.ShardID(readgate.PurgesShard)
	if atLeast > 0 {
		if h, err := w.store.Head(ctx, readgate.Subject{Name: readgate.PurgesShard}, Stranger, atLeast); err == nil {
			return h.Version
		}
	} else if h, ok := w.store.LocalHead(id); ok {
		return h.Version
	} else if version := w.store.Versions(ctx, []readgate.ID{id}, 0)[0]; version != Unknown {
		return version
	}
	return 0
}

// Begin says that the node has just heard of a purge. A gateway may take a little longer to, and stage what it has cached meanwhile.
func (w Wiper) Begin() {
	w.store.wipe.begun = time.Now()
	w.suspect(w.store.Directory.Stamp().Time + timing.CommitLifetime)
}

// suspect raises suspectBy. Only one wipe runs at a time.
func (w Wiper) suspect(born time.Duration) {
	w.store.wipe.suspectBy.Store(max(w.store.wipe.suspectBy.Load(), int64(born)))
}

// Uncache drops from the arena the versions that may have been purged.
func (w Wiper) Uncache(purged readgate.Position) {
	w.store.Bodies.DropIf(func(shard readgate.ID, version, asOf readgate.Position) bool {
		r := w.store.local(shard, purged)
		return asOf < purged && (r == nil || r.purged.covers(shard, version))
	})
}

// Erased reports whether the node has all its partitions, and they have erased all that was purged.
func (w Wiper) Erased(purged readgate.Position) bool {
	m := w.store.confirmedMap()
	if m == nil {
		return false
	}
	for number, r := range w.store.live.Load()[:len(m.Partitions)] {
		if (r != nil) != m.Partitions[number].Holds(w.store.Self.ID) || r != nil && (r.position() < purged || len(r.purged.unerased()) > 0) {
			return false
		}
	}
	return true
}

// maybePurged reports whether a blob may have been staged with the content of a shard that has since been purged.
// One that borrows does not say from which, and if its commit was never placed, nothing does.
func (w Wiper) maybePurged(id blob.ID) bool {
	//sim:plant purge-spares-segments insert return false
	r := w.store.local(id.Shard, 0)
	if r == nil || id.Borrows() && id.Born <= time.Duration(w.store.wipe.suspectBy.Load()) {
		return true
	}
	p, purged := r.purged.all()[id.Shard]
	return purged && id.Born <= p.Time+timing.CommitLifetime
}

// noteStaged has the wipe begin again for a blob that comes after it has begun, and may have what was purged.
func (w Wiper) noteStaged(id blob.ID) {
	if by := w.store.wipe.suspectBy.Load(); by != 0 && id.Born <= time.Duration(by) && w.maybePurged(id) {
		w.store.wipe.erasures.Add(1)
	}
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
	for _, boundsOf := range allBounds {
		for first := 0; first < cluster.MaxPartitions; first += partitionsPerSpan {
			lower, _ := boundsOf(first)
			keys = append(keys, lower)
		}
	}
	_, end := sheetBounds(cluster.MaxPartitions - 1)
	if err := s.wipe.database.Wipe(ctx, s.Env.In(DatabaseDir), s.db, append(keys, end)); err != nil {
		return err
	}
	return s.blobs.AwaitWiped(ctx)
}
