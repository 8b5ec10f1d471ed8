package replica

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
)

// A parent is often forked many times between two of its events. So what a fork copies stays with the session, even while that is not loaded.

// keptCopies are what a view to copy has shown after some event of its session. They are never changed.
type keptCopies struct {
	after  readgate.Position
	view   session.View // which has no reads
	copies *event.Handoff
}

// takeCopies replaces a view's reads by their copies.
func takeCopies(v *View) {
	v.Handoff = new(event.Handoff)
	v.Handoff.Plain, v.Handoff.Copies = event.SplitCopies(v.Copies())
	for i := range v.Handoff.Copies { // or it would keep all the session's names
		v.Handoff.Copies[i].Subject = v.Handoff.Copies[i].Subject.Clone()
	}
	v.Reads, v.Grounds = nil, nil
}

// mayKeepCopies reports whether a query is for the copies of a session's present state, and for nothing else.
func (q *viewQuery) mayKeepCopies(v *View, s *cachedSession) bool {
	return q.ToCopy && q.Arrival(v.At) >= s.Active().Position && s.Active().Position != 0 && !s.Pruned()
}

// showKeptCopies fills in a view if the session has had no event since the last such one, and reports whether it has.
func (q *viewQuery) showKeptCopies(v *View, s *cachedSession) bool {
	//sim:plant fork-of-an-earlier-state false 3
	if !q.mayKeepCopies(v, s) || s.copies == nil || s.copies.after != s.Active().Position {
		return false
	}
	//sim:probe kept copies shown
	v.View, v.Handoff = s.copies.view, s.copies.copies
	return true
}

// keepCopies follows a view that has been filled in. Only plain copies are worth keeping, and small enough.
func (q *viewQuery) keepCopies(r *replica, v *View, s *cachedSession) {
	if q.mayKeepCopies(v, s) && session.IsWorthPacking(v.Handoff.Plain.Len()) && len(v.Handoff.Copies) <= v.Handoff.Plain.Len() {
		s.copies, *r.sessions.put(q.Session) = &keptCopies{s.Active().Position, v.View, v.Handoff}, s
	}
}

// MemoryBytes is State.MemoryBytes, with any copies.
func (s *cachedSession) MemoryBytes() int {
	if s.copies == nil {
		return s.State.MemoryBytes()
	}
	const bytesPerOther = 256
	return s.State.MemoryBytes() + len(s.copies.copies.Plain) + bytesPerOther*len(s.copies.copies.Copies)
}
