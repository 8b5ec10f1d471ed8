package replica

import "sync"

// Questions about a session come in bursts: an agent whose gateway lacks it commits, and then reads several shards.
// So the last few sessions that did not fit the budget stay loaded too, and each is loaded once for its burst.

// passingShare gives their part of the budget for loaded sessions.
const passingShare = 4

// passers are those sessions, oldest first. Its mutex is taken after a replica's, and others are only tried.
type passers struct {
	mu    sync.Mutex
	queue []passer
	bytes int64
}

type passer struct {
	of      *replica
	session *cachedSession
	bytes   int64
}

// admit makes room for a session that its parts make up, and reports whether it could. The caller holds the mutex of its replica.
func (all *passers) admit(next passer, maxBytes int64) bool {
	if next.bytes > maxBytes {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for all.bytes+next.bytes > maxBytes {
		oldest := all.queue[0]
		if oldest.of == next.of {
			oldest.leave()
		} else if oldest.of.mu.TryLock() {
			oldest.leave()
			oldest.of.mu.Unlock()
		} else {
			all.queue = append(all.queue[1:], oldest) // or a busy replica would hold up all others
			return false
		}
		all.queue[0] = passer{}
		all.queue, all.bytes = all.queue[1:], all.bytes-oldest.bytes
	}
	all.queue, all.bytes, next.session.passing = append(all.queue, next), all.bytes+next.bytes, true
	return true
}

func (p passer) leave() {
	if s := p.session; s.passing && !s.charged {
		//sim:probe passing session unloaded
		s.unload()
	}
}
