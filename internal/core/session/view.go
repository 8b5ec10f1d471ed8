package session

import (
	"cmp"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A View is what counted for a session at one position.
type View struct {
	// Pruned is set if the session's reads are not known in full. The view then has none.
	Pruned bool
	// Lost is the position of a pruned session's newest read that is not known. Only a reset that arrived
	// there or later makes the session usable. Unmended is set if the latest reset did not.
	Lost     readgate.Position
	Unmended bool
	// Unsettled is set if a fetch would replace a read of another version, and
	// its gateway has yet to say whether it was delivered. Both count meanwhile.
	Unsettled bool
	// TakenBack is set if a fetch has been taken back since the last reset, whatever the position of the view.
	TakenBack bool
	Reads     []Counted // by subject, oldest first
	// Packed, unless it is nil, has more reads, which only a gateway's cache leaves so. Each is the only one of its
	// shard, and none is of a shard that the commit writes or copies. See Sample, Len and Unpack.
	Packed *Packed
	// Notices are the latest, whatever the position of the view.
	Notices []Notice
	// Progress is the position of the latest accepted commit or reset, whatever the
	// view's own position. Operators are shown it.
	Progress readgate.Position
	// These do not depend on the view's position either. Changed is the position of the latest change
	// (see State.Changed) or held refusal, and Reset that of the latest reset. Up to Inherited, writes under the
	// session's name may be an earlier agent's, and so are not excused as its own.
	Changed, Reset, Inherited readgate.Position
	// ResetFrom is the earliest position at which the latest reset may have arrived.
	ResetFrom readgate.Position
	// Refetched has the refetched shards that Reads may not show as such.
	Refetched event.ShardFilter
	// Offer is the one that a commit may echo, or 0.
	Offer event.OfferID
	// Renewed is the latest renewal since Progress, whatever the view's position. Fields leaves it to the message that has the view.
	Renewed event.Renewal
	// Cancellable is set if a notice could undo one of the reads. Fields leaves it out too.
	Cancellable bool
	// Forgiven is as in forgiven.go, whatever the view's position, or nil. Nor is that in Fields.
	Forgiven *Forgiven
	// Grounds are those of the reads that permit a write. Nor are they in Fields.
	Grounds []Ground
	// ForgottenNotice is as in reserve.go, and Senders as in senders.go, whatever the view's position. Nor are these.
	ForgottenNotice time.Duration
	Senders         []uint64
}

// HasNotice reports whether a call has been cancelled since a log time.
func (v *View) HasNotice(call event.CallID, since time.Duration) bool {
	return slices.ContainsFunc(v.Notices, func(n Notice) bool { return n.call == call && n.time > since })
}

// HasNoticeSince reports whether a call has been cancelled since an earlier view was taken.
func (v *View) HasNoticeSince(earlier *View) bool {
	if len(v.Notices) == 0 {
		return false
	}
	last := v.Notices[len(v.Notices)-1]
	return !slices.ContainsFunc(earlier.Notices, func(n Notice) bool { return n.call == last.call && n.time == last.time })
}

// Counted is a read that counts.
type Counted struct {
	readgate.Read
	AsOf readgate.Position // a position at which Version was current
	// Answer is what the read of a part showed. It may be Mixed. If it is empty, the answer is that of Version.
	Answer readgate.Digest
	// Until is the position at which it stopped counting, or 0 if it has not.
	Until readgate.Position
	// RequestID is set if no receipt has settled the read. Fetched then holds only if
	// its gateway's sent set has the request ID.
	RequestID event.RequestID
	Server    event.Server // View.Fields leaves it to ServersFields
	Fetched   bool         // it entitles the session to write the shard
	Refetched bool         // the session has fetched some version of the shard twice
	Fact      bool         // it is the answer to an add, a take or a refused write, which repeating that replaces
	// FirstHand is set if it is a Fact that came from neither a replay nor a join. View.Fields leaves it to FirstHandFields.
	FirstHand bool
	// Forgiven is set by View.CountForgiven, and is never sent.
	Forgiven bool
	// Retired is set if a reset, or an accepted commit in scope commit, ended its memory within the view's span.
	Retired bool
	// Crowd, unless it is 0, is how many agents seem to write the shard under this name.
	Crowd uint8
	Echo  Echo
	// Reserve is set for a copy that counts only once its giver has undone a fetch. View.Fields leaves it to ReserveFields.
	Reserve *event.Reserve
	// Holding may be set for a declared shard. View.Fields leaves it to HoldingsFields.
	Holding *event.Holding
	id      readgate.ID // unless it is zero
}

// ID returns the subject's ID. A session with many reads remembers those, since each commit needs them all.
func (c *Counted) ID() readgate.ID {
	if c.id != (readgate.ID{}) {
		return c.id
	}
	return c.Subject.ID()
}

// View returns the reads that counted at a position. It reports false if that
// is so long ago that some which have ended since may be missing.
//
// A commit is judged by the reads at its arrival, though its gateway may look a
// little later: what was replaced or retired in between still counts for it.
func (s *State) View(at readgate.Position) (View, bool) { return s.Between(at, at) }

// Between is View for a commit that arrived somewhere between two positions. A read
// counts if it did at any of them, and lets the session write only if it did at the first.
func (s *State) Between(from, to readgate.Position) (v View, ok bool) {
	ok = s.Fill(&v, from, to, func(n int) []Counted { return make([]Counted, n) })
	return v, ok
}

// Fill is Between in the caller's memory. It calls room with the most reads that the view may have.
func (s *State) Fill(v *View, from, to readgate.Position, room func(int) []Counted) bool {
	*v = View{
		Pruned: s.pruned, TakenBack: s.takenBack, Notices: slices.Clone(s.notices), Refetched: s.refetched, Renewed: s.renewal(),
		Progress: max(s.accepted, s.reset), Changed: max(s.changed, s.lastHeld()), Reset: s.reset, ResetFrom: s.resetFrom, Inherited: s.inherited, Forgiven: s.forgiven(),
		ForgottenNotice: s.forgottenNotice, Senders: s.senders,
	}
	if s.pruned {
		v.Reads, v.Lost, v.Unmended = []Counted{}, s.NewestLost(), s.unmended
		return true
	}
	s.lent = true
	offer := s.offerFor(from, to)
	if offer != nil {
		v.Offer = offer.ID
	}
	var since []Counted // those that have ended since
	for i := range s.endedAfter(from) {
		if r := &s.ended[i]; from < r.until && r.first <= to {
			s.showGrounds(v, &r.record)
			read := s.counted(&r.record, from, offer)
			read.Until, read.Retired = r.until, r.retired != 0 && r.retired <= to
			if v.Cancellable = v.Cancellable || s.mayBeUndone(&r.record); s.isReserve(&r.record) {
				since = s.appendReserves(since, &r.record, read)
			} else {
				since = append(since, read)
			}
			v.Unsettled = v.Unsettled || s.wouldBeShortened(r, from)
		}
	}
	v.Unsettled = v.Unsettled || len(since) > 1 && s.awaitsEnded(from)
	v.Reads = room(s.pages.count() + len(since))[:0]
	for p := range s.pages.all() {
		for i := range p.records {
			if r := &p.records[i]; r.first <= to && s.isReserve(r) {
				since = s.appendReserves(since, r, s.counted(r, from, offer))
			} else if r.first <= to {
				s.showGrounds(v, r)
				v.Reads, v.Cancellable = append(v.Reads, s.counted(r, from, offer)), v.Cancellable || s.mayBeUndone(r)
				v.Unsettled = v.Unsettled || r.requestID != 0 && r.answered() <= from && s.wouldReplace(p, i)
			}
		}
	}
	v.Reads = merge(v.Reads, since)
	return from >= s.floor
}

// merge adds a few reads to many that are in order. It works from the end, so each moves only once.
func merge(many, few []Counted) []Counted {
	order := func(a, b Counted) int { return cmp.Or(a.Compare(b.Subject), cmp.Compare(a.AsOf, b.AsOf)) }
	slices.SortFunc(few, order)
	unmoved, all := len(many), append(many, few...)
	for i, read := range slices.Backward(few) {
		at, _ := slices.BinarySearchFunc(all[:unmoved], read, order)
		copy(all[at+i+1:], all[at:unmoved])
		all[at+i], unmoved = read, at
	}
	return all
}

func (s *State) counted(r *record, arrival readgate.Position, o *offer) Counted {
	read := readgate.Read{Subject: s.subject(r), Version: r.version, Carried: r.isCarried(s.accepted)}
	c := Counted{Read: read, AsOf: r.first, Answer: s.answer(r), Fetched: r.fetched && r.answered() <= arrival, Refetched: r.refetched, Fact: s.isFact(r), RequestID: r.requestID, Server: r.server, Crowd: r.crowd.size(), Echo: s.echoOf(o, r), Holding: s.holding(r)}
	if c.FirstHand = c.Fact && r.firstHand; s.subjects > pageRecords {
		c.id = s.id(r)
	}
	return c
}

// wouldReplace reports whether delivering p.records[i] would retire an older version.
func (s *State) wouldReplace(p *page, i int) bool {
	r := &p.records[i]
	retired := func(old *record) bool { return r.replaces(old) && old.version != r.version }
	for i--; i >= 0 && s.sameSubject(&p.records[i], r); i-- {
		if retired(&p.records[i]) {
			return true
		}
	}
	return s.parts && s.hasPart(s.subject(r), retired)
}

// wouldBeShortened reports whether a fetch of another version, if it turns out to have
// been delivered, had replaced an ended record by a position.
func (s *State) wouldBeShortened(old *ended, at readgate.Position) bool {
	shortens := func(r record) bool {
		return r.requestID != 0 && r.answered() <= at && r.version != old.version && s.shortens(&r, old)
	}
	subject := s.subject(&old.record)
	return slices.ContainsFunc(s.recordsOf(subject), shortens) ||
		old.part && slices.ContainsFunc(s.recordsOf(readgate.Subject{Name: subject.Name}), shortens)
}

// Fields implements wire.Message.
func (v *View) Fields(c *wire.Codec) {
	c.Bool(&v.Pruned)
	wire.Int(c, &v.Lost)
	c.Bool(&v.Unmended)
	c.Bool(&v.Unsettled)
	c.Bool(&v.TakenBack)
	wire.Slice(c, &v.Notices)
	wire.Int(c, &v.Progress)
	wire.Int(c, &v.Changed)
	wire.Int(c, &v.Reset)
	wire.Int(c, &v.ResetFrom)
	wire.Int(c, &v.Inherited)
	wire.Int(c, &v.Refetched)
	wire.Int(c, &v.Offer)
	for i := range wire.Len(c, &v.Reads) {
		r := &v.Reads[i]
		event.Subject(c, &r.Subject)
		event.Answer(c, r.Subject, &r.Answer)
		wire.Int(c, &r.Version)
		c.Bool(&r.Carried)
		wire.Int(c, &r.AsOf)
		wire.Int(c, &r.Until)
		c.Bool(&r.Fetched)
		c.Bool(&r.Refetched)
		c.Bool(&r.Fact)
		c.Bool(&r.Retired)
		wire.Int(c, &r.Crowd)
		wire.Int(c, &r.Echo)
		r.RequestID.Fields(c)
	}
}

// FirstHandFields codes which of the reads are first-hand, as an added group with some number.
func (v *View) FirstHandFields(c *wire.Codec, number uint8) {
	present := c.Added(number, slices.ContainsFunc(v.Reads, func(r Counted) bool { return r.FirstHand }))
	for i := range v.Reads {
		if present {
			c.Bool(&v.Reads[i].FirstHand)
		} else if c.Reading() {
			v.Reads[i].FirstHand = false
		}
	}
}
