package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A replica is this node's copy of one partition.
//
// What it has applied since its last checkpoint is in memory only: sessions and
// heads in maps or a backlog, the rest in a batch, through which all reads go. So a
// session that lives for a second costs one write, however much it reads.
type replica struct {
	store  *Store
	number int

	// These are how far it has applied. Its state may already show a later event.
	position atomic.Uint64
	logTime  atomic.Int64
	// saved is the log index of a checkpoint that is known to be on disk.
	saved atomic.Uint64
	// heldSince is one past a position at which the map gave it to this node, in
	// this life. It is 0 until the node has seen such a map.
	heldSince atomic.Uint64
	// earliestMissing is no later than any version in missing, or 0 if that is empty.
	earliestMissing atomic.Uint64

	// untidy is set by a checkpoint, which has all that the last tidying changed.
	untidy atomic.Bool
	// Store.tidyAll owns these. keySearch numbers the last search for old outcomes.
	keySearch int64
	shrinking shrinking

	// recalled is set once its revisions have been read into memory. Store.recallAll owns it.
	recalled bool
	// readers counts those that are using the database without mu.
	readers sync.WaitGroup

	mu sync.Mutex
	// Store.applying, and not mu, guards at.index and at.stamp.
	at           checkpoint
	checkpointed int           // times, in this life
	cutoff       cluster.Stamp // see prune.go
	batch        *pebble.Batch // nil once the replica has been dropped
	backlog      backlog
	scratch      scratch
	fresh        *pebble.Batch // later writes, which are indexed only if something reads
	sessions     map[readgate.ID]*cachedSession
	heads        map[readgate.ID]head
	linkBytes    int // in heads
	nameLog      nameLog
	dirtyHeads   map[readgate.ID]struct{}
	missing      map[readgate.ID]missingBlob // by shard
	stored       filter                      // of the sessions and outcomes that it has, and of sessions' decisions since
	fingerprints filter                      // of pruned names, expired keys and sessions with used keys; in time it fills up, and stops helping
	err          error                       // the first failure of the disk; the node is stopping

	// See usedkeys.go.
	usedKeys      []usedKey
	allKeysListed bool
}

// loadReplica returns the partition as the database has it, or nil if it has none.
func (s *Store) loadReplica(number int) (*replica, error) {
	r := &replica{
		store: s, number: number, batch: s.db.NewIndexedBatch(), fresh: s.db.NewBatch(),
		sessions: map[readgate.ID]*cachedSession{}, heads: map[readgate.ID]head{},
		dirtyHeads: map[readgate.ID]struct{}{}, missing: map[readgate.ID]missingBlob{},
	}
	if !r.get(r.key(checkpoints), &r.at) {
		return nil, r.err
	}
	r.reach(r.at.stamp)
	r.get(r.key(cutoffs), &r.cutoff)
	r.loadAllKeysListed()
	r.nameLog.floor = r.at.stamp.Position
	filterBytes := s.MemoryBytes / filterShare / cluster.MaxPartitions
	r.stored, r.fingerprints = newFilter(filterBytes), newFilter(filterBytes)
	// Heads that are in memory from the start spare a replay of the log a lookup for each write.
	room := int(s.MemoryBytes / headShare / cluster.MaxPartitions / 2)
	r.scan(s.db, r.key(heads), r.key(heads+1), func(key, value []byte) bool {
		var h head
		if !r.decode(value, &h) {
			return false
		}
		if h.staged && !s.blobs.Has(h.blob) {
			r.miss(missingBlob{id: h.blob, version: h.version, bytes: h.bytes})
		}
		if len(r.heads)*headBytes+r.linkBytes < room {
			r.heads[readgate.ID(key[2:])], r.linkBytes = h, r.linkBytes+h.linkBytes()
		}
		return true
	})
	return r, r.err
}

func (r *replica) reach(stamp cluster.Stamp) {
	r.at.stamp = stamp
	r.position.Store(uint64(stamp.Position))
	r.logTime.Store(int64(stamp.Time))
}

// A failure of the disk stops the node. Until it has stopped, lock keeps
// anything that was computed from a failed read from being used or saved.

// lock takes the replica's mutex, or reports why the replica cannot be used.
func (r *replica) lock() error {
	r.mu.Lock()
	if r.batch == nil || r.err != nil {
		r.mu.Unlock()
		return ErrNotHere
	}
	return nil
}

// unlock releases the mutex, and returns any failure met while it was held.
func (r *replica) unlock() error {
	err := r.err
	r.mu.Unlock()
	return err
}

// with runs f under the mutex.
func (r *replica) with(f func()) error {
	if err := r.lock(); err != nil {
		return err
	}
	f()
	return r.unlock()
}

func (r *replica) check(err error) bool {
	if err != nil && r.err == nil {
		r.err = err
		r.store.Env.Fatal(err)
	}
	return err == nil
}

func (r *replica) decode(value []byte, into wire.Message) bool {
	err := wire.Unmarshal(value, into)
	return err == nil || r.check(pebbledb.Damaged(err))
}

// get reads a record, and reports whether there is one.
func (r *replica) get(key []byte, into wire.Message) bool {
	value, found, err := pebbledb.Get(r.reader(), key)
	return r.check(err) && found && r.decode(value, into)
}

// reader returns the database as it will be after the next checkpoint.
func (r *replica) reader() pebble.Reader {
	if !r.fresh.Empty() {
		r.check(r.batch.Apply(r.fresh, nil))
		r.fresh.Reset()
	}
	return r.batch
}

func (r *replica) set(key, value []byte) { r.check(r.fresh.Set(key, value, nil)) }
func (r *replica) delete(key []byte)     { r.check(r.fresh.Delete(key, nil)) }

// put sets the record of an ID, and returns its size.
func (r *replica) put(t table, id readgate.ID, m wire.Message) (bytes int) {
	r.scratch.value = wire.Append(r.scratch.value[:0], m)
	r.set(r.key(t, id[:]...), r.scratch.value)
	return len(r.scratch.value)
}

func (r *replica) scan(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) {
	r.check(pebbledb.Scan(from, lower, upper, visit))
}

func (r *replica) head(shard readgate.ID) head {
	h, ok := r.heads[shard]
	if !ok {
		var stored head
		r.get(r.key(heads, shard[:]...), &stored)
		h, r.heads[shard], r.linkBytes = stored, stored, r.linkBytes+stored.linkBytes()
	}
	return h
}

// checkpoint hands all that the replica has applied to the database, as one
// batch, and returns the log index that it reaches. It is durable at the next
// flush. The caller holds Store.applying, so no batch of events is half applied.
func (r *replica) checkpoint() (index uint64, err error) {
	err = r.with(func() {
		r.catchUpAll()
		r.saveUsedKeys()
		for id, s := range r.sessions {
			if s.dirty {
				r.saveSession(id, s)
			}
		}
		for id := range r.dirtyHeads {
			h := r.heads[id]
			r.put(heads, id, &h)
		}
		clear(r.dirtyHeads)
		r.set(r.key(checkpoints), wire.Marshal(&r.at))
		if r.err == nil {
			all := r.store.db.NewBatch()
			r.check(errors.Join(all.Apply(r.batch, nil), all.Apply(r.fresh, nil), all.Commit(pebble.NoSync), all.Close()))
			r.batch.Reset()
			r.fresh.Reset()
			index = r.at.index
			r.checkpointed++
			r.evict()
			r.untidy.Store(true)
			r.nameLog.trim(r.at.stamp.Time)
		}
	})
	return index, err
}

// idleSessionAge is how long a saved session stays in memory without an event.
const idleSessionAge = 3 * time.Second

// Store.MemoryBytes over these is the memory for each purpose. Heads get the most, since
// each delta that is not with its head costs a read as much as a whole blob from the disk.
const headShare, sessionShare, filterShare, backlogShare, batchShare = 2, 8, 24, 16, 4

// evict drops idle sessions from memory, and then whatever else is over the
// replica's share of the budget. Nothing is dirty.
func (r *replica) evict() {
	left := int(r.store.share(r.store.MemoryBytes / sessionShare))
	for id, s := range r.sessions {
		if r.at.stamp.Time-s.Active().Time > idleSessionAge || s.MemoryBytes() > left {
			delete(r.sessions, id)
		} else {
			left -= s.MemoryBytes()
		}
	}
	budget := int(r.store.share(r.store.MemoryBytes / headShare))
	for id, h := range r.heads {
		if len(r.heads)*headBytes+r.linkBytes <= budget {
			return
		}
		// Applying a write needs the head, so its deltas go first.
		if r.linkBytes -= h.linkBytes(); len(r.heads)*headBytes > budget/2 {
			delete(r.heads, id)
		} else {
			h.uncache()
			r.heads[id], r.linkBytes = h, r.linkBytes+h.linkBytes()
		}
	}
}

// revision reads one version of a shard whose head is h, and reports whether it is kept.
func (r *replica) revision(shard readgate.ID, h *head, version readgate.Position, into *Revision) bool {
	return r.cachedRevision(h, version, into) || r.get(r.revisionKey(shard, version), into)
}

func (r *replica) cachedRevision(h *head, version readgate.Position, into *Revision) bool {
	for _, l := range slices.Backward(h.links) {
		if l.version == version && l.from < l.to {
			return r.decode(h.cached[l.from:l.to], into)
		}
	}
	return false
}

// storedRevision reads a version that is not with its head. The caller does not hold mu.
//
// Just after a start that is every version, and each may take the disk. Under mu they would
// hold up the log for all partitions. A revision never changes, so the database can be
// read without it; only one that is not found there may be waiting for a checkpoint.
func (r *replica) storedRevision(shard readgate.ID, version readgate.Position, into *Revision) (kept bool, err error) {
	if err := r.with(func() { r.readers.Add(1) }); err != nil {
		return false, err
	}
	key := r.revisionKey(shard, version)
	value, kept, err := pebbledb.Get(r.store.db, key)
	if r.readers.Done(); kept && err == nil && wire.Unmarshal(value, into) == nil {
		return true, nil
	}
	err = r.with(func() { kept = r.get(key, into) }) // which also reports any failure
	return kept && err == nil, err
}

// close makes the replica unusable.
func (r *replica) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readers.Wait(); r.batch != nil {
		r.check(errors.Join(r.batch.Close(), r.fresh.Close()))
	}
	r.batch, r.sessions, r.heads, r.backlog = nil, nil, nil, backlog{}
}
