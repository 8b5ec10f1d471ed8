package replica

import (
	"bytes"

	"readgate"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// With a name for each task, most sessions whose past is asked for have none. A replica can tell so from
// its filters, and applies no event for that. The session then costs it no more than it costs the others.

var emptyState = wire.Marshal(new(session.State))

// Empty reports whether the session is as if it had had no event.
func (p *Past) Empty() bool { return bytes.Equal(p.State, emptyState) && len(p.Events) == 0 }

// EmptyPast returns a session's past if that is empty, or reports false.
func (a AtHand) EmptyPast(request PastRequest) (past Past, ok bool) {
	if a.store.Directory.Map() == nil { // the leader may answer a new node before it has one
		return past, false
	}
	if r := a.current(request.Session, request.AtLeast); r != nil {
		return emptyPast(r, request)
	}
	return past, false
}

// serveEmptyPast answers a node of the last release. Later ones ask with their calls for Contents.
func (a AtHand) serveEmptyPast(request *PastRequest, answer func(wire.Message, error)) {
	past, ok := a.EmptyPast(*request)
	if !ok {
		past = Past{}
	}
	answer(&past, nil)
}

// emptyPast returns the past from before a session's first event, if that is late enough and the
// event is still in the backlog or has yet to come. It reports false if it would have to read a file.
func emptyPast(r *replica, request PastRequest) (past Past, ok bool) {
	id := request.Session
	err := r.with(func() {
		r.expectSession(id)
		//sim:plant known-session-taken-for-new false 2 3
		if !givesPasts(r) || r.cachedSession(id) != nil || r.mayHaveRecord(id) {
			return
		}
		past = Past{At: r.position(), State: emptyState, KeysListed: r.listsAllKeys(id)}
		first, found := firstInBacklog(r, id)
		if found {
			past.At = min(past.At, first.Position-1)
		}
		// A first event that was placed in a quarantine prunes its session, also if that has been lifted since.
		if past.At < request.AtLeast || first.restored || !found && mayYetBeQuarantined(r) {
			return
		}
		name := r.probeName(id, new(cachedSession))
		ok = name.standing == standing{known: true}
	})
	return past, ok && err == nil
}

// firstInBacklog returns a session's oldest event there. The caller holds the replica's mutex.
func firstInBacklog(r *replica, id readgate.ID) (first deferred, found bool) {
	r.store.backlogs.Lock()
	newest, entries := r.backlog.buckets[bucketOf(id)].newest, r.backlog.entries
	r.store.backlogs.Unlock()
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.events = chainOf(w.events[:0], entries, newest)
	for i := range w.events {
		if w.events[i].Owner == id {
			first, found = w.events[i], true
		}
	}
	return first, found
}
