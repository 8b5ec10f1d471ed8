package oracle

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
func (r *record) names() event.Reach {
	if r.reach == nil {
		return event.Reach{}
	}
	return *r.reach
}

func (r *record) setNames(reach event.Reach) {
	if r.reach = nil; reach != (event.Reach{}) {
		r.reach = new(reach)
	}
}

// against says what r, with the reach of its page, makes of an old record once it is delivered.
func (r *record) against(old *record) (replaced, whole bool) {
	page, rest := r.names(), old.names()
	if !r.replaces(old) || page.Shallow && !rest.Shallow || page.After > rest.After {
		return false, false
	}
	whole = page.Through == "" || rest.Through != "" && page.Through >= rest.Through
	return whole || page.Through > rest.After, whole
}

func (r *record) replacesWhole(old *record) bool {
	_, whole := r.against(old)
	return whole
}

// cutReaches replaces each record that a page covers in part by the rest of it.
func (s *State) cutReaches(records []record, page *record) {
	for i := range records {
		old := &records[i]
		if replaced, whole := page.against(old); replaced && !whole {
			s.ended = append(s.ended, ended{record: *old, until: page.answered(), time: s.active.Time})
			rest := old.names()
			rest.After = page.names().Through
			old.setNames(rest)
			old.page = nil
		}
	}
}

// settled is for a read that has replaced what it can. It turns the reach of a page into that of its record.
func (r *record) settled() {
	reach := r.names()
	if r.requestID, r.page = 0, nil; reach.After == "" {
		r.began = 0
		return
	}
	r.page, reach.After = r.reach, ""
	r.setNames(reach)
}

// resumePages has each page that was recorded after a position, and is settled, replace what it now can.
func (s *State) resumePages(records []record, after readgate.Position) []record {
	for {
		i := slices.IndexFunc(records, func(r record) bool { return r.page != nil && r.first > after })
		if i < 0 {
			return records
		}
		page := records[i]
		page.reach, after = page.page, page.first
		records = s.replace(slices.Delete(records, i, i+1), page)
	}
}

// maxAwaitingProof is more pages than a client can ask for in the time that the proof of one takes.
const maxAwaitingProof = 256

// roomFor returns how many of a subject's records stay apart. A page that has been merged replaces nothing,
// so a listing has more room while an earlier page, which would replace something, has yet to be settled.
func roomFor(records []record) int {
	if !records[0].Listing {
		return maxPerSubject
	}
	if old := slices.IndexFunc(records, func(r record) bool { return r.decided != 0 }); old >= 0 {
		for i := range len(records) - 1 {
			if page := &records[i]; page.requestID != 0 && page.replaces(&records[old]) {
				return maxAwaitingProof
			}
		}
	}
	return maxPerSubject
}

// widen has a record reach all that another does too.
func (r *record) widen(other *record) {
	a, b := r.names(), other.names()
	both := event.Reach{After: min(a.After, b.After), Shallow: a.Shallow && b.Shallow}
	if a.Through != "" && b.Through != "" {
		both.Through = max(a.Through, b.Through)
	}
	r.setNames(both)
}

// reachFields codes the records' reaches. They are left out if there are none.
func (s *State) reachFields(c *wire.Codec) {
	present := false
	for p := range s.pages.all() {
		present = present || hasReach(p.records)
	}
	if c.Added(2, present) {
		for p := range s.pages.all() {
			codeReaches(c, p.records)
		}
	}
}

func hasReach(records []record) bool {
	return slices.ContainsFunc(records, func(r record) bool {
		return r.reach != nil || r.page != nil || r.undo != nil && hasReach(r.undo.replaced)
	})
}

func codeReaches(c *wire.Codec, records []record) {
	for i := range records {
		if r := &records[i]; r.Listing {
			wire.Optional(c, &r.reach)
			wire.Optional(c, &r.page)
			if r.undo != nil {
				codeReaches(c, r.undo.replaced)
			}
		}
	}
}
