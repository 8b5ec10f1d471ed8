package replica

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
	"readgate/internal/storage/paged"
)

// A purge is a delete that also takes the content of all its shard's earlier versions. It has three steps:
//
//  1. Applying it only notes its position. From then on the replica gives out no earlier version, and wants none of their blobs.
//  2. The next collection erases: it deletes those blobs, and overwrites the content in those revisions.
//  3. The node wipes its files of what has been deleted and overwritten; see wipe.go.
//
// The revisions keep their authors, times and sizes. They also keep their lengths, so no chain, page or count has to change.
// The note is a record of the partition, so a copy and a replica that was away come to the same steps.
type purge struct {
	cluster.Stamp
	erased bool
}

func (p *purge) Fields(c *wire.Codec) {
	p.Stamp.Fields(c)
	c.Bool(&p.erased)
}

// purgedShards has the latest purge of each shard that has had one. It can be read without the replica's lock, since its map never changes.
type purgedShards struct {
	byShard atomic.Pointer[map[readgate.ID]purge]
}

func (p *purgedShards) all() map[readgate.ID]purge {
	if all := p.byShard.Load(); all != nil {
		return *all
	}
	return nil
}

// covers reports whether a version has been purged.
func (p *purgedShards) covers(shard readgate.ID, version readgate.Position) bool {
	return version < p.all()[shard].Position
}

// unerased returns the purges whose second step is still to come.
func (p *purgedShards) unerased() map[readgate.ID]purge {
	left := map[readgate.ID]purge{}
	for shard, next := range p.all() {
		if !next.erased {
			left[shard] = next
		}
	}
	return left
}

// An eraser is a replica at work on its purges.
type eraser struct {
	*replica
	// leftBytes is how much more it may add to the next checkpoint.
	leftBytes int
}

// Store.MemoryBytes over erasedShare is the most that one collection rewrites.
const erasedShare = 64

func (e eraser) load() {
	all := map[readgate.ID]purge{}
	e.scan(e.store.db, e.key(purges), e.key(purges+1), func(key, value []byte) bool {
		var p purge
		ok := e.decode(value, &p)
		all[readgate.ID(key[2:])] = p
		return ok
	})
	if len(all) > 0 {
		e.purged.byShard.Store(&all)
	}
}

// note requires the replica's lock.
func (e eraser) note(shard readgate.ID, p purge) {
	all := map[readgate.ID]purge{}
	maps.Copy(all, e.purged.all())
	all[shard] = p
	e.purged.byShard.Store(&all)
	e.put(purges, shard, &p)
}

// erasePurged takes the second step of the purges that a checkpoint has saved, or a part of it. Only Store.collectAll may call it.
func erasePurged(r *replica) {
	if r.purged.all() == nil {
		return
	}
	due, e := r.purged.unerased(), &eraser{r, int(r.store.MemoryBytes / erasedShare)}
	var through readgate.Position
	if r.with(func() { through = r.at.stamp.Position }) != nil {
		return
	}
	if maps.DeleteFunc(due, func(_ readgate.ID, p purge) bool { return p.Position > through }); len(due) == 0 {
		return
	}
	r.store.wipe.erasures.Add(1)
	shards := slices.SortedFunc(maps.Keys(due), func(a, b readgate.ID) int { return bytes.Compare(a[:], b[:]) })
	for _, shard := range shards {
		e.deleteBlobs(shard, due[shard].Position)
		e.eraseInTable(shard, due[shard].Position)
	}
	if e.eraseInPages(due, through); e.leftBytes < 0 {
		return
	}
	_ = r.with(func() { // the replica that takes its place erases them again
		for _, shard := range shards {
			if p := due[shard]; r.purged.all()[shard] == p {
				//sim:probe purged versions erased
				e.note(shard, purge{p.Stamp, true})
			}
		}
	})
}

func (e *eraser) deleteBlobs(shard readgate.ID, before readgate.Position) {
	for left := 0; left == 0; {
		left = chainsPerLock
		_ = e.with(func() { // if it has gone, the sweep finds its blobs
			e.chainsBefore(shard, e.head(shard), before, func(ch *chain) bool {
				if before, left = ch.start(), left-1; ch.staged {
					e.store.blobs.Delete(ch.blob)
				}
				return left > 0
			})
		})
	}
}

func (e *eraser) eraseInTable(shard readgate.ID, before readgate.Position) {
	for from, left := readgate.Position(0), 0; left == 0 && e.leftBytes >= 0; {
		left = recordsPerLock
		_ = e.with(func() { // likewise
			e.scan(e.reader(), e.revisionKey(shard, from), e.revisionKey(shard, before), func(key, value []byte) bool {
				if value = bytes.Clone(value); e.eraseContent(value) {
					e.set(key, value)
					e.leftBytes -= len(key) + len(value)
				}
				from, left = versionOf(key)+1, left-1
				return left > 0
			})
		})
	}
}

// eraseInPages looks at every page, since those also have revisions that have been trimmed, and that no chain names.
func (e *eraser) eraseInPages(due map[readgate.ID]purge, through readgate.Position) {
	var key []byte
	_ = e.with(func() { key = e.pages.revisions.SavedKey(0) }) // likewise
	for key != nil && e.leftBytes >= 0 {
		page, err := e.readPage(key)
		if err != nil || e.with(func() {
			changed := false
			for record := range paged.Page(page).Records() {
				//sim:plant purge-spares-pages false
				if version, encoded := record.Split(); version < due[record.ID].Position {
					changed = e.eraseContent(encoded) || changed
				}
			}
			if changed {
				e.set(key, page)
				e.leftBytes -= len(page)
			}
			end := readgate.Position(paged.Page(page).Mark())
			if key = nil; end < through {
				key = e.pages.revisions.SavedKey(end + 1)
			}
		}) != nil {
			return
		}
	}
}

// eraseContent overwrites the content in an encoded Revision, and reports whether that has changed anything.
func (e *eraser) eraseContent(encoded []byte) bool {
	var rev Revision
	if !e.decode(bytes.Clone(encoded), &rev) {
		return false
	}
	// A short secret could be guessed from its checksum. The top bit stays, for the length of the encoding.
	clear(rev.Data)
	rev.Checksum = 1 << bits.Len64(rev.Checksum>>1) & rev.Checksum
	erased := e.encode(&rev)
	changed := !bytes.Equal(erased, encoded)
	if len(erased) != len(encoded) {
		return e.checkDecoded(wire.ErrMalformed)
	}
	copy(encoded, erased)
	return changed
}
