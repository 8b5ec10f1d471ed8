package session

import (
	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// refuse records what the refusal of a write tells of its shard, which was so at asOf. The refusal is that read's
// decision, and no other's, so the next fetch replaces it. So does a later refusal.
// Unless the refusal has ended a read, the record's began is one past intact, which is what IntactSince was before it.
func (s *State) refuse(at, intact readgate.Position, g *event.Glimpse, told event.Fact) {
	asOf := g.AsOf
	r := s.readOfRefusal(told, asOf, at)
	how := byAnswer(&r, at)
	if r.firstHand = g.FirstHand; !r.listing && !g.OfTake {
		s.endRefusals(told.Subject.Name, how, asOf)
	}
	if r.listing || !g.OfTake {
		s.endFacts(told.Subject, how, func(old *record) bool { return old.last <= asOf || old.version == r.version })
	}
	if s.lastEnd < at {
		r.began = intact + 1
	}
	s.insert(r)
}

func (s *State) readOfRefusal(told event.Fact, asOf, at readgate.Position) record {
	r := s.about(told.Subject, record{version: told.Version, first: asOf, last: at, decided: at, refetched: s.isRefetched(told.Subject), refusal: true})
	s.setAnswer(&r, told.Answer)
	return r
}

// IntactSince returns the position of the last change, apart from refusals that only added reads. A state that has been
// read back still has every view from there on, so the refusal of one commit costs a parallel one no attempt.
func (s *State) IntactSince() readgate.Position {
	since := s.changed
	for p := range s.pages.all() {
		for i := range p.records {
			switch r := &p.records[i]; {
			case r.last != s.changed:
			case r.refusal && r.began != 0:
				since = r.began - 1
			default:
				return s.changed
			}
		}
	}
	return since
}

// endRefusals ends what refusals had told of a shard by a position, at which a write of it got another answer.
func (s *State) endRefusals(shard string, how ending, answered readgate.Position) {
	s.endMisfits(shard, how, answered)
	s.endFacts(readgate.Subject{Name: shard, Question: readgate.Exists.Of("")}, how, func(old *record) bool { return old.last <= answered })
}

// endMisfits is endRefusals for what they had told of the shard's content.
func (s *State) endMisfits(shard string, how ending, answered readgate.Position) {
	whole := readgate.Subject{Name: shard}
	s.endFacts(whole, how, func(old *record) bool { return old.last <= answered })
	s.endParts(whole, how, func(old *record) bool {
		kind, _ := s.subject(old).Question.Split()
		return old.refusal && old.last <= answered && kind != readgate.Exists && kind != readgate.Bounds
	})
}

// refusalFields codes which records are those of refusals, and which are first-hand. Each is left out if there are none.
func (s *State) refusalFields(c *wire.Codec) {
	each := s.eachStored
	present, firstHand := false, false
	each(func(r *record) { present, firstHand = present || r.refusal, firstHand || r.firstHand })
	if c.Added(18, present) {
		each(func(r *record) { c.Bool(&r.refusal) })
	}
	if c.Added(26, firstHand) {
		each(func(r *record) { c.Bool(&r.firstHand) })
	}
}
