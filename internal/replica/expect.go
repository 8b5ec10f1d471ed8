package replica

// A revision touches a dozen cold places, and most of their addresses come from one before. So the log's
// follower takes some events through each of those steps together, and they wait for memory at once.

import (
	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
)

// expect prefetches what an event needs and can be found with no load.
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
