package replica

import (
	"context"

	"readgate"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// warmAll puts the current revisions of each new replica with their heads, until ctx ends.
// One pass through the database is far cheaper than a lookup for each delta of each cold read.
func (s *Store) warmAll(ctx context.Context) {
	for s.bells.warm.await(ctx) {
		for _, r := range s.live.Load() {
			if r != nil && !r.warmed && ctx.Err() == nil {
				r.warmed = true
				s.warm(r)
			}
		}
	}
}

// warm reads without the replica's lock, and stops at half of its memory for heads.
func (s *Store) warm(r *replica) {
	room := int(s.share(s.headBudget() / 2))
	more := true
	adopt := func(shard readgate.ID, version readgate.Position, encoded []byte) bool {
		more = false
		_ = r.with(func() { // if it has gone, so has the need
			if h := r.heads.get(shard); h != nil {
				r.adopt(h, version, encoded)
			}
			more = r.headBytes() < room
		})
		return more
	}
	lower, upper := revisionBounds(r.number)
	err := pebbledb.Scan(s.db, lower, upper, func(_, page []byte) bool {
		for record := range paged.Page(page).Records() {
			if version, encoded := record.Split(); !adopt(record.ID, version, encoded) {
				break
			}
		}
		return more
	})
	if err == nil && more {
		err = pebbledb.Scan(s.db, r.key(revisions), r.key(revisions+1), func(key, encoded []byte) bool {
			return adopt(readgate.ID(key[2:]), versionOf(key), encoded)
		})
	}
	if err != nil {
		s.Env.Fatal(err)
	}
}

func (r *replica) adopt(h *head, version readgate.Position, encoded []byte) {
	r.linkBytes -= h.linkBytes()
	h.adopt(version, encoded)
	r.linkBytes += h.linkBytes()
}

// adopt caches a revision, if the chain has that version and lacks it.
func (ch *chain) adopt(version readgate.Position, encoded []byte) {
	if l := ch.link(version); l != nil && l.from == l.to {
		l.from, ch.cached = int32(len(ch.cached)), append(ch.cached, encoded...)
		l.to = int32(len(ch.cached))
	}
}
