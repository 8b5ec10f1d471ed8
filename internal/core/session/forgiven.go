package session

// An answer can replace a stale read before any commit has been rejected for it. The agent may then still hold a plan from that read,
// and not know that it is stale. If a node is silent or has restarted, nobody can tell whether it has had the plan's first copy, or the fetch's
// cancellation. So the session keeps such reads, until an accepted commit has cleared them, or a fetch or an echo has followed a rejection; see Forgiven.named.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// maxSetbacks is how many attempts in a row they may cost. An agent with many busy shards finds a new one stale each time that it reads again.
// Other work can cost it one more; see isOtherWork.
const maxSetbacks = 2

// isHeededBy reports whether an event is what the agent was asked for, by a rejection that named one of the reads.
func (f *Forgiven) isHeededBy(e *Event, version cluster.Version) bool {
	// Repeating what was refused sets its fact aside, and whatever that then tells of the shard takes the fact's place.
	retells := func(told event.Fact) bool {
		return slices.ContainsFunc(f.reads, func(r forgivenRead) bool {
			return r.told && (r.Subject == told.Subject || r.named && r.Subject.Name == told.Subject.Name)
		})
	}
	switch {
	case !f.named:
		return false
	case e.kind == event.KindRead:
		return e.read.Fetch || e.read.Fact != nil && retells(*e.read.Fact)
	case e.kind == event.KindGlimpse && e.glimpse.Refusal && version >= endingVersion:
		return slices.ContainsFunc(e.glimpse.Shown, retells) ||
			slices.ContainsFunc(e.glimpse.Ends, func(ended event.Told) bool { return retells(event.Fact{Subject: ended.Subject}) })
	}
	return e.kind == event.KindDecision && e.Decision.Echoed != 0
}

// heeded returns what is left of a session's list then. That is the reads which no rejection has named, unless they could cost a third attempt.
func (f *Forgiven) heeded(s *State) *Forgiven {
	//sim:plant one-name-ends-all-forgiven true 1
	if s.version < endingVersion || s.setbacks() >= maxSetbacks || s.overwritten {
		return nil
	}
	rest := f.without(func(r forgivenRead) bool { return r.named }, f.at, s.version)
	if rest != nil {
		rest.named = false
	}
	return rest
}

// forgiving is the part of a State that has them. Neither field means anything once it is from before the last accept or reset, but see carrySetbacks.
type forgiving struct {
	lastForgiven *Forgiven
	rejected     rejection
	// overwritten is set if the session has written the shard of a forgiven read. Any stale_read then counts as naming them all, as before version 9.
	overwritten bool
}

func (s *State) isRecent(at readgate.Position) bool {
	return at >= max(1, s.accepted, s.reset) && !s.pruned
}

func (s *State) forgiven() *Forgiven {
	if f := s.lastForgiven; f != nil && s.isRecent(f.at) {
		return f
	}
	return nil
}

func (s *State) wasRejected() bool { return s.isRecent(s.rejected.at) }

// wasRejectedFor reports whether the agent is taken to know that a read is stale. by is as in an ending.
func (s *State) wasRejectedFor(r, by *record) bool {
	return s.setbacks() >= maxSetbacks ||
		s.wasRejected() && r.first <= s.rejected.at && (s.rejected.hasNamedStale(s.subject(r), s.version) || s.rejected.mustHaveNamed(s.asForgiven(r), by))
}

func (s *State) setbacks() uint8 {
	if !s.isRecent(s.rejected.counted) {
		return 0
	}
	return s.rejected.setbacks
}

// isOtherWork reports whether the setbacks do not excuse a read, since the agent has moved on without reading again what it was rejected for.
// Only the latest rejection's names are known, so the rejected work itself can look like that. One more setback therefore excuses every read.
func (s *State) isOtherWork(subject readgate.Subject) bool {
	return s.setbacks() <= maxSetbacks && !s.rejected.hasNamed(subject) && (s.rejected.unheeded && !s.wasRejected() || s.keepsOtherWork())
}

// keepsOtherWork reports whether the forgiven reads are such ones. They end if the agent goes back to the rejected work, so they cost that no attempt.
func (s *State) keepsOtherWork() bool {
	f := s.forgiven()
	return f != nil && !f.named && s.setbacks() >= maxSetbacks
}

// carrySetbacks keeps their count past an accept or a reset that does not show that the rejected work has got through.
func (s *State) carrySetbacks(e *Event) {
	switch r, d := &s.rejected, &e.Decision; {
	case s.setbacks() == 0:
	case e.kind == event.KindRead && e.read.Fetch && r.hasNamed(e.read.Subject), e.kind == event.KindDecision && d.Echoed != 0:
		if r.unheeded = false; s.keepsOtherWork() {
			s.lastForgiven = nil
		}
	case e.kind == event.KindDecision && (d.Effect == event.Compacted || d.Effect == event.Accepted && r.outlasts(d, d.SparesForgiven && !s.keepsOtherWork())):
		r.counted = e.at
	case e.kind == event.KindDecision && d.Effect == event.Accepted && s.keepsOtherWork():
		s.lastForgiven = nil // if they outlived the count, they would start the next one, without end
	}
}

// noteForgiven comes before an event is applied.
func (s *State) noteForgiven(e *Event) {
	s.carrySetbacks(e)
	if f := s.forgiven(); f != nil && f.isHeededBy(e, s.version) {
		s.lastForgiven = f.heeded(s)
	}
	s.overwritten = s.overwritten && s.forgiven() != nil
	switch d := &e.Decision; {
	case e.kind == event.KindDelivered && s.version < endingVersion:
		forgiveAsInVersion9(s, &e.read.Receipt)
	case e.kind != event.KindDecision:
	case d.Effect == event.Rejected && d.Remembered:
		s.noteRejection(e.at, d)
	case d.SparesForgiven:
		if f := s.forgiven(); f != nil && s.version >= heldVersion && slices.ContainsFunc(f.reads, writtenBy(d)) {
			s.overwritten = true
		}
		s.spareForgiven(e.at, func(r forgivenRead) bool { return !r.told || !slices.Contains(d.Written, r.Subject.Name) }) // a write ends its shard's facts
	case d.BesideCopy:
		s.spareBesideCopy(e.at, d)
	case d.Unwitnessed:
		if f := s.forgiven(); f != nil {
			s.lastForgiven = cmp.Or(f.uncovered(writtenBy(d), e.at), f)
		}
	case d.Effect == event.Compacted && (d.Dated || d.View >= s.reset):
		s.spareForgiven(e.at, func(r forgivenRead) bool { return Names(d.Handoff.Kept, r.Subject) })
	}
}

// spareBesideCopy is for an accept that would end the reads, if no node had the first copy of another commit. That
// node may yet forget it. Only the reads of the shards that the accept has written end, under rule 5.
func (s *State) spareBesideCopy(at readgate.Position, d *event.Decision) {
	if f := s.forgiven(); f != nil {
		s.lastForgiven = cmp.Or(f.without(writtenBy(d), at, s.version), f)
	}
}

// writtenBy returns a test of whether an accept has ended or moved on the session's reads of a read's shard or folder.
func writtenBy(d *event.Decision) func(forgivenRead) bool {
	names := slices.Clone(d.Written)
	for i := range d.Advanced {
		names = append(names, d.Advanced[i].Subject.Name)
	}
	if d.Blind != nil {
		for _, subject := range d.Blind.Ends {
			names = append(names, subject.Name)
		}
		for _, sequel := range d.Blind.Sequels {
			names = append(names, sequel.Shard)
		}
	}
	return func(r forgivenRead) bool { return slices.Contains(names, r.Subject.Name) }
}

// spareForgiven carries some of the reads past an accept or a reset. In a full list any may stand for one of those.
func (s *State) spareForgiven(at readgate.Position, spares func(forgivenRead) bool) {
	if f := s.forgiven(); f != nil {
		s.lastForgiven = cmp.Or(f.without(func(r forgivenRead) bool { return !f.isFull() && !spares(r) }, at, s.version), f)
	}
}

// forgive keeps a read that an answer replaces, unless the agent knows that it is stale, or the answer is stale whenever it is.
func (s *State) forgive(old *record, how ending) {
	if s.isShownBy(old, how.by) {
		return
	}
	known := s.wasRejectedFor(old, how.by)
	if !known || s.isOtherWork(s.subject(old)) {
		from := min(cmp.Or(old.first, old.last), old.held()) // one that stands in for a dropped fetch has only its last position
		reads := []forgivenRead{s.asForgiven(old)}
		//sim:plant forgiven-reserve-counts false 1
		if s.version >= endingVersion && s.isReserve(old) {
			from, reads = cmp.Or(old.heldFrom, old.last), s.reservesAsForgiven(old)
		}
		f := cmp.Or(s.forgiven(), &Forgiven{From: from, isRoomy: s.version >= endingVersion})
		for _, read := range reads {
			read.Subject, read.uncovered = read.Subject.Clone(), how.by == nil || !s.subject(how.by).Covers(read.Subject)
			f = f.with(read, how.by != nil && (how.by.fetched || how.by.version > read.Version), from, how.news)
		}
		if s.version < endingVersion {
			f.named = false
		} else if o := s.offerFor(s.active.Position, s.active.Position); o != nil {
			f.offer = o.ID
		}
		s.lastForgiven = f
	}
	if known {
		s.rejected.unheeded = false
	}
}

// isShownBy reports whether a new read, which may be nil, shows the same as an old one, or what a fact has superseded.
func (a *annex) isShownBy(old, by *record) bool {
	if by == nil || !a.subject(by).Covers(a.subject(old)) {
		return false
	}
	return old.version == by.version || a.isFact(old) && old.version > by.version || a.sameSubject(old, by) && a.answer(by) != "" && a.shown(by) == a.shown(old)
}

// asForgiven returns a record as a forgiven read. That borrows its subject.
func (a *annex) asForgiven(r *record) forgivenRead {
	return forgivenRead{Fact: event.Fact{Subject: a.subject(r), Version: r.version, Answer: a.answer(r)}, asOf: r.first, told: a.isFact(r)}
}

// reservesAsForgiven is asForgiven for each of a record's reserves.
func (a *annex) reservesAsForgiven(r *record) (reads []forgivenRead) {
	for _, one := range a.extra(r).reserves {
		read := a.asForgiven(r)
		read.Version, read.Answer, read.asOf, read.reserve = one.version, one.answer, one.asOf, new(one.Reserve)
		reads = append(reads, read)
	}
	return reads
}

func (s *State) forgivingFields(c *wire.Codec) {
	if c.Reading() {
		s.forgiving = forgiving{}
	}
	if c.Added(20, s.wasRejected() || s.setbacks() > 0) {
		s.rejected.Fields(c)
	}
	if c.Added(21, s.forgiven() != nil) {
		wire.Optional(c, &s.lastForgiven)
	}
}
