package replica

import (
	"math"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/storage/blob"
	"readgate/internal/storage/pebbledb"
)

// One shard may have millions of kept versions, and the log waits for a replica's lock. So nothing walks them all under it.

const (
	// revisionsPerLock take well under a millisecond, if the disk is not needed.
	revisionsPerLock = 256
	// afterAll is later than any version.
	afterAll readgate.Position = math.MaxInt64
)

// walkBack visits a shard's kept revisions before a version, newest first, until visit returns false.
// The caller does not hold mu, and visit does. The oldest may be trimmed meanwhile.
func (r *replica) walkBack(shard readgate.ID, before readgate.Position, visit func(version readgate.Position, encoded []byte) bool) (err error) {
	for left := 0; left == 0 && err == nil; {
		left = revisionsPerLock
		err = r.with(func() {
			r.check(pebbledb.ScanBackward(r.reader(), r.revisionKey(shard, 0), r.revisionKey(shard, before), func(key, value []byte) bool {
				if before = versionOf(key); !visit(before, value) {
					return false
				}
				left--
				return left > 0
			}))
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
	err = r.with(func() {
		if h := r.head(shard); h.staged && sought[h.blob] {
			named[h.blob] = missingBlob{id: h.blob, version: h.links[0].version, bytes: h.bytes}
			delete(sought, h.blob)
		} else if h.version == 0 {
			r.findAttachments(ids, named)
		}
	})
	if err != nil || len(sought) == 0 {
		return named, err
	}
	var ended readgate.Position
	var rev outline
	return named, r.walkBack(shard, afterAll, func(version readgate.Position, encoded []byte) bool {
		if !r.checkDecoded(rev.readStored(encoded)) {
			return false
		}
		if rev.form == event.Staged && sought[rev.blob] {
			named[rev.blob] = missingBlob{id: rev.blob, version: version, bytes: int64(rev.bytes), ended: ended}
			delete(sought, rev.blob)
		}
		if rev.form != event.Delta {
			ended = version
		}
		return len(sought) > 0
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
