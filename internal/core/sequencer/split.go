package sequencer

import (
	"cmp"
	"slices"

	"readgate/internal/base/assert"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A Split is some operations, each in two halves: the claims that the sequencer checks, and the payload that goes into a bundle.
// Only Add makes either half, so the two agree. The zero value is empty and ready.
type Split struct {
	Count           int
	Claims, Payload []byte

	// scratch is kept from one operation to the next, once there is one.
	scratch *splitter
}

// A splitter is the state of Split.Add.
type splitter struct {
	codec    claimCodec
	evidence evidence
	events   []byte
	placed   []event.Event // for Complete
}

// Fields implements wire.Message.
func (s *Split) Fields(c *wire.Codec) {
	wire.Int(c, &s.Count)
	c.Bytes(&s.Claims)
	c.Bytes(&s.Payload)
	if c.Reading() && (s.Count < 0 || s.Count > len(s.Claims)) {
		c.Fail()
	}
}

// Add adds an operation, whose memory may then be used again.
func (s *Split) Add(op *Op) {
	if s.scratch == nil {
		s.scratch = new(splitter)
	}
	w, c := s.scratch, &s.scratch.codec
	w.events, c.Codec, c.room = bundle.AppendEvents(w.events[:0], op.Events), wire.Writer(s.Claims), c.room.emptied()
	o := claims{opens: s.Count == 0, reads: op.Read != nil, marks: extend(&c.room.marks, len(op.Events))}
	payload, payloads := bundle.Payload{Events: w.events}, wire.Writer(s.Payload)
	if o.reads {
		o.read, payload.Guess = op.Read.tagged(), op.Read.Version
	}
	if op.Commit != nil {
		o.commit = &w.evidence
		o.commit.take(op, extend(&c.room.checks, len(op.Commit.Checks)))
	}
	for i := range op.Events {
		o.marks[i] = markOf(&op.Events[i])
	}
	c.claims(&o)
	payload.Fields(&payloads)
	s.Count, s.Claims, s.Payload = s.Count+1, c.Buffer(), payloads.Buffer()
	if clear(o.marks); o.commit != nil {
		w.evidence = evidence{}
	}
}

// Append adds the operations of another. Add may not follow.
func (s *Split) Append(other *Split) {
	s.Count, s.Claims, s.Payload = s.Count+other.Count, append(s.Claims, other.Claims...), append(s.Payload, other.Payload...)
}

// Bytes returns the size of both halves.
func (s *Split) Bytes() int { return len(s.Claims) + len(s.Payload) }

// Reset removes the operations, and keeps the memory.
func (s *Split) Reset() { s.Count, s.Claims, s.Payload = 0, s.Claims[:0], s.Payload[:0] }

func (k Check) tagged() check { return check{bundle.TagOf(k.Subject), k.AsOf} }

// take fills the evidence in from an operation's Commit.
func (e *evidence) take(op *Op, checks []check) {
	c := op.Commit
	*e = evidence{
		began: c.Began, session: c.Session.tagged(), key: c.Key.tagged(), checks: checks,
		readSet: c.ReadSet, pack: c.Pack, writesAfter: c.WritesAfter, folders: c.Folders, fetches: c.Fetches, staged: c.Staged,
		fenced: c.Fenced, retires: c.Retires, divides: c.Divides, insists: c.Insists, exclusive: c.Exclusive,
		seat: c.Seat, follows: c.Follows, rules: c.Rules, right: c.Right, revokes: c.Revokes, doubts: c.Doubts,
	}
	for i := range c.Checks {
		e.checks[i] = c.Checks[i].tagged()
	}
	// Only a decision can be made a rejection, and not if the stale reads that it knows of are in an attachment.
	attaches := slices.ContainsFunc(op.Events, func(e event.Event) bool { return e.Kind == event.KindAttachment })
	if n := len(op.Events); n > 0 && op.Events[n-1].Kind.OfSession() {
		assert.That(op.Events[n-1].Owner == c.Session.Subject, "a commit's evidence is of the session that gets its event")
		if op.Events[n-1].Kind == event.KindDecision && !attaches {
			e.seen = c.Seen[:min(len(c.Seen), len(c.Checks))]
		}
	}
}

func markOf(e *event.Event) mark {
	m := mark{kind: e.Kind, owner: bundle.TagOf(e.Owner)}
	switch e.Kind {
	case event.KindRevision:
		m.names = event.RevisionNames(e.Body)
	case event.KindPrune:
		var prune event.Prune
		if wire.Unmarshal(e.Body, &prune) == nil && prune.Marked && !prune.All {
			m.idle = prune.Idle
		}
	case event.KindBroken, event.KindLate:
		var receipt event.Receipt
		if wire.Unmarshal(e.Body, &receipt) == nil {
			m.fetch, m.takesBack = receipt.RequestID, e.Kind == event.KindBroken && receipt.Again != nil
		}
	}
	return m
}

// Complete adds to the operations' results what the sequencer leaves to their payloads. It calls placed for each event of a session.
func (s *Split) Complete(results []Result, placed func(*event.Event, *Result)) error {
	var p bundle.Payload
	var events []event.Event
	if s.scratch != nil {
		events = s.scratch.placed
		defer func() { s.scratch.placed = events }()
	}
	prefetch.Slice(s.Payload)
	payloads := wire.Reader(s.Payload)
	for i := range results {
		r := &results[i]
		if p.Fields(&payloads); r.Status != Placed {
			continue
		}
		if r.Version = cmp.Or(r.Version, p.Guess); len(p.Events) == 0 {
			continue
		}
		ruling := bundle.Ruling{Placed: true, Version: r.Version, Stale: r.stale}
		var err error
		if events, err = p.Place(&ruling, r.Position, events); err != nil {
			return err
		}
		e := &events[len(events)-1]
		if len(r.stale) > 0 {
			r.Rejection, r.stale = e.Body, nil
		}
		//sim:plant kept-view-ignores-rejection insert events, _ = p.Place(new(bundle.Ruling), r.Position, nil); e.Body = events[len(events)-1].Body
		if e.Kind.OfSession() {
			placed(e, r)
		}
	}
	return payloads.Finish()
}
