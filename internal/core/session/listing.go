package session

// A listing comes in pages, and each page is a record of its whole prefix. A new listing replaces
// an old one only as far as its pages have come (rule 10). So a record has a reach: the names that
// the session has yet to be shown again. It starts at the first name, and ends where the record's page did.
//
// A delivered page that begins no later than an old record's reach replaces the record, and leaves
// in its place a copy with the rest of that reach, if any is left. So a commit in flight and a
// cancellation find the old record where they would for a shard.
//
// Pages that different nodes serve may be settled out of order. So the record of a later page keeps
// what that page covered, and replaces again whenever an earlier one has been settled.
//
// Only a page's receipt says where it ended. Without one the record reaches to the last name.

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// names returns the record's reach. That of a shard's record is everything.
func (a *annex) names(r *record) event.Reach {
	if reach := a.extra(r).reach; reach != nil {
		return *reach
	}
	return event.Reach{}
}

func (a *annex) setNames(r *record, names event.Reach) {
	var reach *event.Reach
	if names != (event.Reach{}) {
		reach = new(names)
	}
	a.setReach(r, reach, a.extra(r).page)
}

func (a *annex) forgetPage(r *record) { a.setReach(r, a.extra(r).reach, nil) }

// against reports whether r, once it is delivered, replaces an old record, and whether it covers
// all of that record's reach. r must still have the reach of its own page.
func (a *annex) against(r, old *record) (replaced, whole bool) {
	page, rest := a.names(r), a.names(old)
	if !r.replaces(old) || page.Shallow && !rest.Shallow || page.After > rest.After {
		return false, false
	}
	whole = page.Through == "" || rest.Through != "" && page.Through >= rest.Through
	return whole || page.Through > rest.After, whole
}

func (a *annex) replacesWhole(r, old *record) bool {
	_, whole := a.against(r, old)
	return whole
}

// cutReaches shortens the reach of each record that a page covers only in part, to the names after that page.
func (s *State) cutReaches(records []record, how ending) {
	page := how.by
	for i := range records {
		old := &records[i]
		if replaced, whole := s.against(page, old); replaced && !whole {
			s.endOne(old, how)
			rest := s.names(old)
			rest.After = s.names(page).Through
			s.setNames(old, rest)
			s.forgetPage(old)
		}
	}
}

// settled marks a read as settled, once it has replaced what it can. Until then the record of a listing's later page has
// only that page's names as its reach. From now on the reach starts at the first name, and extra.page has the page's own.
func (a *annex) settled(r *record) {
	reach := a.names(r)
	if r.requestID = 0; reach.After == "" {
		if a.forgetPage(r); !r.feed {
			r.began = 0
		}
		return
	}
	a.setReach(r, nil, a.extra(r).reach)
	reach.After = ""
	a.setNames(r, reach)
}

// resumePages has each page that was recorded after a position, and is settled, replace what it now can.
func (s *State) resumePages(records []record, after readgate.Position) []record {
	for {
		i := slices.IndexFunc(records, func(r record) bool {
			return (s.extra(&r).page != nil || r.feed && r.requestID == 0) && r.first > after
		})
		if i < 0 {
			return records
		}
		page := records[i]
		s.setReach(&page, s.extra(&page).page, nil)
		after = page.first
		records = s.replace(slices.Delete(records, i, i+1), page, s.active.Position) // its own receipt is gone, and may have had a renewal
	}
}

// maxAwaitingProof is more pages than a client can ask for in the time that the proof of one takes.
const maxAwaitingProof = 256

// roomFor returns how many records a subject may have before some are merged. A page that has been merged replaces
// nothing, so a listing has more room while an earlier page, which would replace something, has yet to be settled.
func roomFor(records []record) int {
	if !records[0].listing {
		return maxPerSubject
	}
	if old := slices.IndexFunc(records, func(r record) bool { return r.decided != 0 || r.feed }); old >= 0 {
		for i := range len(records) - 1 {
			if page := &records[i]; page.requestID != 0 && page.replaces(&records[old]) {
				return maxAwaitingProof
			}
		}
	}
	return maxPerSubject
}

// widen extends a record's reach to cover another's too.
func (s *State) widen(r, other *record) {
	a, b := s.names(r), s.names(other)
	both := event.Reach{After: min(a.After, b.After), Shallow: a.Shallow && b.Shallow}
	if a.Through != "" && b.Through != "" {
		both.Through = max(a.Through, b.Through)
	}
	s.setNames(r, both)
}

// reachFields codes the records' reaches. They are left out if there are none.
func (s *State) reachFields(c *wire.Codec) {
	present := false
	for p := range s.pages.all() {
		present = present || s.hasReach(p.records)
	}
	if c.Added(2, present) {
		for p := range s.pages.all() {
			s.codeReaches(c, p.records)
		}
	}
}

func (a *annex) hasReach(records []record) bool {
	for i := range records {
		if x := a.extra(&records[i]); x.reach != nil || x.page != nil || a.hasReach(x.replaced) {
			return true
		}
	}
	return false
}

func (a *annex) codeReaches(c *wire.Codec, records []record) {
	for i := range records {
		if r := &records[i]; r.listing {
			x := a.extra(r)
			wire.Optional(c, &x.reach)
			wire.Optional(c, &x.page)
			a.setReach(r, x.reach, x.page)
			a.codeReaches(c, x.replaced) // which nothing shares while they are read
		}
	}
}
