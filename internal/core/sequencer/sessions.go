package sequencer

import "readgate"

// A past is what the sequencer knows of a session. Each position is one after which the session
// has had no event of some sort. It is that of the last such event, or else the window's horizon
// when the session entered it. With its slot it fills one line of the processor's cache.
type past struct {
	// active is for the events that a commit's view must have.
	active readgate.Position
	// failed is for reads whose answers did not arrive or were late, and for cancelled calls.
	failed readgate.Position
	// decided is for decisions. emptied is set if the last left no read to be
	// replaced. They only save gateways work: see Result.Replaceable.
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

// amend returns a session's past, for the event at the latest position to change.
func (s *Sequencer) amend(session readgate.ID) *past {
	p, known := s.sessions.annotate(session, s.position)
	if !known {
		*p = s.unknownPast()
	}
	return p
}
