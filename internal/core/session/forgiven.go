package session

// A fetch can replace a stale read before any commit has been rejected for it. The agent may then still hold a plan from that read,
// and not know that it is stale. If a node is silent or has restarted, nobody can tell whether it has had the plan's first copy, or the fetch's
// cancellation. So the session keeps such reads, until an accepted commit has cleared them, or a fetch or an echo has followed a rejection; see Forgiven.named.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

const (
	// maxForgiven is how many are kept as they were. Past that, only a folder or a search that the session still has a read of adds one for long.
	maxForgiven = 32
	// maxSetbacks is how many attempts in a row they may cost. An agent with many busy shards finds a new one stale each time that it reads again.
	// Other work can cost it one more; see isOtherWork.
	maxSetbacks = 2
)

// Forgiven has those reads. It is never changed, so views share it.
type Forgiven struct {
	reads []forgivenRead
	// From is the earliest position from which the session has held one of them, or one that they stand for; see held.go.
	From readgate.Position
	// at is the position of the last fetch that replaced one, or of the last accept or reset that spared them.
	at readgate.Position
	// named is set once a rejection has named one; see also forgiving.overwritten. The next fetch ends them.
	named bool
}

type forgivenRead struct {
	event.Fact
	asOf readgate.Position
	told bool // see Counted.Fact
}

// rejectsAll reports whether the read is stale for good, and for any commit. Others may not be stale, may change back, or may be set aside.
func (r forgivenRead) rejectsAll() bool { return r.Subject.Whole() && !r.told }

// Fields implements wire.Message.
func (f *Forgiven) Fields(c *wire.Codec) {
	if c.Reading() {
		f.reads = nil
	}
	for i := range wire.Len(c, &f.reads) {
		f.reads[i].Fields(c)
		wire.Int(c, &f.reads[i].asOf)
		c.Bool(&f.reads[i].told)
	}
	wire.Int(c, &f.From)
	wire.Int(c, &f.at)
	c.Bool(&f.named)
}

// To returns a position by which all of them had been replaced.
func (f *Forgiven) To() readgate.Position { return f.at }

// with adds a read that was held from one position until a fetch replaced it. It may be called on nil.
func (f *Forgiven) with(read forgivenRead, from, fetch readgate.Position) *Forgiven {
	if f == nil {
		return &Forgiven{reads: []forgivenRead{read}, From: from, at: fetch}
	}
	next := &Forgiven{reads: f.reads, From: min(f.From, from), at: max(f.at, fetch)}
	if f.isFull() && !read.Subject.Listing { // its shard has moved on, or it would not be kept
		read.Subject.Question, read.Answer, read.told = "", "", false
	}
	i := slices.IndexFunc(f.reads, func(r forgivenRead) bool {
		return r.Subject == read.Subject && r.told == read.told && r.Version <= read.Version
	})
	switch {
	case f.isFull() && slices.ContainsFunc(f.reads, forgivenRead.rejectsAll), i >= 0 && read.Subject.Question == "": // another stands for it
	case f.isFull() && i >= 0:
		next.reads = slices.Clone(f.reads)
		next.reads[i].Answer = Mixed
	default:
		next.reads = append(slices.Clip(f.reads), read)
	}
	return next
}

// Has reports whether the reads may include one of a subject.
func (f *Forgiven) Has(subject readgate.Subject) bool {
	return f.isFull() || slices.ContainsFunc(f.reads, func(r forgivenRead) bool { return r.Subject.Name == subject.Name })
}

func (f *Forgiven) isFull() bool { return len(f.reads) >= maxForgiven }

// isEndedBy reports whether an event is what the agent was asked for, by a rejection that named one of the reads.
func (f *Forgiven) isEndedBy(e *Event) bool {
	if e.kind != event.KindRead {
		return f.named && e.kind == event.KindDecision && e.Decision.Echoed != 0
	}
	isRetold := func(r forgivenRead) bool { return r.told && e.read.Fact != nil && r.Subject == e.read.Fact.Subject }
	return f.named && (e.read.Fetch || slices.ContainsFunc(f.reads, isRetold))
}

// A rejection is a session's latest.
type rejection struct {
	at readgate.Position
	// names has the sorted hashes of the shards and folders that it named, unless they were too many for its decision.
	names   []uint64
	tooMany bool
	// setbacks counts the rejections that have set Forgiven.named. It means nothing once counted is from before the last accept or reset.
	setbacks uint8
	counted  readgate.Position
	// unheeded is set until the agent reads again. An accept before that is of other work, such as a line in a log.
	unheeded bool
	// keyed is set if the rejected commit had a key. An accept without one is then of other work too.
	keyed bool
}

// Fields implements wire.Message.
func (r *rejection) Fields(c *wire.Codec) {
	wire.Int(c, &r.at)
	for i := range wire.Len(c, &r.names) {
		wire.Int(c, &r.names[i])
	}
	c.Bool(&r.tooMany)
	wire.Int(c, &r.setbacks)
	wire.Int(c, &r.counted)
	c.Bool(&r.unheeded)
	c.Bool(&r.keyed)
}

func (r *rejection) hasNamed(subject readgate.Subject) bool {
	_, found := slices.BinarySearch(r.names, hashOfName(subject.Name))
	return found || r.tooMany
}

// outlasts reports whether an accept is of other work than the rejected commit.
func (r *rejection) outlasts(accept *event.Decision, sparesItsReads bool) bool {
	var outcome event.Outcome
	return r.unheeded || sparesItsReads || r.keyed && wire.Unmarshal(accept.Outcome, &outcome) == nil && outcome.Internal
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

// wasRejectedFor reports whether the agent is taken to know that a read is stale.
func (s *State) wasRejectedFor(r *record) bool {
	return s.setbacks() >= maxSetbacks || s.wasRejected() && r.first <= s.rejected.at && s.rejected.hasNamed(s.subject(r))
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
	if f := s.forgiven(); f != nil && f.isEndedBy(e) {
		s.lastForgiven = nil
	}
	s.overwritten = s.overwritten && s.forgiven() != nil
	switch d := &e.Decision; {
	case e.kind == event.KindDelivered && !s.outdates(&e.read.Renewal):
		s.forgive(&e.read.Receipt)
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
	case d.Effect == event.Compacted && (d.Dated || d.View >= s.reset):
		s.spareForgiven(e.at, func(r forgivenRead) bool { return Names(d.Handoff.Kept, r.Subject) })
	}
}

func (s *State) noteRejection(at readgate.Position, d *event.Decision) {
	var outcome event.Outcome
	err := wire.Unmarshal(d.Outcome, &outcome)
	r := rejection{at: at, tooMany: err != nil || outcome.Attached != nil, setbacks: s.setbacks(), counted: at, unheeded: true, keyed: !outcome.Internal}
	for i := range outcome.Stale {
		r.names = append(r.names, hashOfName(outcome.Stale[i].Name))
	}
	for _, shard := range outcome.Shards {
		r.names = append(r.names, hashOfName(shard))
	}
	slices.Sort(r.names)
	isNamed := func(read forgivenRead) bool { return r.hasNamed(read.Subject) }
	//sim:plant any-rejection-ends-forgiven true 2
	anyNames := outcome.Verdict == readgate.StaleRead && (s.version < heldVersion || s.overwritten)
	if f := s.forgiven(); f != nil && !f.named && (anyNames || slices.ContainsFunc(f.reads, isNamed)) {
		s.lastForgiven, r.setbacks = &Forgiven{f.reads, f.From, f.at, true}, min(r.setbacks+1, maxSetbacks+1)
	}
	s.rejected = r
	s.holdAfresh(at, &outcome)
	s.voidHoldings(d, &outcome)
}

// spareBesideCopy is for an accept that would end the reads, if no node had the first copy of another commit. That
// node may yet forget it. Only the reads of the shards that the accept has written end, under rule 5.
func (s *State) spareBesideCopy(at readgate.Position, d *event.Decision) {
	f := s.forgiven()
	if f == nil {
		return
	}
	if reads := slices.DeleteFunc(slices.Clone(f.reads), writtenBy(d)); len(reads) > 0 {
		s.lastForgiven = &Forgiven{reads, f.From, at, f.named}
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
	f := s.forgiven()
	if f == nil {
		return
	}
	if reads := slices.DeleteFunc(slices.Clone(f.reads), func(r forgivenRead) bool { return !f.isFull() && !spares(r) }); len(reads) > 0 {
		s.lastForgiven = &Forgiven{reads, f.From, at, f.named}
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
		same := old.version == fetch.version || s.isFact(old) && old.version > fetch.version ||
			subject == receipt.Subject && receipt.Answer != "" && receipt.Answer == s.answer(old)
		if !fetch.replaces(old) || same {
			return
		}
		known := s.wasRejectedFor(old)
		if !known || s.isOtherWork(subject) {
			read := event.Fact{Subject: subject.Clone(), Version: old.version, Answer: s.answer(old)}
			from := min(cmp.Or(old.first, old.last), old.held()) // one that stands in for a dropped fetch has only its last position
			s.lastForgiven = s.forgiven().with(forgivenRead{read, old.first, s.isFact(old)}, from, receipt.Renewal.Position)
		}
		if known {
			s.rejected.unheeded = false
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
		read := Counted{Read: readgate.Read{Subject: f.Subject, Version: f.Version, Carried: f.asOf <= v.Progress}, AsOf: f.asOf, Answer: f.Answer, Fact: f.told}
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
	if c.Added(20, s.wasRejected() || s.setbacks() > 0) {
		s.rejected.Fields(c)
	}
	if c.Added(21, s.forgiven() != nil) {
		wire.Optional(c, &s.lastForgiven)
	}
}

func hashOfName(name string) uint64 {
	id := readgate.Subject{Name: name}.ID()
	return binary.LittleEndian.Uint64(id[8:])
}
