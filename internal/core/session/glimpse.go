package session

import (
	"readgate"
	"readgate/internal/core/event"
)

// maxKeptGlimpse is the longest page whose reads a pruned session keeps. It keeps any only for the sake of a reset that is
// in doubt (see prune.go), and a consumer of the whole feed would add and drop thousands a second on each replica.
const maxKeptGlimpse = 16

// Glimpse records the versions that a page of the feed of changes shows. Each is a read like a HEAD.
func (s *State) Glimpse(h *event.Header, at readgate.Position, g *event.Glimpse) {
	s.advance(h, at)
	s.changed = at
	if g.First != 0 && g.First <= s.resetFrom { // the memory that asked has ended
		return
	}
	if s.pruned && len(g.Shown) > maxKeptGlimpse {
		s.Lose()
		return
	}
	for _, shown := range g.Shown {
		//sim:plant unrecorded-change skip
		s.glimpse(at, g.AsOf, shown)
	}
	s.enforceLimit(h.MaxReads)
}

// glimpse adds a read that replaces nothing and permits no write. What it shows was current at asOf.
func (s *State) glimpse(at, asOf readgate.Position, shown event.Fact) {
	r := s.about(shown.Subject, record{version: shown.Version, first: asOf, last: at, refetched: s.isRefetched(shown.Subject)})
	s.setAnswer(&r, shown.Answer)
	outlasted := func(old *record) bool { return s.outlasts(&r, old) }
	// Many answers may show one version. Were each a record, a fetch would be merged with them and replace nothing.
	s.edit(shown.Subject, func(records []record) []record { return s.end(records, at, outlasted) })
	s.insert(r)
}

// outlasts reports whether a new glimpse says all that an older record does, and will count for at least as long.
func (a *annex) outlasts(r, old *record) bool {
	return old.version == r.version && a.answer(old) == a.answer(r) && !old.fetched && !old.doubted && !old.written() && old.requestID == 0 && !old.undoable
}
