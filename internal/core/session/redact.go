package session

// A session keeps some text of the shards that it has read: a question may be a heading or a whole line, and a holding has the
// session's merged changes. Once such a shard has been purged, a glimpse that Redacts takes all of that out.
//
// A read of the whole shard at version 0 takes the place of the session's reads of it. That is stale whatever they showed, and whatever
// an undone fetch could bring back. It permits nothing, and only a fetch that follows a further rejection replaces it.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// Quotes calls visit for each piece of a shard's text that the session stores, with a version that is no later than the text's.
func Quotes(s *State, visit func(shard string, version readgate.Position)) {
	s.eachStored(func(r *record) { quotesOfRecord(&s.annex, r, visit) })
	ofFact := func(f event.Fact) {
		if f.Subject.Quotes() {
			visit(f.Subject.Name, f.Version)
		}
	}
	if f := s.forgiven(); f != nil {
		for _, read := range f.reads {
			ofFact(read.Fact)
		}
	}
	for _, f := range s.implied {
		ofFact(f.Fact)
	}
	if o := s.offer; o != nil && o.until == 0 {
		for _, shown := range o.Shown {
			ofFact(shown)
		}
	}
}

// QuotesOfCompact is Quotes for a Compact, whose pack has no text.
func QuotesOfCompact(c *Compact, visit func(shard string, version readgate.Position)) {
	Quotes(&c.state, visit)
}

func quotesOfRecord(a *annex, r *record, visit func(shard string, version readgate.Position)) {
	subject, h := a.subject(r), a.holding(r)
	if subject.Quotes() {
		visit(subject.Name, r.version)
	}
	if h == nil {
		return
	}
	if h.Own != "" {
		visit(subject.Name, h.Wrote)
	}
	for _, text := range append([]event.Text{h.Text}, h.Earlier...) {
		if text.Edits != "" || text.Refused != 0 {
			visit(subject.Name, text.Version)
		}
	}
}

func redactAll(s *State, h *event.Header, at readgate.Position, shards []event.Fact) {
	s.advance(h, at)
	s.changed = at
	for _, purged := range shards {
		redact(s, at, purged.Subject.Name)
	}
}

// redact leaves a session as it is if that stores none of the shard's text, as when another replica has asked first.
func redact(s *State, at readgate.Position, shard string) {
	quoted := false
	Quotes(s, func(name string, _ readgate.Position) { quoted = quoted || name == shard })
	if !quoted {
		return
	}
	//sim:probe session redacted
	redactRecords(s, at, shard)
	whole := event.Fact{Subject: readgate.Subject{Name: shard}.Clone()}
	quotes := func(f event.Fact) bool { return f.Subject.Name == shard && f.Subject.Quotes() }
	if f := s.forgiven(); f != nil {
		next := *f
		next.reads = slices.Clone(f.reads)
		for i := range next.reads {
			if read := &next.reads[i]; quotes(read.Fact) {
				read.Fact, read.asOf, read.told, read.reserve = whole, 0, false, nil // or a read of the whole from the same position would hide it
			}
		}
		s.lastForgiven = &next
	}
	for i := range s.implied {
		if quotes(s.implied[i].Fact) {
			s.implied[i].Fact = whole
		}
	}
	// A commit in flight is then judged as by a replica that has just read the session back.
	s.offer, s.ended, s.floor = nil, nil, at
	compactAnnex(s, 0)
}

func redactRecords(s *State, at readgate.Position, shard string) {
	var kept pages
	standIn, quoted := record{first: at, last: at}, false
	note := func(r *record) { quotesOfRecord(&s.annex, r, func(string, readgate.Position) { quoted = true }) }
	for p := range s.pages.all() {
		for i := range p.records {
			r := &p.records[i]
			if r.listing || s.subject(r).Name != shard {
				kept.first.records = append(kept.first.records, *r)
				continue
			}
			note(r)
			s.eachReplaced(p.records[i:i+1], note)
			standIn.first = min(standIn.first, cmp.Or(r.first, r.last))
			standIn.heldFrom = min(cmp.Or(standIn.heldFrom, standIn.first), standIn.first, cmp.Or(r.held(), r.last))
		}
	}
	if !quoted {
		return
	}
	s.pages = kept
	s.split(0)
	s.subjects = s.countSubjects()
	//sim:plant redaction-ends-the-reads skip
	s.insert(s.about(readgate.Subject{Name: shard}, standIn))
}
