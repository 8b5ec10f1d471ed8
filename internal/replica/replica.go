package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/observe"
	"readgate/internal/net/wire"
	"readgate/internal/replica/route"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
	"readgate/internal/storage/tombstone"
)

// A replica is this node's copy of one partition.
//
// What it has applied since its last checkpoint is in memory only: sessions and
// heads in indexes or a backlog, the rest in a batch, through which all reads go. So a
// session that lives for a second costs one write, however much it reads.
type replica struct {
	store  *Store
	number int
	claim  blob.Claim // what it leaves on its blobs

	progress atomic.Pointer[progress]

	// What nearly every use needs comes first, so that it shares few cache lines.
	mu          sync.Mutex
	batch       *pebble.Batch // nil once the replica has been dropped
	err         error         // the first failure of the disk; the node is stopping
	heads       index[head]
	linkBytes   int    // in heads
	storedHeads bitmap // of those in the database, so that a create need not look there. None is ever deleted
	dirtyHeads  []readgate.ID
	fresh       writes // those after the batch's
	sessions    index[*cachedSession]
	loadedBytes int64         // of sessions that have been read since the last checkpoint: see loaded.go
	keptBytes   int64         // of those that it kept then
	stored      filter        // of the sessions and outcomes in their tables, and of sessions' decisions since
	cutoff      cluster.Stamp // see prune.go
	gaps        gaps
	horizon     cluster.Stamp // see horizon.go
	trimmed     trimmed       // never past the horizon
	pages       pages
	at          checkpoint // its index and stamp are those of the last one
	scratch     scratch
	nameLog     nameLog
	sortedNames sortedNames
	tallies     []*folderTally
	lineage     lineage
	folders     [16]*recentFolder // by their IDs
	missing     [stages]shortfall // see missing.go
	lostTo      readgate.Position // the end of the latest old version that no node has

	allKeysListed   bool // see usedkeys.go
	revivals        revivals
	changedNames    uint64           // counts the changes to sessions' standings; see tombstones.go
	unsavedObserved *observe.Counter // nil unless it has changed since the last checkpoint

	// The mutex does not guard the rest.
	inbox
	logbook       logbook
	purged        purgedShards
	redaction     redaction
	tombstones    *tombstone.Set
	migration     migration // it changes only at a start
	hadTombstones bool      // the set was on disk; see migrate.go
	// saved is the log index of a checkpoint that is known to be on disk.
	saved atomic.Uint64
	// assignment is nil until the node has seen a map that gives it the partition, in this incarnation.
	assignment atomic.Pointer[assignment]
	// unknownLosses is the count of Store.unknownLosses that it has taken into account. The first stage's repairer owns it.
	unknownLosses int64

	// untidy is set by a checkpoint, which has all that the last collection changed.
	untidy atomic.Bool
	// Store.collectAll owns these. keySearch numbers the last search for old outcomes.
	keySearch    int64
	shrinking    shrinking
	wantedCutoff readgate.Position // for the node's budget; see prune.go
	lastTrimmed  []byte            // the key of the last chain that was dropped; see trim.go

	// warmed is set once its revisions have been read into memory. Store.warmAll owns it.
	warmed bool
	// readers counts those that are using the database without mu.
	readers sync.WaitGroup
}

// An inbox is what every event touches. Store.backlogs guards it.
type inbox struct {
	news    news
	backlog backlog
}

// loadReplica returns the partition as the database has it, or nil if it has none.
func (s *Store) loadReplica(number int) (*replica, error) {
	r := &replica{store: s, number: number, batch: s.db.NewIndexedBatch()}
	for st := range stages {
		r.missing[st].listed = map[blob.ID]missingBlob{}
	}
	if !r.get(r.key(checkpoints), &r.at) {
		return nil, r.err
	}
	r.backlog.buckets = new([backlogBuckets]bucket)
	r.claim, r.unknownLosses = s.newClaim(number), s.unknownLosses.Load()
	r.progress.Store(&progress{index: r.at.index})
	r.progress.Load().reach(r.at.stamp)
	r.news.since = r.at.stamp.Position
	r.get(r.key(cutoffs), &r.cutoff)
	r.get(r.key(lossCutoffs), &r.gaps)
	r.loadHorizon()
	eraser{replica: r}.load()
	redactor{replica: r}.load()
	r.loadLogbook()
	r.loadAllKeysListed()
	if r.openPages(); r.at.unpaged {
		r.adoptRevisions()
	}
	r.nameLog.floor = r.at.stamp.Position
	filterBytes := s.MemoryBytes / filterShare / cluster.MaxPartitions
	r.stored, r.hadTombstones = newFilter(filterBytes), r.loadTombstones()
	r.stored.complete = r.at.stamp.Position == 0 // nothing has been saved yet
	r.storedHeads = newBitmap(s.MemoryBytes / headFilterShare / cluster.MaxPartitions)
	// Heads that are in memory from the start spare a replay of the log a lookup for each write.
	room := int(s.headBudget() / cluster.MaxPartitions / 2)
	r.scan(s.db, r.key(heads), r.key(heads+1), func(key, value []byte) bool {
		var h head
		if !r.decode(value, &h) {
			return false
		}
		//sim:plant loaded-head-unfiltered skip
		r.storedHeads.set(readgate.ID(key[2:]))
		if r.need(&h.chain, 0); r.headBytes() < room {
			*r.heads.put(readgate.ID(key[2:])), r.linkBytes = h, r.linkBytes+h.linkBytes()
		}
		return true
	})
	r.needHistory()
	//sim:plant swept-attachment skip
	r.needAttachments()
	return r, r.err
}

// A failure of the disk stops the node. Until it has stopped, lock keeps
// anything that was computed from a failed read from being used or saved.

// lock takes the replica's mutex, or reports why the replica cannot be used.
func (r *replica) lock() error {
	r.mu.Lock()
	if r.batch == nil || r.err != nil {
		r.mu.Unlock()
		return route.ErrNotHere
	}
	return nil
}

// unlock releases the mutex, and returns any failure met while it was held.
func (r *replica) unlock() error {
	err := r.err
	r.mu.Unlock()
	return err
}

var errInterrupted = errors.New("a panic has left a replica half changed")

// with runs f under the mutex. An operator's route survives a panic, but what f was changing does not, so that stops the node.
func (r *replica) with(f func()) (err error) {
	if err := r.lock(); err != nil {
		return err
	}
	failure := errInterrupted
	defer func() {
		r.check(failure)
		err = r.unlock()
	}()
	f()
	failure = nil
	return nil
}

func (r *replica) check(err error) bool {
	if err != nil && r.err == nil {
		r.err = err
		r.store.Env.Fatal(err)
	}
	return err == nil
}

func (r *replica) checkDecoded(err error) bool { return err == nil || r.check(pebbledb.Damaged(err)) }

func (r *replica) decode(value []byte, into wire.Message) bool {
	return r.checkDecoded(wire.Unmarshal(value, into))
}

// maxScratchBytes keeps each of 256 replicas from holding on to room for its largest session.
const maxScratchBytes = 32 << 10

// encode returns an encoding that is good until the next call.
func (r *replica) encode(m wire.Message) []byte {
	c := &r.scratch.codec
	*c = wire.Writer(c.Buffer()[:0])
	m.Fields(c)
	encoded := c.Buffer()
	if cap(encoded) > maxScratchBytes {
		*c = wire.Codec{}
	}
	return encoded
}

// get reads a record, and reports whether there is one.
func (r *replica) get(key []byte, into wire.Message) bool {
	value, found := r.lookUp(key)
	return found && r.decode(value, into)
}

// maxSearchedWrites is about as many fresh writes as can be searched in the time that Pebble takes for a lookup.
const maxSearchedWrites = 4096

// lookUp returns a copy of a key's value, if it has one.
func (r *replica) lookUp(key []byte) (value []byte, found bool) {
	if len(r.fresh.list) > maxSearchedWrites {
		r.reader()
	}
	w, written := r.fresh.last(key)
	switch {
	case !written:
		value, found, err := pebbledb.Get(r.batch, key)
		return value, r.check(err) && found
	case w.valueBytes < 0:
		return nil, false
	default:
		return bytes.Clone(r.fresh.value(w)), true
	}
}

// reader returns the database as it will be after the next checkpoint.
func (r *replica) reader() pebble.Reader {
	r.check(r.fresh.moveTo(r.batch))
	return r.batch
}

func (r *replica) set(key, value []byte) { r.fresh.set(key, value) }
func (r *replica) delete(key []byte)     { r.fresh.delete(key) }

// put sets the record of an ID.
func (r *replica) put(t table, id readgate.ID, m wire.Message) { r.set(r.idKey(t, id), r.encode(m)) }

func (r *replica) scan(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) {
	r.check(pebbledb.Scan(from, lower, upper, visit))
}

// head returns a shard's head. The pointer is good until the next call.
func (r *replica) head(shard readgate.ID) *head {
	h := r.heads.get(shard)
	if h == nil {
		if h = r.heads.put(shard); r.storedHeads.has(shard) {
			r.get(r.key(heads, shard[:]...), h)
		}
		r.linkBytes += h.linkBytes()
	}
	return h
}

// A recentFolder spares a listing, a create or a delete a lookup in the database, which takes 45 µs
// under load: a folder's record is old, so every level above it has to be searched.
type recentFolder struct {
	id readgate.ID
	folder
}

// folder returns a folder's record. Whoever changes that must also set it in the database.
func (r *replica) folder(id readgate.ID) *folder {
	slot := &r.folders[int(id[len(id)-1])%len(r.folders)]
	if *slot == nil || (*slot).id != id {
		*slot = &recentFolder{id: id}
		r.get(r.key(folders, id[:]...), &(*slot).folder)
	}
	return &(*slot).folder
}

// headBytes returns the memory that the heads take.
func (r *replica) headBytes() int { return len(r.heads.items)*bytesPerHead + r.linkBytes }

// checkpoint hands all that the replica has applied to the database, as one
// batch, and returns the log index that it reaches. It is durable at the next
// flush. The caller holds Store.applying, so no batch of events is half applied.
func (r *replica) checkpoint() (index uint64, err error) {
	err = r.with(func() {
		r.emptyBacklog()
		r.saveSessions()
		r.saveHeads()
		r.saveObserved()
		r.pages.save()
		r.saveLogbook()
		r.at.index, r.at.stamp = r.progress.Load().index, cluster.Stamp{Position: r.position(), Time: r.logTime()}
		r.set(r.key(checkpoints), r.encode(&r.at))
		if r.err == nil {
			if r.check(r.saveTombstones(r.commitBatch)) {
				r.forgetSavedSheets()
			}
			r.emptyBatch()
			index = r.at.index
			r.evictSessions()
			r.evictHeads()
			r.untidy.Store(true)
			r.store.bells.collect.ring()
			r.nameLog.trim(r.at.stamp.Time)
		}
	})
	return index, err
}

func (r *replica) commitBatch() error {
	r.fresh.shrink()
	all := r.store.db.NewBatchWithSize(r.batch.Len() + len(r.fresh.data) + batchBytesPerWrite*len(r.fresh.list))
	return pebbledb.Commit(all, errors.Join(all.Apply(r.batch, nil), r.fresh.moveTo(all)))
}

// emptyBatch forgets the writes that a checkpoint has saved. It keeps their memory only within the replica's share.
func (r *replica) emptyBatch() {
	share := int(r.store.share(r.store.MemoryBytes / batchShare))
	if cap(r.fresh.data) > share {
		r.fresh = writes{}
	}
	if r.batch.Len() > share {
		r.check(r.batch.Close())
		r.batch = r.store.db.NewIndexedBatch()
	}
	r.batch.Reset()
}

// batchBytesPerWrite is more than a Pebble batch usually takes for a write, apart from its key and value.
const batchBytesPerWrite = 8

// changeHead has the next checkpoint save a head.
func (r *replica) changeHead(shard readgate.ID, h *head) {
	if !h.dirty {
		h.dirty, r.dirtyHeads = true, append(r.dirtyHeads, shard)
	}
}

func (r *replica) saveHeads() {
	dirty := make([]*head, len(r.dirtyHeads))
	// Lookups that nothing waits for overlap, so this is quicker than one loop.
	for i, id := range r.dirtyHeads {
		dirty[i] = r.heads.get(id)
		r.storedHeads.expect(id)
	}
	for i, h := range dirty {
		h.dirty = false
		r.storedHeads.set(r.dirtyHeads[i])
		r.put(heads, r.dirtyHeads[i], h)
	}
	r.dirtyHeads = nil
}

// Store.MemoryBytes over these is the memory for each purpose. Heads get the most, since
// each delta that is not with its head costs a read as much as a whole blob from the disk.
const headShare, sessionShare, loadedShare, filterShare, backlogShare, batchShare, pageFilterShare = 2, 8, 3, 24, 16, 4, 12

// headFilterShare gives each of ten million shards about two bytes, with the default memory. It is part of headShare.
const headFilterShare = 96

// headBudget is the memory for all heads. They give way to the table of blobs, which cannot be evicted, down to a quarter of their share.
func (s *Store) headBudget() int64 {
	return max(s.MemoryBytes/headShare-s.MemoryBytes/headFilterShare-s.blobs.MemoryBytes(), s.MemoryBytes/headShare/4)
}

// evictHeads drops from memory what is over the replica's share of their budget. None is dirty.
func (r *replica) evictHeads() {
	budget := int(r.store.share(r.store.headBudget()))
	if r.headBytes() <= budget {
		return
	}
	count := len(r.heads.items)
	// Starting anywhere gives every head the same chance.
	for i, first := 0, rand.N(count); i < len(r.heads.items) && count*bytesPerHead+r.linkBytes > budget; i++ {
		h := &r.heads.items[(first+i)%len(r.heads.items)].value
		r.linkBytes -= h.linkBytes()
		// Applying a write needs the head, so its deltas go first.
		if count*bytesPerHead > budget/2 {
			h.evicted, count = true, count-1
		} else {
			h.uncache()
			r.linkBytes += h.linkBytes()
		}
	}
	r.heads.keep(func(_ readgate.ID, h *head) bool { return !h.evicted })
}

// close makes the replica unusable.
func (r *replica) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.logbook.horizon.Store(nil)
	if r.readers.Wait(); r.batch != nil {
		r.check(r.batch.Close())
	}
	r.tombstones.Close()
	r.releaseLoaded()
	r.pages.close()
	r.batch, r.sessions, r.heads, r.fresh = nil, index[*cachedSession]{}, index[head]{}, writes{}
}
