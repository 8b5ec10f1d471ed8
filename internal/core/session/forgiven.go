package session

// A fetch can replace a stale read before any commit has been rejected for it. The agent may then still hold a plan from that read,
// and not know that it is stale. While a node is silent, nobody can tell whether that node has had the plan's first copy, or the fetch's
// cancellation. So the session keeps one such read, until it has had an accepted commit, or a rejection and then a fetch or an echo.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Forgiven is such a read.
type Forgiven struct {
	readgate.Subject
	Version, AsOf readgate.Position
	Answer        readgate.Digest
	// At is the position of the fetch that replaced it.
	At readgate.Position
}

// Fields implements wire.Message.
func (f *Forgiven) Fields(c *wire.Codec) {
	event.Subject(c, &f.Subject)
	event.Answer(c, f.Subject, &f.Answer)
	wire.Int(c, &f.Version)
	wire.Int(c, &f.AsOf)
	wire.Int(c, &f.At)
}

// forgiving is the part of a State that has it. Neither field means anything once it is from before the last accept or reset.
type forgiving struct {
	lastForgiven *Forgiven // is never changed, so views share it
	rejected     readgate.Position
}

func (s *State) forgiven() *Forgiven {
	if f := s.lastForgiven; f != nil && f.At > max(s.accepted, s.reset) && !s.pruned {
		return f
	}
	return nil
}

func (s *State) wasRejected() bool { return s.rejected > max(s.accepted, s.reset) && !s.pruned }

// noteForgiven comes before an event is applied.
func (s *State) noteForgiven(e *Event) {
	if s.wasRejected() && (e.kind == event.KindRead && e.read.Fetch || e.kind == event.KindDecision && e.Decision.Echoed != 0) {
		s.lastForgiven = nil
	}
	switch {
	case e.kind == event.KindDecision && e.Decision.Effect == event.Rejected && e.Decision.Remembered:
		s.rejected = e.at
	case e.kind == event.KindDelivered && !s.outdates(&e.read.Renewal) && !s.wasRejected() && s.forgiven() == nil:
		s.lastForgiven = s.staleReplacedBy(&e.read.Receipt)
	}
}

// staleReplacedBy returns the oldest read of something else that a fetch is about to replace, or nil.
func (s *State) staleReplacedBy(receipt *event.Receipt) *Forgiven {
	records := s.recordsOf(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.requestID == receipt.RequestID })
	if i < 0 || records[i].feed {
		return nil
	}
	for j := range i {
		old, fetch := &records[j], &records[i]
		same := old.version == fetch.version || receipt.Answer != "" && receipt.Answer == s.answer(old)
		if fetch.replaces(old) && !same && !s.isFact(old) {
			return &Forgiven{receipt.Subject.Clone(), old.version, old.first, s.answer(old), receipt.Renewal.Position}
		}
	}
	return nil
}

// CountForgiven makes the view's forgiven read count again, unless it does.
func (v *View) CountForgiven() {
	f := v.Forgiven
	read := Counted{Read: readgate.Read{Subject: f.Subject, Version: f.Version, Carried: f.AsOf <= v.Progress}, AsOf: f.AsOf, Answer: f.Answer}
	i, counts := slices.BinarySearchFunc(v.Reads, read, func(a, b Counted) int { return cmp.Or(a.Compare(b.Subject), cmp.Compare(a.AsOf, b.AsOf)) })
	if !counts {
		v.Reads = slices.Insert(slices.Clip(v.Reads), i, read)
	}
}

func (s *State) forgivingFields(c *wire.Codec) {
	if c.Reading() {
		s.forgiving = forgiving{}
	}
	if c.Added(20, s.wasRejected()) {
		wire.Int(c, &s.rejected)
	}
	if c.Added(21, s.forgiven() != nil) {
		wire.Optional(c, &s.lastForgiven)
	}
}
