package replica

import (
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/session"
)

// Most of what a replica holds between two checkpoints grows with the events that it applies, and
// a cycle of checkpoints ends before those take too much. A session that is read from the disk is
// the exception: one small event or question can load megabytes. So such sessions share a budget
// for the whole node. One that fits stays until its replica's next checkpoint. One that does not
// is soon reduced to its summary, and is loaded again for its next use; see passing.go.
//
// Evicting the least recently used instead would keep none of a thousand sessions that commit in turn, where this keeps as many as fit.

// tinySessionBytes is the memory of a session that is not worth unloading.
const tinySessionBytes = 4 << 10

// keepOrUnload is called when a session that may have been loaded for an event or a question has been used.
func (r *replica) keepOrUnload(id readgate.ID, s *cachedSession) {
	if s.charged || s.passing && s.inParts() || s.storedBytes == 0 || !s.loaded() || r.cachedSession(id) != s {
		return
	}
	bytes, all := int64(s.MemoryBytes()), &r.store.loadedBytes
	budget := r.store.MemoryBytes / loadedShare
	if all.Add(bytes) <= budget-budget/passingShare || bytes <= tinySessionBytes {
		s.charged, r.loadedBytes = true, r.loadedBytes+bytes
		return
	}
	all.Add(-bytes)
	if !s.inParts() {
		s.unloading = true
		r.saveSession(id, s)
		s.unloading = false
		r.store.appliedBytes.Add(s.storedBytes / memoryPerEventByte) // it is in memory until the checkpoint
	}
	if !s.inParts() || !r.store.passers.admit(passer{r, s, bytes}, budget/passingShare) {
		s.unload()
	}
}

// unload reduces a session to its summary if its parts have the rest, and reports whether they do.
func (s *cachedSession) unload() bool {
	if s.inParts() {
		s.State, s.parts.summary, s.charged, s.passing = session.Summary(s.Active()), true, false, false
	}
	return s.inParts()
}

// summaryAge is how long an idle session's summary may stay in memory. That covers a think, so that its next events need not read the disk.
const summaryAge = 2 * time.Minute

// evictSessions drops idle sessions from memory, and others that are over the replica's share of the budget. None is dirty.
//
// A session that has just been active has the first claim. It may have a commit in flight, and only its state
// in memory can show the reads at that commit's arrival. To evict any other costs only a read of the disk.
// One large session is more than a replica's share, so it may also have what the other replicas have left of theirs.
func (r *replica) evictSessions() {
	r.releaseLoaded()
	activeWithin := func(s *cachedSession, age time.Duration) bool {
		return s != nil && r.at.stamp.Time-s.Active().Time <= age
	}
	take := func(room *int, s *cachedSession) bool {
		bytes := s.MemoryBytes()
		if bytes > *room {
			return false
		}
		*room, s.charged = *room-bytes, s.loaded()
		r.keptBytes += int64(bytes)
		r.store.keptBytes.Add(int64(bytes))
		return true
	}
	forActive := int(r.store.share(r.store.MemoryBytes / sessionShare))
	forOthers := forActive
	for _, it := range r.sessions.items {
		if activeWithin(it.value, timing.KeepEnded) && it.value.MemoryBytes() <= forOthers {
			forOthers -= it.value.MemoryBytes()
		}
	}
	r.sessions.keep(func(_ readgate.ID, s **cachedSession) bool {
		if activeWithin(*s, timing.KeepEnded) {
			left := int(r.store.MemoryBytes/sessionShare - r.store.keptBytes.Load())
			return take(&forActive, *s) || take(&left, *s)
		}
		return activeWithin(*s, timing.IdleSessionAge) && take(&forOthers, *s) || activeWithin(*s, summaryAge) && (*s).unload() && take(&forOthers, *s)
	})
}

// releaseLoaded gives back the replica's part of both budgets, for when its sessions are evicted.
func (r *replica) releaseLoaded() {
	r.store.loadedBytes.Add(-r.loadedBytes)
	r.store.keptBytes.Add(-r.keptBytes)
	r.loadedBytes, r.keptBytes = 0, 0
}
