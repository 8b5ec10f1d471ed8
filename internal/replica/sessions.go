package replica

import (
	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/storage/pebbledb"
)

// A session is pruned if its state says so, or if its name has a fingerprint.
//
// A fingerprint is all that is left of a pruned session a while later. There is no bound on
// their number, so only a view or a reset looks for one. Other events are applied to a new
// state without looking, and that state does not count until a reset removes the fingerprint.

// A cachedSession is a session's state in memory.
type cachedSession struct {
	session.State
	dirty bool
	// unmarked is set once its name is known to have no fingerprint.
	unmarked bool
	// storedBytes is what its record takes of the budget, or 0 if it has none.
	storedBytes int64
}

// recordBytes returns what a session's record costs on disk.
func recordBytes(valueBytes int) int64 {
	const overheadBytes = 32
	return int64(valueBytes + overheadBytes)
}

// session returns a session's state, with all its events applied, and so its keys' outcomes stored.
func (r *replica) session(id readgate.ID, restored bool) *cachedSession {
	r.catchUp(bucketOf(id))
	return r.loadSession(id, restored)
}

// loadSession returns a session as the cutoff leaves it. Whoever changes it must cache it as dirty.
func (r *replica) loadSession(id readgate.ID, restored bool) *cachedSession {
	s, found := r.sessions[id]
	if !found {
		s = new(cachedSession)
		found = r.stored.mayHave(id) && r.readSession(id, s)
	}
	if s.Prune(r.cutoff.Position); found && s.Empty() && s.Forgettable(r.cutoff) {
		s, found = &cachedSession{storedBytes: s.storedBytes}, false
	}
	if !found && restored {
		s.State = session.Lost()
	}
	return s
}

func (r *replica) readSession(id readgate.ID, into *cachedSession) bool {
	value, found, err := pebbledb.Get(r.reader(), r.key(sessions, id[:]...))
	if found = r.check(err) && found && r.decode(value, into); found {
		into.storedBytes = recordBytes(len(value))
	}
	return found
}

// saveSession puts a session in the batch, as the cutoff leaves it.
func (r *replica) saveSession(id readgate.ID, s *cachedSession) {
	r.at.sessionBytes -= s.storedBytes
	if s.Prune(r.cutoff.Position); s.Forgettable(r.cutoff) {
		if r.delete(r.key(sessions, id[:]...)); s.Pruned() {
			//sim:probe fingerprint of a session made
			r.setFingerprint(prunedNames, id)
		}
		delete(r.sessions, id)
		return
	}
	if s.storedBytes == 0 {
		r.stored.add(id)
	}
	s.dirty, s.storedBytes = false, recordBytes(r.put(sessions, id, s))
	r.at.sessionBytes += s.storedBytes
}

// marked reports whether a session's name has a fingerprint.
func (r *replica) marked(id readgate.ID, s *cachedSession) bool {
	s.unmarked = s.unmarked || !r.hasFingerprint(prunedNames, id)
	return !s.unmarked
}

// unmark readies a session for a reset, by moving any fingerprint into its state.
func (r *replica) unmark(id readgate.ID, s *cachedSession) {
	if r.marked(id, s) {
		//sim:probe fingerprint reset
		s.State, s.unmarked = session.Lost(), true
		key := r.key(prunedNames, id[:]...)
		// Before format 4 it was a whole state, whose last reset may be recent enough to refuse this one.
		if old, _, err := pebbledb.Get(r.reader(), key); r.check(err) && len(old) > 0 {
			r.decode(old, &s.State)
		}
		r.delete(key)
	}
}

func (r *replica) setFingerprint(t table, id readgate.ID) {
	r.fingerprints.add(id)
	r.set(r.key(t, id[:]...), nil)
}

func (r *replica) hasFingerprint(t table, id readgate.ID) bool {
	if !r.fingerprints.mayHave(id) {
		return false
	}
	_, found, err := pebbledb.Get(r.reader(), r.key(t, id[:]...))
	return r.check(err) && found
}
