package replica

import (
	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// A session is pruned if its state says so, or if its name has a tombstone: see tombstones.go.

// A cachedSession is a session's state in memory.
type cachedSession struct {
	session.State
	dirty    bool
	standing standing
	// charged is set once its memory is part of a budget, and unloading while there is no room for it: see loaded.go.
	charged, unloading bool
	passing            bool // see passing.go
	// storedBytes is what its record takes of the budget, or 0 if it has none.
	storedBytes int64
	place       place
	// page is no later than that of its latest record in the pages.
	page uint64
	// parts is set for a large session. Its State is then whole only if it is loaded.
	parts *parts
	keys  latestKeys
	// copies may be set if it has been forked; see copies.go.
	copies *keptCopies
}

// recordBytes returns what a session's record costs on disk.
func recordBytes(valueBytes int) int64 {
	const overheadBytes = 32
	return int64(valueBytes + overheadBytes)
}

// session returns a session's state, with all its events applied, and so its keys' outcomes stored.
//
// Events go on arriving in the backlog meanwhile. The state is therefore complete up to
// the replica's position only if that was read before the call. The caller ends with keepOrUnload.
func (r *replica) session(id readgate.ID, restored bool) *cachedSession {
	r.catchUp(id)
	s := r.findSession(id, restored, nil)
	r.loadParts(id, s)
	return s
}

// findSession returns a session as the cutoff leaves it. Whoever changes it must cache it as dirty.
// One that is not in memory is put in blank, unless that is nil.
func (r *replica) findSession(id readgate.ID, restored bool, blank *cachedSession) *cachedSession {
	s := r.cachedSession(id)
	found := s != nil
	if !found {
		if s = blank; s == nil {
			s = new(cachedSession)
		}
		found = r.readRecord(id, s)
	}
	r.applyCutoff(id, s)
	if found && s.loaded() && s.Empty() && s.Forgettable(r.cutoff) {
		s.forget()
		found = false
	}
	if found && s.Pruned() && s.Forgettable(r.cutoff) { // another replica may have only its tombstone, and must judge a reset alike
		r.markPruned(id, s)
		s.forget()
		found = false
	}
	if !found && restored {
		s.State = session.Lost()
	}
	return s
}

func (r *replica) cachedSession(id readgate.ID) *cachedSession {
	if s := r.sessions.get(id); s != nil {
		return *s
	}
	return nil
}

func (r *replica) applyCutoff(id readgate.ID, s *cachedSession) {
	if s.Active().Position <= r.cutoff.Position {
		r.loadParts(id, s)
		s.Prune(r.cutoff.Position)
	}
	//sim:plant loss-spares-empty-session false
	if s.Active().Position != 0 && r.gaps.prunes(&s.State) {
		s.Lose()
	}
}

// forget makes a session as good as new.
func (s *cachedSession) forget() {
	s.State = session.State{}
	if s.parts != nil {
		s.parts.rewrite = true
	}
}

// read fills in a session from its record.
func (s *cachedSession) read(record []byte, from place) error {
	c := wire.Reader(record)
	s.Fields(&c)
	s.keys.Fields(&c)
	s.place, s.storedBytes = from, recordBytes(len(record))+s.parts.bytes()
	return c.Finish()
}

func (r *replica) saveSessions() { saveSome(r, r.sessions.items) }

// saveSessionsGently is saveSessions for a caller that does not hold the mutex, and lets others have it in between. A long session takes a millisecond.
func saveSessionsGently(r *replica) {
	const sessionsPerLock = 64
	for next, more := 0, true; more; next += sessionsPerLock {
		more = false
		_ = r.with(func() { // a failure of the disk has been reported
			rest := r.sessions.items[min(next, len(r.sessions.items)):]
			saveSome(r, rest[:min(sessionsPerLock, len(rest))])
			more = len(rest) > sessionsPerLock
		})
	}
}

func saveSome(r *replica, sessions []item[*cachedSession]) {
	for _, it := range sessions {
		if it.value != nil && it.value.dirty {
			r.saveSession(it.id, it.value)
		}
	}
}

// saveSession puts a session in the batch, as the cutoff leaves it.
func (r *replica) saveSession(id readgate.ID, s *cachedSession) {
	r.applyCutoff(id, s)
	if s.Forgettable(r.cutoff) {
		r.deleteParts(id, s)
		r.writeRecord(id, s, nil)
		r.bury(id, s)
		if cached := r.sessions.get(id); cached != nil {
			*cached = nil // the next checkpoint drops the item
		}
		return
	}
	if len(s.keys.hashes) > maxLatestKeys*keyHashBytes {
		r.listKeys(id, s)
	}
	c := wire.Writer(r.saveParts(id, s))
	//sim:plant forgotten-keys insert s.keys = latestKeys{}
	s.keys.Fields(&c)
	r.writeRecord(id, s, c.Buffer())
	s.dirty = false
}
