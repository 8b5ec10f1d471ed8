package session

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// maxKeptGlimpse is the longest page of changes whose reads a pruned session keeps. Such a session keeps
// reads only because a reset may turn out to have arrived before them; see prune.go. Without this limit,
// one that follows the whole feed would have each replica add and drop thousands of records a second.
const maxKeptGlimpse = 16

// Glimpse records the versions that a page of the feed of changes shows, or a refusal. Each is a read like a HEAD.
func (s *State) Glimpse(h *event.Header, at readgate.Position, g *event.Glimpse) {
	s.advance(h, at)
	if g.Implied && s.hold(g) {
		return
	}
	var intact readgate.Position
	if g.Refusal {
		intact = s.IntactSince()
	}
	s.changed = at
	if g.First != 0 && g.First <= s.resetFrom { // the page was asked for before the latest reset
		return
	}
	if s.pruned && len(g.Shown) > maxKeptGlimpse {
		s.Lose()
		return
	}
	for _, told := range g.Ends {
		s.endFacts(told.Subject, byAnswer(nil, at), func(old *record) bool { return old.first == told.AsOf && old.last <= g.AsOf })
	}
	for _, shown := range g.Shown {
		if g.Refusal {
			s.refuse(at, intact, g, shown)
			continue
		}
		//sim:plant unrecorded-change skip
		s.glimpse(at, g.AsOf, shown, g.KeepsOffer)
	}
	s.enforceLimit(h.MaxReads)
}

// glimpse adds a read that replaces nothing and permits no write. What it shows was current at asOf.
func (s *State) glimpse(at, asOf readgate.Position, shown event.Fact, keepsOffer bool) {
	r := s.about(shown.Subject, record{version: shown.Version, first: asOf, last: at, refetched: s.isRefetched(shown.Subject)})
	s.setAnswer(&r, shown.Answer)
	s.beginHolding(&r, false)
	outlasted := func(old *record) bool {
		return s.outlasts(&r, old) && (!keepsOffer || s.echoOf(s.offerFor(at, at), old) != confirmed)
	}
	if keepsOffer && s.version >= 10 && s.holding(&r) != nil { // a page of the feed has no text, but it may stand for a read that had
		hadText := func(old record) bool { return outlasted(&old) && (s.holding(&old) == nil || !s.holding(&old).Bare) }
		s.markBare(&r, !slices.ContainsFunc(s.recordsOf(shown.Subject), hadText))
	}
	// Many answers may show one version. If each kept its record, the subject would run out of room,
	// and a real fetch would be merged with them and replace nothing.
	s.edit(shown.Subject, func(records []record) []record { return s.end(records, byAnswer(&r, at), outlasted) })
	s.insert(r)
}

// outlasts reports whether a new glimpse says all that an older record does, and will count for at least as long.
func (a *annex) outlasts(r, old *record) bool {
	return old.version == r.version && a.answer(old) == a.answer(r) && !old.fetched && !old.doubted && !old.written() && old.requestID == 0 && !old.undoable
}
