package replica

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/storage/blob"
)

// A replica may lack millions of blobs, and lists only a few. It counts the others, and finds
// them again by a search of its own records, a page at a time, as repair gets through the list.
//
// Invariant: a blob that the replica keeps and the node lacks is listed, or still to be found by its stage's search under way
// or the next, and that stage's earliest covers it. Only one behind the horizon may be neither; see horizon.go.

const (
	// Store.MemoryBytes over missingShare is for a stage's lists, and as much again for its pages that are being fetched.
	missingShare, bytesPerMissingBlob = 32, 320
	// A page ends at searchPageBytes of blobs, and looks at searchPageRecords at most.
	searchPageBytes, searchPageRecords = 4 << 20, 16 << 10
	// recordsPerLock take well under a millisecond, if the disk is not needed.
	recordsPerLock = 256
	// searchRest lies between two searches for blobs that only absent nodes have. It ends early if one of them is back.
	searchRest = 30 * time.Second
)

// A missingBlob starts a chain that the replica keeps, or is an attachment, and is not on this node.
type missingBlob struct {
	id      blob.ID
	version readgate.Position // the one that names it
	bytes   int64
	// ended is the version that superseded the chain, or 0 while it is the shard's current one.
	ended      readgate.Position
	attachment bool

	due   time.Time     // for the next try
	pause time.Duration // before that
	// At the last try its sources denied having it, and those were all the nodes that could have it.
	denied, deniedByAll bool
	reported            bool // the log says that no replica has it
}

// A tally is what is known of some missing blobs that are not listed.
type tally struct {
	// These are estimates, since blobs also arrive unasked.
	blobs, bytes int64
	// earliest is no later than any of their versions, or 0 if there are none.
	earliest readgate.Position
}

// unlisted is the missing blobs for which a replica's list had no room.
type unlisted struct {
	sought tally  // by the search under way
	next   []byte // the key at which that goes on
	later  tally  // left out since it began
	// restUntil puts off the next search.
	restUntil time.Time
}

// A shortfall is a replica's missing blobs of one stage. The replica's mutex guards all but the atomics.
type shortfall struct {
	listed map[blob.ID]missingBlob
	unlisted
	// earliest is no later than the version of any of them, or 0 if there is none.
	earliest atomic.Uint64
	// denied is set while there are some, and its sources have denied having any of them.
	denied atomic.Bool
}

func (m *shortfall) mayInclude(id blob.ID) bool {
	_, listed := m.listed[id]
	return listed || m.sought.earliest != 0 || m.later.earliest != 0
}

// awaitsAbsent reports whether some of the blobs can only be on a node that is down.
func (m *shortfall) awaitsAbsent() bool {
	for _, b := range m.listed {
		if b.denied && !b.deniedByAll {
			return true
		}
	}
	return false
}

func (t *tally) subtract(b missingBlob) {
	t.blobs, t.bytes = max(0, t.blobs-1), max(0, t.bytes-b.bytes)
}

// earlier returns the earlier of two versions, where 0 is none.
func earlier(a, b readgate.Position) readgate.Position { return min(a-1, b-1) + 1 }

func (s *Store) maxListed() int {
	return max(1, int(s.MemoryBytes/missingShare/bytesPerMissingBlob/cluster.MaxPartitions))
}

// has reports whether the node has a blob that the replica keeps, and spares the sweep a search for its version.
func (r *replica) has(id blob.ID) bool { return r.store.blobs.Claim(id, r.claim) }

// miss notes a missing blob.
func (r *replica) miss(b missingBlob) {
	if len(r.missing[b.stage()].listed) < r.store.maxListed() {
		r.list(b)
		return
	}
	//sim:probe missing blob left off the list
	//sim:plant unlisted-blob-forgotten skip
	r.leaveOut(b.stage(), tally{1, b.bytes, b.version})
}

func (r *replica) list(b missingBlob) {
	r.missing[b.stage()].listed[b.id] = b
	r.announceMissing(b.stage(), b.version)
}

func (r *replica) listed(id blob.ID) (b missingBlob, listed bool) {
	if b, listed = r.missing[currentBlobs].listed[id]; !listed {
		b, listed = r.missing[oldBlobs].listed[id]
	}
	return b, listed
}

// doWithout stops the tries for a blob.
func (r *replica) doWithout(id blob.ID) {
	for st := range stages {
		delete(r.missing[st].listed, id)
	}
}

func (r *replica) leaveOut(st stage, t tally) {
	later := &r.missing[st].later
	*later = tally{later.blobs + t.blobs, later.bytes + t.bytes, earlier(later.earliest, t.earliest)}
	r.announceMissing(st, t.earliest)
}

func (r *replica) announceMissing(st stage, version readgate.Position) {
	earliest := &r.missing[st].earliest
	earliest.Store(uint64(earlier(readgate.Position(earliest.Load()), version)))
	r.store.bells.repair[st].ring()
}

// missAsOld passes the blob of a chain that has just been superseded to the second stage, if it is missing.
func (r *replica) missAsOld(ch *chain, ended readgate.Position) {
	m := &r.missing[currentBlobs]
	if !ch.staged || !m.mayInclude(ch.blob) {
		return
	}
	was, listed := m.listed[ch.blob]
	delete(m.listed, ch.blob)
	b, lacked := r.lack(ch, ended)
	switch {
	case !lacked:
		return
	case listed:
		b.due = was.due
	case m.later.blobs > 0:
		m.later.subtract(b)
	default:
		m.sought.subtract(b)
	}
	r.miss(b)
}

// lack returns a chain's blob, if it has one and that is missing.
func (r *replica) lack(ch *chain, ended readgate.Position) (missingBlob, bool) {
	if !ch.staged || r.purged.covers(ch.blob.Shard, ch.start()) || r.has(ch.blob) {
		return missingBlob{}, false
	}
	return missingBlob{id: ch.blob, version: ch.links[0].version, bytes: ch.bytes, ended: ended}, true
}

// need notes that a chain's blob is missing, if it is.
func (r *replica) need(ch *chain, ended readgate.Position) {
	if b, lacked := r.lack(ch, ended); lacked {
		r.miss(b)
	}
}

// needHistory notes the missing blobs of the old versions that the database has.
func (r *replica) needHistory() {
	var old oldChain
	r.scan(r.store.db, r.key(superseded), r.key(superseded+1), func(key, value []byte) bool {
		if r.decode(value, &old) {
			r.need(&old.chain, endOf(key))
		}
		return r.err == nil
	})
}

// mayLack reports whether a blob that the node does not have may be one that the replica is still to fetch.
func (r *replica) mayLack(id blob.ID) bool {
	return r.missing[currentBlobs].mayInclude(id) || r.missing[oldBlobs].mayInclude(id)
}

// lacking returns about how many blobs the replica lacks, and their bytes.
func (r *replica) lacking() (blobs, bytes int64) {
	for st := range stages {
		m := &r.missing[st]
		for _, b := range m.listed {
			bytes += b.bytes
		}
		blobs, bytes = blobs+int64(len(m.listed))+m.sought.blobs+m.later.blobs, bytes+m.sought.bytes+m.later.bytes
	}
	return blobs, bytes
}

// reviewMissing forgets the listed blobs that have arrived, and returns those that it is time to fetch.
// It also reports whether to search for more, which would be useless while the list is full of those that are still to be asked for.
func (r *replica) reviewMissing(st stage) (due []missingBlob, search bool) {
	_ = r.with(func() { // a replica that has gone misses nothing
		m := &r.missing[st]
		unlisted := earlier(m.sought.earliest, m.later.earliest)
		earliest, now, denied, waiting := unlisted, time.Now(), true, 0
		for id, b := range m.listed {
			if r.purged.covers(id.Shard, b.version) || r.has(id) {
				if delete(m.listed, id); b.denied {
					m.restUntil = time.Time{}
				}
				continue
			}
			earliest, denied = earlier(earliest, b.version), denied && b.denied
			if now.After(b.due) {
				due = append(due, b)
			}
			if !b.denied {
				waiting++
			}
		}
		m.earliest.Store(uint64(earliest))
		search = unlisted != 0 && waiting < r.store.maxListed() && (m.next != nil || now.After(m.restUntil))
		m.denied.Store(len(m.listed) > 0 && denied && !search)
		if len(m.listed) == 0 {
			m.listed = map[blob.ID]missingBlob{} // a map keeps the memory of its largest page
		}
	})
	return due, search
}

// These give the tables that name each stage's blobs, in the order of a search.
var (
	firstSearched = [stages]table{currentBlobs: heads, oldBlobs: superseded}
	nextSearched  = map[table]table{heads: attachments}
)

// searchMissing lists the next page of the unlisted blobs, and returns them. The caller does not hold mu.
func (r *replica) searchMissing(st stage) (page []missingBlob) {
	begins := false
	_ = r.with(func() { // nothing is found in a replica that has gone
		if u := &r.missing[st]; u.next == nil {
			u.sought, u.later, u.next, begins = u.later, tally{}, r.key(firstSearched[st]), st == currentBlobs
		}
	})
	//sim:plant search-misses-unsaved-heads false
	if begins {
		r.store.checkpoint(r) // until then a new head is only in memory
	}
	room, pageBytes := r.store.maxListed()*cluster.MaxPartitions/repairWorkers, int64(0)
	for looked, more := 0, true; more && looked < searchPageRecords && len(page) < room && pageBytes < searchPageBytes; looked += recordsPerLock {
		more = false
		_ = r.with(func() {
			more = r.searchOn(st, func(b missingBlob) {
				page, pageBytes = append(page, b), pageBytes+b.bytes
			})
		})
	}
	return page
}

// searchOn looks at the next few records, and reports whether there are more.
func (r *replica) searchOn(st stage, found func(missingBlob)) (more bool) {
	u := &r.missing[st]
	t, from, left := table(u.next[1]), u.next, recordsPerLock
	var h head
	var old oldChain
	var held heldAttachment
	records := pebble.Reader(r.store.db)
	if t != heads { // which only a checkpoint writes
		records = r.reader()
	}
	u.next = nil
	r.scan(records, from, r.key(t+1), func(key, value []byte) bool {
		if left--; left < 0 {
			u.next = bytes.Clone(key)
			return false
		}
		var b missingBlob
		var lacked bool
		switch {
		case t == heads && r.decode(value, &h):
			current := &h
			if inMemory := r.heads.get(readgate.ID(key[2:])); inMemory != nil {
				current = inMemory
			}
			b, lacked = r.lack(&current.chain, 0)
		case t == superseded && r.decode(value, &old):
			b, lacked = r.lack(&old.chain, endOf(key))
		case t == attachments && r.decode(value, &held):
			b, lacked = held.asMissing(), !r.has(held.Blob)
		}
		if _, listed := r.listed(b.id); lacked && !listed {
			r.list(b)
			u.sought.subtract(b)
			found(b)
		}
		return r.err == nil
	})
	if following, ok := nextSearched[t]; ok && u.next == nil {
		u.next = r.key(following)
	}
	if u.next == nil {
		u.sought = tally{}
	}
	return u.next != nil
}
