package session

// A fetch can replace a stale read before any commit has been rejected for it. The agent may then still hold a plan from that read,
// and not know that it is stale. If a node is silent or has restarted, nobody can tell whether it has had the plan's first copy, or the fetch's
// cancellation. So the session keeps such reads, until an accepted commit has cleared them, or it has had a rejection and then a fetch or an echo.

import (
	"cmp"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// maxForgiven bounds them.
const maxForgiven = 32

// Forgiven has those reads. It is never changed, so views share it.
type Forgiven struct {
	// A read of a whole shard is stale for good, so it stands for all the others. Those may not be stale, or may change back.
	reads []forgivenRead
	// From is the position of the earliest that they stand for.
	From readgate.Position
	// at is the position of the last fetch that replaced one, or of the last accept that spared them.
	at readgate.Position
}

type forgivenRead struct {
	event.Fact
	asOf readgate.Position
}

// Fields implements wire.Message.
func (f *Forgiven) Fields(c *wire.Codec) {
	if c.Reading() {
		f.reads = nil
	}
	for i := range wire.Len(c, &f.reads) {
		f.reads[i].Fields(c)
		wire.Int(c, &f.reads[i].asOf)
	}
	wire.Int(c, &f.From)
	wire.Int(c, &f.at)
}

// with adds a read that a fetch has replaced. It may be called on nil.
func (f *Forgiven) with(read forgivenRead, fetch readgate.Position) *Forgiven {
	if f == nil {
		return &Forgiven{[]forgivenRead{read}, read.asOf, fetch}
	}
	next := &Forgiven{f.reads, min(f.From, read.asOf), max(f.at, fetch)}
	switch {
	case f.reads[0].Subject.Whole():
	case !read.Subject.Whole() && len(f.reads) < maxForgiven:
		next.reads = append(slices.Clip(f.reads), read)
	case !read.Subject.Listing: // a part is replaced only if its shard has moved on
		read.Subject.Question, read.Answer = "", ""
		next.reads = []forgivenRead{read}
	}
	return next
}

// forgiving is the part of a State that has them. Neither field means anything once it is from before the last accept or reset.
type forgiving struct {
	lastForgiven *Forgiven
	rejected     readgate.Position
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

func (s *State) wasRejected() bool { return s.isRecent(s.rejected) }

// noteForgiven comes before an event is applied.
func (s *State) noteForgiven(e *Event) {
	if s.wasRejected() && (e.kind == event.KindRead && e.read.Fetch || e.kind == event.KindDecision && e.Decision.Echoed != 0) {
		s.lastForgiven = nil
	}
	switch {
	case e.kind == event.KindDecision && e.Decision.Effect == event.Rejected && e.Decision.Remembered:
		s.rejected = e.at
	case e.kind == event.KindDecision && e.Decision.SparesForgiven:
		s.spareForgiven(e.at)
	case e.kind == event.KindDelivered && !s.outdates(&e.read.Renewal) && !s.wasRejected():
		s.forgive(&e.read.Receipt)
	}
}

// spareForgiven carries the reads past an accept, and with them any rejection that they have had.
func (s *State) spareForgiven(accept readgate.Position) {
	f := s.forgiven()
	if f == nil {
		return
	}
	if s.lastForgiven = (&Forgiven{f.reads, f.From, accept}); s.wasRejected() {
		s.rejected = accept
	}
}

// forgive keeps the reads of something else that a fetch is about to replace.
func (s *State) forgive(receipt *event.Receipt) {
	records := s.recordsOf(receipt.Subject)
	i := slices.IndexFunc(records, func(r record) bool { return r.requestID == receipt.RequestID })
	if i < 0 || records[i].feed {
		return
	}
	fetch := &records[i]
	keep := func(old *record) {
		subject := s.subject(old)
		same := old.version == fetch.version || subject == receipt.Subject && receipt.Answer != "" && receipt.Answer == s.answer(old)
		if fetch.replaces(old) && !same && !s.isFact(old) {
			read := event.Fact{Subject: subject.Clone(), Version: old.version, Answer: s.answer(old)}
			s.lastForgiven = s.forgiven().with(forgivenRead{read, old.first}, receipt.Renewal.Position)
		}
	}
	for j := range i {
		keep(&records[j])
	}
	for part := range s.partsOf(receipt.Subject) {
		keep(part)
	}
}

// CountForgiven makes the view's forgiven reads count again, unless they do.
func (v *View) CountForgiven() {
	for _, f := range v.Forgiven.reads {
		read := Counted{Read: readgate.Read{Subject: f.Subject, Version: f.Version, Carried: f.asOf <= v.Progress}, AsOf: f.asOf, Answer: f.Answer}
		i, counts := slices.BinarySearchFunc(v.Reads, read, func(a, b Counted) int { return cmp.Or(a.Compare(b.Subject), cmp.Compare(a.AsOf, b.AsOf)) })
		if !counts {
			v.Reads = slices.Insert(slices.Clip(v.Reads), i, read)
		}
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
