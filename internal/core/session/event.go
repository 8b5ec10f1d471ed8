package session

import (
	"readgate"
	"readgate/internal/base/assert"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// An Event is one of a session's events with its body decoded. It can be used again and again.
type Event struct {
	kind        event.Kind
	at, version readgate.Position
	read        event.Read
	notice      event.Notice
	offer       event.Offer
	glimpse     event.Glimpse
	// Decision is set if the event is one.
	Decision event.Decision
	// Pack may be set after Decode, to the PackOf the decision's plain copies. A Compact that has no reads then shares it.
	Pack *Pack
}

// Decode takes over an event whose kind is OfSession. The result points into its body.
func (v *Event) Decode(e *event.Event) error {
	v.kind, v.at, v.version, v.Pack = e.Kind, e.Position, e.Version, nil
	switch e.Kind {
	case event.KindRead:
		v.read.Subject.Name = leadingName(e.Body)
		return wire.Unmarshal(e.Body, &v.read)
	case event.KindCancel:
		return wire.Unmarshal(e.Body, &v.notice)
	case event.KindOffer:
		return wire.Unmarshal(e.Body, &v.offer)
	case event.KindGlimpse:
		return wire.Unmarshal(e.Body, &v.glimpse)
	case event.KindDecision:
		return wire.Unmarshal(e.Body, &v.Decision)
	default:
		v.read.Subject.Name = leadingName(e.Body)
		return wire.Unmarshal(e.Body, &v.read.Receipt)
	}
}

// spoken returns the cluster's version, if the event names it. A glimpse does since it can end a read before the session has had a decision.
func (v *Event) spoken() cluster.Version {
	switch v.kind {
	case event.KindDecision:
		return v.Decision.Version
	case event.KindGlimpse:
		return v.glimpse.Version
	}
	return 0
}

// Apply changes the state by an event of the batch that has a header.
func (s *State) Apply(h *event.Header, e *Event) {
	assert.That(e.at >= s.active.Position, "a session is given its events in the order of the log")
	s.version = max(s.version, e.spoken())
	s.noteForgiven(e)
	switch e.kind {
	case event.KindRead:
		version := e.version
		if e.read.Subject.Listing {
			version = e.at // a listing's version is when it was read
		}
		s.Read(h, e.at, version, &e.read)
	case event.KindLate:
		s.Late(h, e.at, &e.read.Receipt)
	case event.KindCancel:
		if e.notice.Spent != 0 {
			s.spendNotices(h, e.at, &e.notice)
		} else {
			s.Cancel(h, e.at, e.notice.Call)
		}
	case event.KindOffer:
		s.Show(h, e.at, &e.offer)
	case event.KindGlimpse:
		if e.glimpse.Redacts {
			redactAll(s, h, e.at, e.glimpse.Shown)
		} else {
			s.Glimpse(h, e.at, &e.glimpse)
		}
	case event.KindDecision:
		s.Decide(h, e.at, &e.Decision)
	default:
		s.Settle(h, e.at, e.kind, &e.read.Receipt)
	}
	assert.That(s.subjects >= 0, "a session counts each subject once")
}
