package session

// A part is a subject of its own, so every rule for a shard's records holds for those of one question.
// This file has what differs:
//
//   - A part's record has the digest of its answer, once the read is settled. An answer can change back, so
//     the oldest read does not stand for the later ones. A record that stands for several answers is Mixed.
//   - A fetch or a write of the whole shard replaces the reads of its parts too. A part replaces only itself.
//   - An accepted write of a shard that the session has not seen whole advances the parts that it changes.

import (
	"iter"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// Mixed is the answer of a record that stands for reads with different answers. No question has it.
const Mixed readgate.Digest = "mixed"

// agree reports whether two records of one subject are known to have shown the same.
func (a *annex) agree(r, other *record) bool {
	return r.version == other.version && !r.isSearch() || a.answer(r) != "" && a.shown(r) == a.shown(other)
}

// shown returns a record's answer, without the occasion that a gateway adds to that of a shard's existence.
func (a *annex) shown(r *record) readgate.Digest {
	const digestBytes = 32 // SHA-256
	answer := a.answer(r)
	if len(answer) > digestBytes && a.subject(r).Question == readgate.Exists.Of("") {
		return answer[:digestBytes]
	}
	return answer
}

// mergeAnswer gives r the answer that it needs in order to stand for another record as well.
func (a *annex) mergeAnswer(r, other *record) {
	switch own, others := a.answer(r), a.answer(other); {
	case !r.part:
	case !a.agree(r, other) || others == Mixed:
		a.setAnswer(r, Mixed)
	case r.isSearch():
		r.version = max(r.version, other.version)
	case own == readgate.NoLineToTake, own == "" && others != readgate.NoLineToTake: // a take replaces only its own answer
		a.setAnswer(r, a.shown(other))
	case own != others: // with no occasion, it counts for every commit
		a.setAnswer(r, a.shown(r))
	}
}

// partsOf yields the records of a shard's parts, in order. Any other subject has none.
func (s *State) partsOf(shard readgate.Subject) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		if !s.parts || !shard.Whole() {
			return
		}
		for number := s.pages.find(shard); number <= len(s.pages.rest); number++ {
			p := s.pages.at(number)
			for _, i := s.span(p, shard); i < len(p.records); i++ {
				if r := &p.records[i]; !shard.Covers(s.subject(r)) || !yield(r) {
					return
				}
			}
		}
	}
}

// hasPart reports whether any record of a shard's parts matches.
func (s *State) hasPart(shard readgate.Subject, match func(*record) bool) bool {
	for r := range s.partsOf(shard) {
		if match(r) {
			return true
		}
	}
	return false
}

// endParts ends the records of a shard's parts that match.
func (s *State) endParts(shard readgate.Subject, how ending, match func(*record) bool) {
	var parts []readgate.Subject
	for r := range s.partsOf(shard) {
		if match(r) {
			parts = append(parts, s.subject(r))
		}
	}
	for _, part := range slices.Compact(parts) {
		s.edit(part, func(records []record) []record { return s.end(records, how, match) })
	}
}

// keepReplacedParts has a whole fetch that can be cancelled keep one record for the parts that it is about to replace.
// That is a read of the whole at their oldest version, which is stale whenever any of them is.
func (s *State) keepReplacedParts(fetch *record) {
	if !fetch.undoable {
		return
	}
	var parts []record
	for r := range s.partsOf(s.subject(fetch)) {
		if fetch.replaces(r) {
			parts = append(parts, *r)
		}
	}
	if whole := s.summary(parts); whole != nil {
		whole[0] = s.about(s.subject(fetch), whole[0])
		s.setAnswer(&whole[0], "")
		s.setReplaced(fetch, append(whole, s.replaced(fetch)...))
	}
}

// advanceParts replaces the validated reads of each part that a commit has changed with a read of its new answer (rule 5).
// The new read has had a decision only if those that it replaces have.
func (s *State) advanceParts(at readgate.Position, d *event.Decision, validated func(*record) bool) {
	for _, part := range d.Advanced {
		next := s.about(part.Subject, record{version: at, first: at, last: at, decided: at, fetched: part.Permits})
		s.setAnswer(&next, part.Answer)
		next.heldFrom = s.earliestHeld(part.Subject, s.recordsOf(part.Subject))
		superseded := func(r *record) bool { return validated(r) || r.written() && s.answer(r) == part.Before }
		s.addGrounds(&next, s.groundsAmong(d, part.Subject, buildsOn, func(r *record) bool { return r.part == next.part && superseded(r) }))
		written := byWrite(s, part.Subject, at)
		s.edit(part.Subject, func(records []record) []record {
			if slices.ContainsFunc(records, func(r record) bool { return superseded(&r) && r.decided == 0 }) {
				next.decided = 0
			}
			return s.end(records, written, superseded)
		})
		s.insert(next)
	}
}

// noteParts sets s.parts for a state that has been read back.
func (s *State) noteParts() {
	s.parts = false
	for p := range s.pages.all() {
		for i := range p.records {
			s.parts = s.parts || p.records[i].part
		}
	}
}
