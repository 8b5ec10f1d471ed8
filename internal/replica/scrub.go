package replica

import (
	"context"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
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
		readBytes := 0
		// Their order is random, so a node that often restarts leaves none out for ever.
		for _, id := range s.blobs.IDs() {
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

// countLosses tells the replicas of their lost blobs, until ctx ends.
func (s *Store) countLosses(ctx context.Context) {
	for ; s.bells.losses.await(ctx); wait.For(ctx, reviewEvery) {
		s.losses.mu.Lock()
		ids := s.losses.ids
		s.losses.ids = nil
		s.losses.mu.Unlock()
		for id := range ids {
			if !s.countLoss(id) {
				s.lost(id)
			}
		}
	}
}

// countLoss reports false if the blob's replica is yet to come. It may have been loaded while the blob was there.
func (s *Store) countLoss(id blob.ID) bool {
	m := s.Directory.Map()
	if m == nil {
		return false
	}
	partition := m.PartitionOf(id.Shard)
	r := s.live.Load()[partition]
	if r == nil {
		return !m.Partitions[partition].Holds(s.Self.ID)
	}
	return r.with(func() {
		if _, known := r.missing[id]; known {
			return
		}
		if b, named := r.naming(id); named {
			r.miss(b)
		}
	}) == nil
}

// naming finds the chain that starts with a blob, if one is kept.
func (r *replica) naming(id blob.ID) (b missingBlob, named bool) {
	if h := r.head(id.Shard); h.staged && h.blob == id {
		return missingBlob{id: id, version: h.links[0].version, bytes: h.bytes}, true
	}
	r.eachRevision(id.Shard, func(version readgate.Position, rev *Revision) {
		switch {
		case rev.Form == event.Staged && rev.Blob == id:
			b, named = missingBlob{id: id, version: version, bytes: int64(rev.Bytes)}, true
		case named && b.ended == 0 && rev.Form != event.Delta:
			b.ended = version
		}
	})
	return b, named
}
