package session

// A search is a listing with a question, so it is a subject of its own, and only the same search replaces it.
// Like a listing's, its version is the position at which it was answered. This file has what differs:
//
//   - A search is recorded after it has run, since only then is it known which shards it shows.
//     Each of those has a record like that of a HEAD.
//   - If two records have the same answer, the later stands for both, since it excuses fewer of the session's own writes.

import "readgate/internal/core/event"

func (r *record) isSearch() bool { return r.listing && r.part }

// backdate gives a new record what a search has found at an earlier position.
func (s *State) backdate(r *record, read *event.Read) {
	if r.version = read.Version; !r.isSearch() {
		//sim:plant hit-current-when-recorded skip
		r.first = read.FoundAt
		return
	}
	if s.setAnswer(r, read.Answer); r.feed {
		r.began = read.Began + 1
	}
	s.inherit(r, s.reset)
}

func (s *State) countSearches() (n int) {
	for p := range s.pages.all() {
		for i := range p.records {
			if r := &p.records[i]; r.isSearch() && !r.feed && (i == 0 || !s.sameSubject(r, &p.records[i-1])) {
				n++
			}
		}
	}
	return n
}
