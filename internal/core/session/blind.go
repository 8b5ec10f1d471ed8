package session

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

// isFact reports whether a record came only from the outcome of an add or a take, or from a refusal. Repeating that
// operation replaces such a record.
func (a *annex) isFact(r *record) bool {
	if !r.part {
		return r.refusal || r.extra != 0 && a.subject(r).Name != "" && a.names(r) == noNames(a.subject(r).Name)
	}
	kind, _ := a.subject(r).Question.Split()
	return r.refusal || kind == readgate.Bounds || kind == readgate.Exists || a.answer(r) == readgate.NoLineToTake
}

// learn records the fact that an outcome tells the session. It ends any record of the same fact
// that dates from that outcome or before.
func (s *State) learn(at readgate.Position, read *event.Read) {
	fact, outcome := read.Fact, read.Outcome
	r := s.about(fact.Subject, record{version: cmp.Or(fact.Version, outcome), first: outcome, last: at, firstHand: read.FirstHand})
	s.setAnswer(&r, fact.Answer)
	if r.listing {
		s.setNames(&r, noNames(fact.Subject.Name))
		s.inherit(&r, max(s.reset, read.Inherited))
	}
	how := byAnswer(&r, at)
	if fact.Answer == readgate.NoLineToTake { // which does not tell whether the shard exists
		s.endMisfits(fact.Subject.Name, how, outcome)
	} else if r.part {
		s.endRefusals(fact.Subject.Name, how, outcome)
	}
	s.endFacts(fact.Subject, how, func(old *record) bool { return old.last <= outcome || old.first == outcome })
	s.insert(r)
}

func (s *State) endFacts(subject readgate.Subject, how ending, match func(*record) bool) {
	s.edit(subject, func(records []record) []record {
		return s.end(records, how, func(r *record) bool { return s.isFact(r) && match(r) })
	})
}

// wroteBlind applies what is particular to an accepted commit's blind operations.
func (s *State) wroteBlind(at readgate.Position, b *event.Blind, validated func(*record) bool) {
	for _, subject := range b.Ends {
		s.endFacts(subject, forGood(at), validated)
	}
	// A blind append or add may follow a version that the session wrote itself, in a parallel commit.
	// The session then knows the result too, so its read moves on to the new version.
	for _, sequel := range b.Sequels {
		subject := readgate.Subject{Name: sequel.Shard}
		isBase := func(r *record) bool { return r.written() && r.version == sequel.BaseFor(at) }
		records := s.recordsOf(subject)
		if i := slices.IndexFunc(records, func(r record) bool { return isBase(&r) }); i >= 0 {
			next := records[i]
			s.setHolding(&next, nil) // which is of the older text
			next.version, next.first, next.last, next.heldFrom = at, at, at, s.earliestHeld(subject, records)
			if next.decided != 0 {
				next.decided = at
			}
			written := byWrite(s, subject, at)
			s.edit(subject, func(records []record) []record { return s.end(records, written, isBase) })
			s.insert(next)
		}
	}
}

// decisionOfWrite returns record.decided for the read that a write leaves behind (rule 5). That is the commit's
// position, unless the commit is no decision and one of the reads that it supersedes has had none yet. It is then 0.
func (s *State) decisionOfWrite(at readgate.Position, d *event.Decision, shard readgate.Subject, superseded func(*record) bool) readgate.Position {
	if d.Decides() {
		return at
	}
	undecided := func(r *record) bool { return r.decided == 0 && superseded(r) }
	if s.hasPart(shard, undecided) || slices.ContainsFunc(s.recordsOf(shard), func(r record) bool { return undecided(&r) }) {
		return 0
	}
	return at
}
