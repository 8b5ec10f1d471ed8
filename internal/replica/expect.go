package replica

// Applying a revision misses the processor's cache about a dozen times, and most of those addresses depend on an earlier
// load. So Store.follow prefetches in steps, and takes many events through each step together. Their misses then overlap.

import (
	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
)

// expect is the first step: it prefetches the memory for an event whose addresses are known without a load.
func (s *Store) expect(r *replica, e *event.Event) {
	prefetch.Object(&r.inbox)
	if e.Kind == event.KindDecision {
		prefetch.Object(&r.logbook.tracks)
	}
	if e.Kind == event.KindRevision {
		s.Bodies.Expect(e.Owner)
		prefetch.Object(s.lastWrites.of(e.Owner))
		prefetch.Object(&r.mu)
		prefetch.Object(&r.heads)
		prefetch.Object(&r.lineage)
		prefetch.Object(&r.pages.revisions)
	}
}

// expectRevisions takes the next step for each revision whose replica is not busy.
func (s *Store) expectRevisions(events []routedEvent, step func(*replica, readgate.ID)) {
	for i := range events {
		if e := &events[i]; e.Kind == event.KindRevision && e.to.mu.TryLock() {
			step(e.to, e.Owner)
			e.to.mu.Unlock()
		}
	}
}

func (r *replica) expectSlot(shard readgate.ID) {
	r.heads.expectSlot(shard)
	r.store.Bodies.ExpectChunk(shard)
}

func (r *replica) expectHead(shard readgate.ID) {
	r.heads.expectItem(shard)
	r.lineage.expect()
}

// expectSession prefetches what a question about a session would otherwise wait for piece by piece.
func (r *replica) expectSession(id readgate.ID) {
	prefetch.Object(&r.backlog.buckets[bucketOf(id)])
	r.sessions.expectSlot(id)
	r.stored.expect(id) // decisionOf(id) is in the same word
}
