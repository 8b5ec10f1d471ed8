package former

import (
	"slices"
	"strconv"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// A past is what the sequencer knows of a session. Each position is one after which the session
// has had no event of some sort. It is that of the last such event, or else the window's horizon
// when the session entered it. With its slot it fills one line of the processor's cache.
type past struct {
	// active is for the events that a commit's view must have.
	active readgate.Position
	// failed is for those that even a fenced view must have: withdrawn reads, cancelled calls, and see Commit.Divides.
	failed readgate.Position
	// decided is for decisions, take-backs and cancelled calls, which change what a fetch would replace. emptied is set
	// if the last left no read to be replaced, and no reason to ask for proof. See Result.Replaceable.
	decided readgate.Position
	emptied bool
	// linked is for events of any kind. recent is set if it is such an event's own position.
	recent bool
	linked readgate.Position
}

// unknownPast returns the past of a session that the window does not have.
func (s *Sequencer) unknownPast() past {
	horizon := s.sessions.horizon
	return past{active: horizon, failed: horizon, decided: horizon, linked: horizon}
}

func (s *Sequencer) pastOf(session readgate.ID) past {
	if slot := s.sessions.get(session); slot != nil {
		return slot.note
	}
	return s.unknownPast()
}

// An answer that breaks or is late matters only to a commit that rests on that very fetch. The
// others must not be sent back for it, or a session's downloads could keep them from ever being decided.

// fetchID stands for a fetch in the window of keys.
func fetchID(session readgate.ID, fetch event.RequestID) readgate.ID {
	return readgate.KeyID(session, "\x00"+strconv.FormatUint(uint64(fetch), 36))
}

// noteSetback takes an event which says that an answer broke or was late.
func (s *Sequencer) noteSetback(p *past, e *event.Event) {
	var receipt event.Receipt
	if wire.Unmarshal(e.Body, &receipt) == nil {
		s.keys.Write(fetchID(e.Owner, receipt.RequestID), s.position)
	}
	if e.Kind == event.KindBroken && receipt.Again != nil { // a view may have it as delivered, and so make no claim
		p.failed, p.decided, p.emptied = s.position, s.position, false
	}
}

// missesSetback reports whether a commit rests on a fetch that may have had such an event since its view.
func (s *Sequencer) missesSetback(c *Commit) bool {
	missed := func(id event.RequestID) bool {
		return !s.keys.proves(Check{fetchID(c.Session.Subject, id), c.Key.AsOf})
	}
	return s.pastOf(c.Session.Subject).linked > c.Key.AsOf &&
		slices.ContainsFunc(c.Fetches, func(f Fetch) bool { return slices.ContainsFunc(f.RequestIDs, missed) })
}

// amend returns a session's past, for the event at the latest position to change.
func (s *Sequencer) amend(session readgate.ID) *past {
	p, known := s.sessions.annotate(session, s.position)
	if !known {
		*p = s.unknownPast()
	}
	return p
}
