package session

// An agent's plan may rest on what another agent read and told it, or on its own summary of what it once read.
// Its launcher then has those reads copied, or kept through a reset. Either way the agent has no more than
// hearsay of the content, so such a read counts at its original version, replaces nothing, and permits no write.

import (
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// Names reports whether a sorted list of shards and listings includes a subject. A part is included
// with its shard, and a search with its prefix.
func Names(list []readgate.Subject, subject readgate.Subject) bool {
	subject.Question = ""
	_, found := slices.BinarySearchFunc(list, subject, readgate.Subject.Compare)
	return found
}

// Copies returns the reads to give another session, so that it is stale whenever one of this session's
// reads is. That takes only the oldest read of each subject, each different answer of a part, and each search.
func (v *View) Copies() (copies []event.Copy) {
	copies = slices.Grow(copies, len(v.Reads))
	for i := range v.Reads {
		r := &v.Reads[i]
		next := event.Copy{Subject: r.Subject, Version: r.Version, AsOf: r.AsOf, Answer: r.Answer, Empty: r.Fact && r.Listing, Reserve: r.Reserve}
		//sim:plant copy-is-newest insert if n := len(copies) - 1; n >= 0 && copies[n].Subject == r.Subject { copies = copies[:n] }
		if len(copies) == 0 || !standsFor(&copies[len(copies)-1], &next) {
			copies = append(copies, next)
		}
	}
	return copies
}

// standsFor reports whether a copy is stale whenever a later one is, and takes as much to replace.
// An older search is not, even with the same answer: it excuses more of the receiving session's own writes.
func standsFor(old, next *event.Copy) bool {
	return old.Subject == next.Subject && old.Answer == next.Answer && old.Empty == next.Empty && (old.Reserve == nil || next.Reserve != nil && *old.Reserve == *next.Reserve) &&
		(old.Subject.Question == "" || old.Answer != "" && !old.Subject.IsSearch() || old.Version == next.Version)
}

// adopt adds the reads that a fork or a join copies into the session. No commit of this session has been checked against them.
func (s *State) adopt(at readgate.Position, d *event.Decision) {
	h := d.Handoff
	s.changed, s.inherited = at, max(s.inherited, h.Inherited)
	//sim:plant pruning-does-not-spread false
	if h.Pruned {
		s.Lose()
	}
	if !adoptPlain(s, at, d) {
		s.Lose()
	}
	for i := range h.Copies {
		adoptCopy(s, at, d, &h.Copies[i])
	}
}

// recordOfCopy returns that of a copy which came at a position, without its subject.
func recordOfCopy(at, version, asOf readgate.Position) record {
	//sim:plant copy-permits insert return record{version: version, first: asOf, last: at, fetched: true}
	return record{version: version, first: asOf, last: at}
}

// adoptPlain reports whether the plain copies are well formed. In a session with no record they need no search for their places.
func adoptPlain(s *State, at readgate.Position, d *event.Decision) bool {
	copies := d.Handoff.Plain
	if s.subjects > 0 || copies == nil {
		return copies.Each(func(c *event.PlainCopy) {
			adoptCopy(s, at, d, &event.Copy{Subject: readgate.Subject{Name: borrow(c.Name)}, Version: c.Version, AsOf: c.AsOf})
		})
	}
	records := make([]record, 0, copies.Len())
	s.labels = slices.Grow(s.labels, cap(records)*usualLabelBytes/usualRecords)
	ok := copies.Each(func(c *event.PlainCopy) {
		records = append(records, s.about(readgate.Subject{Name: borrow(c.Name)}, recordOfCopy(at, c.Version, c.AsOf)))
	})
	s.pages, s.subjects, s.limitBytes = pages{first: page{records: records}}, len(records), 2*s.annexBytes()+slackBytes
	s.split(0)
	return ok
}

func adoptCopy(s *State, at readgate.Position, d *event.Decision, c *event.Copy) {
	r := s.about(c.Subject, recordOfCopy(at, c.Version, c.AsOf))
	s.setAnswer(&r, c.Answer)
	if c.Empty {
		s.setNames(&r, noNames(c.Subject.Name))
	}
	if d.View < s.reset { // its gateway did not know of that reset
		s.inherit(&r, s.reset)
	}
	if c.Reserve != nil {
		s.adoptReserve(r, c)
		return
	}
	// Each child that joins its parent brings back the reads that it got at the fork. If each copy had its
	// own record, the subject would run out of room, and they would be merged with the parent's own fetches.
	records := s.recordsOf(c.Subject)
	if i := slices.IndexFunc(records, func(old record) bool { return s.sameCopy(&old, &r) }); i >= 0 {
		records[i].last = at
	} else {
		s.insert(r)
	}
}

// sameCopy reports whether the record differs from a new copy in nothing but the position at which it came.
func (a *annex) sameCopy(r, other *record) bool {
	return r.first == other.first && r.version == other.version && a.answer(r) == a.answer(other) && a.names(r) == a.names(other) &&
		!a.isReserve(r) && r.decided == 0 && r.requestID == 0 && !r.fetched && !r.undoable
}
