package replica

import (
	"context"
	"slices"

	"readgate"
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
	var shard readgate.ID
	var stored chain // all of the shard's revisions, those of its history too
	room := int(s.share(s.headBudget() / 2))
	adopt := func() (more bool) {
		_ = r.with(func() { // if it has gone, so has the need
			if h := r.heads.get(shard); h != nil {
				r.linkBytes -= h.linkBytes()
				h.adopt(&stored)
				r.linkBytes += h.linkBytes()
			}
			more = r.headBytes() < room
		})
		stored.links, stored.cached = stored.links[:0], stored.cached[:0]
		return more
	}
	err := pebbledb.Scan(s.db, r.key(revisions), r.key(revisions+1), func(key, value []byte) bool {
		if next := readgate.ID(key[2:]); next != shard {
			if !adopt() {
				return false
			}
			shard = next
		}
		from, version := len(stored.cached), versionOf(key)
		stored.cached = append(stored.cached, value...)
		stored.links = append(stored.links, link{version, int32(from), int32(len(stored.cached))})
		return true
	})
	if err != nil {
		s.Env.Fatal(err)
		return
	}
	adopt()
}

// adopt caches those of the chain's revisions that it lacks and another has.
func (ch *chain) adopt(other *chain) {
	for _, o := range other.links {
		if i := slices.IndexFunc(ch.links, func(l link) bool { return l.version == o.version && l.from == l.to }); i >= 0 {
			from := len(ch.cached)
			ch.cached = append(slices.Grow(ch.cached, len(other.cached)-int(o.from)), other.cached[o.from:o.to]...)
			ch.links[i].from, ch.links[i].to = int32(from), int32(len(ch.cached))
		}
	}
}
