package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/storage/blob"
)

const (
	// The scrub reads at most scrubBytesPerSecond, and each blob counts for at least minScrubBytes,
	// which bounds its seeks. It rests for scrubRest before each pass.
	scrubBytesPerSecond, minScrubBytes = 1 << 20, 16 << 10
	scrubRest                          = 20 * time.Second
)

// scrub reads every blob in turn, so that damage is found while the peers' copies are sound. It runs until ctx ends.
func (s *Store) scrub(ctx context.Context) {
	for wait.For(ctx, scrubRest) {
		// A pass begins anywhere, so a node that often restarts leaves none out for ever. It
		// leaves new segments to the next, since on a busy node they come faster than it reads.
		from, last := s.blobs.Anywhere()
		s.scrubPass(ctx, from, last)
		s.scrubPass(ctx, 0, from)
	}
}

// scrubPass reads the segments after one cursor, up to another.
func (s *Store) scrubPass(ctx context.Context, after, last blob.Cursor) {
	readBytes := 0
	for ids, at := s.blobs.List(after); at != 0 && at <= last && ctx.Err() == nil; ids, at = s.blobs.List(at) {
		for _, id := range ids {
			data, _ := s.blobs.Get(id) // the store reports what it finds
			if readBytes += max(len(data), minScrubBytes); readBytes < scrubBytesPerSecond/4 {
				continue
			}
			if !wait.For(ctx, time.Duration(readBytes)*time.Second/scrubBytesPerSecond) {
				return
			}
			readBytes = 0
		}
	}
}

// losses are the blobs that have gone from the disk, and that a replica may need.
type losses struct {
	mu  sync.Mutex
	ids map[blob.ID]struct{}
}

// lost has a blob fetched again, if a version names it. It does not block.
func (s *Store) lost(id blob.ID) {
	s.losses.mu.Lock()
	defer s.losses.mu.Unlock()
	if s.losses.ids == nil {
		s.losses.ids = map[blob.ID]struct{}{}
	}
	s.losses.ids[id] = struct{}{}
	s.bells.losses.ring()
}

// lostUnknown has every replica search for what it lacks. It does not block.
func (s *Store) lostUnknown() {
	s.unknownLosses.Add(1)
	s.bells.repair[currentBlobs].ring()
}

// countUnknownLosses has the replica search for missing blobs, if lostUnknown has been called since it last checked.
func (r *replica) countUnknownLosses() {
	if count := r.store.unknownLosses.Load(); count != r.unknownLosses {
		r.unknownLosses = count
		_ = r.with(func() { // a replica that has gone misses nothing
			for st := range stages {
				r.leaveOut(st, tally{earliest: 1})
			}
		})
	}
}

// countLosses tells the replicas of their lost blobs, until ctx ends.
func (s *Store) countLosses(ctx context.Context) {
	for ; s.bells.losses.await(ctx); wait.For(ctx, reviewEvery) {
		s.losses.mu.Lock()
		ids := s.losses.ids
		s.losses.ids = nil
		s.losses.mu.Unlock()
		for _, ofShard := range byShard(slices.Collect(maps.Keys(ids))) {
			for _, id := range s.countLossesOf(ofShard) {
				s.lost(id)
			}
		}
	}
}

// countLossesOf takes blobs of one shard, and returns those that must be counted again. Their
// replica may be yet to come, and may have been loaded while they were there.
func (s *Store) countLossesOf(ids []blob.ID) (again []blob.ID) {
	m := s.Directory.Map()
	if m == nil {
		return ids
	}
	partition := m.PartitionOf(ids[0].Shard)
	r := s.live.Load()[partition]
	if r == nil {
		if m.Partitions[partition].Holds(s.Self.ID) {
			return ids
		}
		return nil
	}
	named, err := r.naming(ids)
	if err != nil {
		return ids
	}
	for id, b := range named {
		counted := false
		_ = r.with(func() { counted = r.missIfKept(b) }) // a replica that has gone counts nothing
		if !counted {
			again = append(again, id)
		}
	}
	return again
}

// missIfKept lists a lost blob as missing, if the replica still keeps its chain. It reports false
// if the chain has been superseded since it was found, and must be looked up again.
func (r *replica) missIfKept(b missingBlob) bool {
	if _, known := r.listed(b.id); known {
		return true
	}
	if r.get(r.attachmentKey(b.id), new(heldAttachment)) {
		r.list(b)
		return true
	}
	h := r.head(b.id.Shard)
	if b.ended == 0 && (!h.staged || h.blob != b.id) {
		return false
	}
	if r.revision(b.id.Shard, h, b.version, new(Revision)) {
		r.list(b)
	}
	return true
}
