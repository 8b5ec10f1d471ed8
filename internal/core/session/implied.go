package session

// A refusal may tell only what the session's reads of its shard imply. It then needs no record, unless a reset that
// had already arrived goes on to end those reads (rule 7). Nobody knows of such a reset until it has its position.
// So the session holds the refusal for as long as one can be in flight, and that reset makes it a read.

import (
	"slices"
	"strings"
	"unsafe"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

const (
	// maxImplied is how many facts a session holds. Any more become reads at once.
	maxImplied = 64
	// keepImplied outlasts a reset, whose lifetime counts from its arrival.
	keepImplied = 2 * timing.CommitLifetime
)

// An implied fact was true at asOf, and counts for no commit.
type implied struct {
	event.Fact
	asOf readgate.Position
	told cluster.Stamp
}

// Fields implements wire.Message.
func (f *implied) Fields(c *wire.Codec) {
	f.Fact.Fields(c)
	wire.Int(c, &f.asOf)
	f.told.Fields(c)
}

// hold keeps what a refusal tells, and reports whether it has. The reads that its gateway saw may have ended since.
func (s *State) hold(g *event.Glimpse) bool {
	stillImplied := func(f event.Fact) bool {
		return s.hasReadOf(f.Subject, func(r *record) bool { return s.reset < g.AsOf || r.version <= f.Version })
	}
	if s.pruned || slices.ContainsFunc(g.Shown, func(f event.Fact) bool { return !stillImplied(f) }) {
		return false
	}
	s.implied = slices.DeleteFunc(s.implied, func(old implied) bool {
		retells := func(f event.Fact) bool { return f.Subject == old.Subject && f.Version >= old.Version }
		return s.active.Time-old.told.Time > keepImplied || slices.ContainsFunc(g.Shown, retells)
	})
	if len(s.implied)+len(g.Shown) > maxImplied {
		return false
	}
	for _, f := range g.Shown {
		f.Subject, f.Answer = f.Subject.Clone(), readgate.Digest(strings.Clone(string(f.Answer)))
		s.implied = append(s.implied, implied{f, g.AsOf, s.active})
	}
	return true
}

// lastHeld returns the position of the newest fact, or 0. A reset that came later must not be dated before it.
func (s *State) lastHeld() readgate.Position {
	if len(s.implied) == 0 {
		return 0
	}
	return s.implied[len(s.implied)-1].told.Position
}

// hasReadOf reports whether any record of a subject, or of the whole of its shard, matches.
func (s *State) hasReadOf(subject readgate.Subject, match func(*record) bool) bool {
	matches := func(r record) bool { return match(&r) }
	return slices.ContainsFunc(s.recordsOf(subject), matches) || slices.ContainsFunc(s.recordsOf(readgate.Subject{Name: subject.Name}), matches)
}

// releaseImplied makes a read of each fact that was told after a reset arrived, if that is about to end a read which implies it.
func (s *State) releaseImplied(arrived readgate.Position, ends func(*record) bool) {
	s.implied = slices.DeleteFunc(s.implied, func(f implied) bool {
		if !s.hasReadOf(f.Subject, ends) && s.hasReadOf(f.Subject, func(r *record) bool { return !r.refusal }) {
			return false
		}
		if f.told.Position > arrived {
			s.insert(s.readOfRefusal(f.Fact, f.asOf, f.told.Position))
		}
		return true
	})
}

func (s *State) impliedFields(c *wire.Codec) {
	if c.Added(24, len(s.implied) > 0) {
		wire.Slice(c, &s.implied)
	} else if c.Reading() {
		s.implied = nil
	}
}

func (s *State) impliedBytes() int {
	n := cap(s.implied) * int(unsafe.Sizeof(implied{}))
	for i := range s.implied {
		f := &s.implied[i]
		n += len(f.Subject.Name) + len(f.Subject.Question) + len(f.Answer)
	}
	return n
}
