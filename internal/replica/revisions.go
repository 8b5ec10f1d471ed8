package replica

import (
	"cmp"
	"math"
	"slices"

	"readgate"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// A revision is written to the newest page, and found there by its version. The oldest page is dropped once
// few of its revisions are kept, or few of all the pages'. Those that are kept then move to the table of revisions.
// A shard's head and its past chains say which versions it has.
//
// One shard may have millions of kept versions, and the log waits for a replica's lock. So nothing walks them all under it.

const (
	// revisionsPerLock and chainsPerLock take well under a millisecond, if the disk is not needed.
	revisionsPerLock, chainsPerLock = 32, 256
	// afterAll is later than any version.
	afterAll readgate.Position = math.MaxInt64
	// A page is dropped at once if no more than this part of it is kept, as a divisor.
	sparsePage = 8
	// maxMovedRevisions bounds those that one collection moves to the table.
	maxMovedRevisions = 4096
	// maxTrimmedBytes is how much of a node's pages may be revisions that have been trimmed, however few are kept.
	maxTrimmedBytes = 512 << 20
)

// addRevision stores the revision that a chain has been extended by.
func (r *replica) addRevision(shard readgate.ID, ch *chain, version readgate.Position, encoded []byte) {
	r.pages.revisions.Add(shard, version, encoded)
	ch.recordBytes += recordBytes(len(encoded))
	r.at.revisionBytes += recordBytes(len(encoded))
}

// revision reads one version of a shard whose head is h, and reports whether it is kept.
func (r *replica) revision(shard readgate.ID, h *head, version readgate.Position, into *Revision) bool {
	encoded := r.encodedRevision(shard, h, version)
	return encoded != nil && r.decode(encoded, into)
}

// encodedRevision returns nil if the version is not kept. The bytes never change.
func (r *replica) encodedRevision(shard readgate.ID, h *head, version readgate.Position) []byte {
	switch cached := h.revision(version); {
	case cached != nil || version < h.keptFrom:
		return cached
	case version > r.at.pagedAfter:
		return r.pages.revisions.Get(shard, version)
	default:
		encoded, _ := r.lookUp(r.revisionKey(shard, version))
		return encoded
	}
}

// storedRevision returns the encoding of a version that is not with its head, or nil. The caller does not hold mu.
//
// Just after a start that is every version, and each may take the disk. Under mu they would hold up the log for all
// partitions. A revision never changes, so the database can be read without it. Only one that is not found there
// may be waiting for a checkpoint, or have just been moved.
func (r *replica) storedRevision(shard readgate.ID, version readgate.Position) (encoded []byte, err error) {
	var key []byte
	var inPage bool
	err = r.with(func() {
		if inPage = version > r.at.pagedAfter; version < r.head(shard).keptFrom {
			return
		}
		if key = r.revisionKey(shard, version); inPage {
			key = r.pages.revisions.SavedKey(version)
		}
	})
	if err == nil && key != nil {
		if encoded, _, err = r.readSaved(key); inPage {
			encoded = paged.Page(encoded).At(shard, version)
		}
	}
	if err != nil {
		return nil, err
	}
	err = r.with(func() {
		h := r.head(shard)
		if encoded == nil {
			encoded = r.encodedRevision(shard, h, version)
		}
		if int64(r.headBytes()) < r.store.share(r.store.headBudget()) {
			r.adopt(h, version, encoded)
		}
	})
	return encoded, err
}

// chainsBefore visits the kept chains of a shard that start before a version, newest first, until visit returns false.
func (r *replica) chainsBefore(shard readgate.ID, h *head, before readgate.Position, visit func(*chain) bool) {
	if h.version == 0 || h.start() < before && !visit(&h.chain) || h.start() == h.keptFrom {
		return
	}
	var old oldChain
	r.check(pebbledb.ScanBackward(r.reader(), r.pastChainKey(shard, h.keptFrom), r.pastChainKey(shard, max(before, h.keptFrom)), func(_, value []byte) bool {
		return r.decode(value, &old) && visit(&old.chain)
	}))
}

// revisionsBefore visits the kept revisions of a shard before a version, newest first, until visit returns false.
func (r *replica) revisionsBefore(shard readgate.ID, h *head, before readgate.Position, visit func(version readgate.Position, encoded []byte) bool) {
	r.chainsBefore(shard, h, before, func(ch *chain) bool {
		for _, l := range slices.Backward(ch.links) {
			if l.version >= before {
				continue
			}
			encoded := r.encodedRevision(shard, h, l.version)
			if before = l.version; encoded == nil {
				return r.checkDecoded(paged.ErrLost)
			}
			if !visit(l.version, encoded) {
				return false
			}
		}
		return true
	})
}

// walkBack is revisionsBefore for a caller that does not hold mu, though visit does. The oldest may be trimmed meanwhile.
func (r *replica) walkBack(shard readgate.ID, before readgate.Position, visit func(version readgate.Position, encoded []byte) bool) (err error) {
	for left := 0; left == 0 && err == nil; {
		left = revisionsPerLock
		err = r.with(func() {
			r.revisionsBefore(shard, r.head(shard), before, func(version readgate.Position, encoded []byte) bool {
				if before = version; !visit(version, encoded) {
					return false
				}
				left--
				return left > 0
			})
		})
	}
	return err
}

// naming finds the kept chains that start with any of one shard's blobs, or the attachments among one session's. The caller does not hold mu.
func (r *replica) naming(ids []blob.ID) (named map[blob.ID]missingBlob, err error) {
	named, sought := map[blob.ID]missingBlob{}, map[blob.ID]bool{}
	for _, id := range ids {
		sought[id] = true
	}
	shard := ids[0].Shard
	var ended readgate.Position // the start of the chain that was seen last
	for left := 0; left == 0 && err == nil && len(sought) > 0; {
		left = chainsPerLock
		err = r.with(func() {
			h := r.head(shard)
			if h.version == 0 {
				r.findAttachments(ids, named)
			}
			r.chainsBefore(shard, h, cmp.Or(ended, afterAll), func(ch *chain) bool {
				if ch.staged && sought[ch.blob] && !r.purged.covers(shard, ch.start()) {
					named[ch.blob] = missingBlob{id: ch.blob, version: ch.start(), bytes: ch.bytes, ended: ended}
					delete(sought, ch.blob)
				}
				ended, left = ch.start(), left-1
				return left > 0 && len(sought) > 0
			})
		})
	}
	return named, err
}

// dropRevisionPages drops the pages that are due. The caller does not hold mu.
func (r *replica) dropRevisionPages() {
	all, slack := &r.pages.revisions, r.store.share(min(maxTrimmedBytes, r.store.HistoryBytes))
	var key []byte
	var kept []paged.Record
	_ = r.with(func() { key = all.SavedKey(0) }) // a replica that has gone needs no collecting
	for left := maxMovedRevisions; key != nil && left > 0; left -= len(kept) {
		page, err := r.readPage(key)
		if key, kept = nil, kept[:0]; err != nil {
			return
		}
		_ = r.with(func() {
			keptBytes := 0
			for record := range paged.Page(page).Records() {
				if version, _ := record.Split(); version >= r.head(record.ID).keptFrom {
					kept, keptBytes = append(kept, record), keptBytes+len(record.Value)
				}
			}
			if keptBytes > len(page)/sparsePage && all.Bytes() <= 2*r.at.revisionBytes+slack {
				return
			}
			for _, record := range kept {
				//sim:probe revision outlived its page
				version, encoded := record.Split()
				//sim:plant revision-dropped-with-page skip
				r.set(r.revisionKey(record.ID, version), encoded)
			}
			all.DropFirst(page)
			r.at.pagedAfter, key = readgate.Position(paged.Page(page).Mark()), all.SavedKey(0)
		})
	}
}

// adoptRevisions readies a partition from before format 7, whose revisions are all in the table. Its next checkpoint saves that.
func (r *replica) adoptRevisions() {
	r.at.pagedAfter, r.at.unpaged = r.at.stamp.Position, false
	var old oldChain
	r.scan(r.store.db, r.key(superseded), r.key(superseded+1), func(key, value []byte) bool {
		if r.decode(value, &old) {
			r.set(r.pastChainKey(shardOf(key), old.start()), value)
		}
		return r.err == nil
	})
}

// byShard groups blobs, so that each shard's revisions are walked once.
func byShard(ids []blob.ID) (groups [][]blob.ID) {
	places := map[readgate.ID]int{}
	for _, id := range ids {
		i, known := places[id.Shard]
		if !known {
			i, groups = len(groups), append(groups, nil)
			places[id.Shard] = i
		}
		groups[i] = append(groups[i], id)
	}
	return groups
}
