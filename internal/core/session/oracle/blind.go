package oracle

// An append, an add and a take need no read, but their outcomes can tell a session something.
// Each such fact is an ordinary record that permits no write:
//
//   - "This add breaks a bound" and "no line has this text" are parts of their shard.
//   - "This folder is empty" is a listing that reaches no name, so the first page of any other replaces it.
//   - "You have taken this shard", when its content can no longer be shown, is like a HEAD.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
)

// noNames is a reach that no page has, since every name is longer than its folder's.
func noNames(prefix string) event.Reach { return event.Reach{Through: prefix, Shallow: true} }

// isFact reports whether the record stands for nothing but answers to an operation, so that repeating that replaces it.
func (r *record) isFact() bool {
	if r.Question == "" {
		return r.reach != nil && r.Name != "" && *r.reach == noNames(r.Name)
	}
	kind, _ := r.Question.Split()
	return kind == readgate.Bounds || r.answer == readgate.NoLineToTake
}

// learn records the fact of the outcome at a position. It replaces the same fact, if that was told no later.
func (s *State) learn(at readgate.Position, read *event.Read) {
	fact, outcome := read.Fact, read.Outcome
	r := record{Subject: fact.Subject, version: cmp.Or(fact.Version, outcome), first: outcome, last: at, answer: fact.Answer}
	if r.Listing {
		r.setNames(noNames(r.Name))
		s.inherit(&r, max(s.reset, read.Inherited))
	}
	s.endFacts(r.Subject, at, func(old *record) bool { return old.last <= outcome || old.first == outcome })
	s.insert(r)
}

func (s *State) endFacts(subject readgate.Subject, at readgate.Position, match func(*record) bool) {
	s.edit(subject, func(records []record) []record {
		return s.end(records, at, func(r *record) bool { return r.isFact() && match(r) })
	})
}

// wroteBlind applies what is particular to an accepted commit's blind operations.
func (s *State) wroteBlind(at readgate.Position, b *event.Blind, validated func(*record) bool) {
	for _, subject := range b.Ends {
		s.endFacts(subject, at, validated)
	}
	// A session that knows a version from a parallel commit of its own also knows what it has added to that.
	for _, sequel := range b.Sequels {
		subject := readgate.Subject{Name: sequel.Shard}
		isBase := func(r *record) bool { return r.written() && r.version == sequel.Base }
		records := s.pages.of(subject)
		if i := slices.IndexFunc(records, func(r record) bool { return isBase(&r) }); i >= 0 {
			next := records[i]
			next.version, next.first, next.last = at, at, at
			if next.decided != 0 {
				next.decided = at
			}
			s.edit(subject, func(records []record) []record { return s.end(records, at, isBase) })
			s.insert(next)
		}
	}
}

// decisionOfWrite returns the decision of the read that rule 5 makes. A commit that is none passes on
// those of the reads that it supersedes, if each has had one.
func (s *State) decisionOfWrite(at readgate.Position, d *event.Decision, shard readgate.Subject, superseded func(*record) bool) readgate.Position {
	if d.Decides() {
		return at
	}
	undecided := func(r *record) bool { return r.decided == 0 && superseded(r) }
	if s.hasPart(shard, undecided) || slices.ContainsFunc(s.pages.of(shard), func(r record) bool { return undecided(&r) }) {
		return 0
	}
	return at
}
