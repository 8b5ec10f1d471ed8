package partition

import (
	"readgate"
	"readgate/internal/pebbledb"
	"readgate/internal/session"
)

// A cachedSession is a session's state in memory, and what the database has of it.
type cachedSession struct {
	session.State
	dirty bool
	onDisk
}

type onDisk struct {
	table      table // 0 if there is no record
	valueBytes int
}

// sessionOverheadBytes is what a session costs on disk besides its value.
const sessionOverheadBytes = 32

// cost returns what a record takes of the budget for sessions. A pruned name takes nothing.
func (d onDisk) cost() int64 {
	if d.table != sessions {
		return 0
	}
	return int64(d.valueBytes + sessionOverheadBytes)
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
		found = r.known.mayHave(id) && (r.readSession(sessions, id, s) || r.readSession(prunedNames, id, s))
	}
	if found && s.Prune(r.cutoff) {
		s, found = &cachedSession{onDisk: s.onDisk}, false
	}
	if !found && restored {
		s.State = session.Lost()
	}
	return s
}

func (r *replica) readSession(t table, id readgate.ID, into *cachedSession) bool {
	value, found, err := pebbledb.Get(r.reader(), r.key(t, id[:]...))
	if found = r.check(err) && found && r.decode(value, into); found {
		into.onDisk = onDisk{t, len(value)}
	}
	return found
}

// saveSession puts a session in the batch, as the cutoff leaves it.
func (r *replica) saveSession(id readgate.ID, s *cachedSession) {
	if s.Prune(r.cutoff) {
		r.unstore(id, s, 0)
		delete(r.sessions, id)
		return
	}
	t := sessions
	if s.Pruned() {
		t = prunedNames
	}
	if s.table == 0 {
		r.known.add(id)
	}
	r.unstore(id, s, t)
	s.dirty, s.onDisk = false, onDisk{t, r.put(t, id, s)}
	r.at.sessionBytes += s.cost()
}

// unstore takes a session's record off the books, and deletes it unless it is about to be overwritten.
func (r *replica) unstore(id readgate.ID, s *cachedSession, next table) {
	if r.at.sessionBytes -= s.cost(); s.table != 0 && s.table != next {
		r.delete(r.key(s.table, id[:]...))
	}
}
