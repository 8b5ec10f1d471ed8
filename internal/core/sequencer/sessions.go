package sequencer

import (
	"math"
	"slices"

	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/core/event"
)

// A past is what the sequencer knows of a session. Each position is one after which the session has had no
// event of some sort. It is that of the last such event, or a later one, such as the horizon when the session entered the window.
type past struct {
	// active is for the events that a commit's view must have.
	active readgate.Position
	// failed is for those that even a fenced view must have: withdrawn reads, cancelled calls, and see Commit.Divides.
	failed readgate.Position
	// decided is for decisions, take-backs and cancelled calls, which change what a fetch would replace. emptied is set if the
	// last of those retired every read, so that a fetch has nothing to replace and needs no proof. See Result.Replaceable.
	decided readgate.Position
	emptied bool
	// linked is for events of any kind. recent is set if it is such an event's own position.
	recent bool
	linked readgate.Position
}

// A pastNote is a past as a window's slot stores it. The slot's own position is past.linked. A slot
// with its note fills half a line of the processor's cache.
type pastNote struct {
	// Each is the distance back from the slot's position. One that does not fit is cut short, which gives a later position.
	active, failed, decided uint32
	emptied                 bool
}

// pastOf returns a session's past.
func (w *Windows) pastOf(session bundle.Tag) past {
	s := w.sessions.after(shared(session), 0)
	if s == nil {
		horizon := w.sessions.horizon
		return past{active: horizon, failed: horizon, decided: horizon, linked: horizon}
	}
	at, n := s.at(), &s.note
	return past{at - readgate.Position(n.active), at - readgate.Position(n.failed), at - readgate.Position(n.decided), n.emptied, true, at}
}

// setPast stores a session's past as of its latest event.
func (w *Windows) setPast(session bundle.Tag, p *past, at readgate.Position) {
	ago := func(then readgate.Position) uint32 { return uint32(min(at-then, math.MaxUint32)) }
	w.sessions.write(shared(session), at, pastNote{ago(p.active), ago(p.failed), ago(p.decided), p.emptied})
}

// shared returns the tag under which a session or a key is kept. Two that share one see each other's
// activity, which sends commits back needlessly. The simulation makes that common.
func shared(tag bundle.Tag) bundle.Tag { return tag.Short() }

// undisturbed reports whether a session is sure to have had no event, and not to have been pruned.
func (s *Sequencer) undisturbed(session check) bool {
	return s.pastOf(session.tag).active <= session.asOf && s.pruned[session.tag.Partition(s.partitions)] <= session.asOf
}

// A Link ties a session's event to the one before it. A gateway that knows the session up to
// Previous, and then applies this event, has missed nothing. See package sessioncache.
type Link struct {
	// Previous is a position after which the session had no other event, and was not pruned.
	Previous readgate.Position
	// Recent is set if the window had an earlier event of the session. It is only a hint.
	Recent bool
	// Spared, unless it is 0, can stand for Previous if the session's own last event was just there. Only cutoffs have come
	// since, and they did not reach so far. The sequencer cannot tell by itself, since sessions may share a tag.
	Spared readgate.Position
}

// SessionHorizon returns the oldest position from which a view of an idle session can be confirmed.
func (s *Sequencer) SessionHorizon() readgate.Position { return s.sessions.horizon }

// placeInSession takes an operation's event of a session, and adds to its result what that session's past shows.
func (s *Sequencer) placeInSession(o *claims, m *mark, r *Result) {
	p, at := s.pastOf(m.owner), s.position
	r.Link = Link{Previous: p.linked, Recent: p.recent}
	//sim:plant kept-view-outlives-prune skip
	r.Link.Previous = max(p.linked, s.pruned[m.owner.Partition(s.partitions)])
	//sim:plant cutoff-spares-every-session true 2
	if r.Link.Previous > p.linked && p.linked > s.idle[m.owner.Partition(s.partitions)] && p.recent {
		r.Link.Spared = p.linked
	}
	if c := o.commit; c != nil {
		// A decision since the commit's view may have marked reads that it does not retire.
		p.emptied, p.decided = c.retires && p.decided <= c.session.asOf, at
		if c.divides {
			p.failed = at
		}
	}
	switch m.kind {
	case event.KindRead:
		p.active, r.Replaceable, r.Decided = at, !p.emptied, p.decided
	case event.KindDelivered:
		// A view that misses this shows the read as unsettled, and the gateway
		// waits for it where it matters.
	case event.KindWithdrawn:
		p.failed = at
	case event.KindCancel:
		p.failed, p.decided = at, at
	case event.KindBroken:
		if s.noteSetback(m); m.takesBack { // a view may have it as delivered, and so make no claim
			p.failed, p.decided, p.emptied = at, at, false
		}
	case event.KindLate:
		p.active = at
		s.noteSetback(m)
	default:
		p.active = at
	}
	s.setPast(m.owner, &p, at)
}

// A setback is an event which says that the answer to a fetch broke or was late. It matters only to a commit that rests on that
// very fetch. Others must not be sent back for it, or a session's downloads could keep its commits from ever being decided.

// fetchTag stands for a fetch in the window of keys.
func fetchTag(session bundle.Tag, fetch event.RequestID) bundle.Tag {
	return shared(bundle.Tag{Head: session.Head ^ uint64(fetch)*0x9e3779b97f4a7c15})
}

// exclusiveTag stands for all of a session's exclusive commits there. No fetch has its number.
func exclusiveTag(session bundle.Tag) bundle.Tag { return fetchTag(session, math.MaxUint64) }

// noteSetback takes an event which says that an answer broke or was late.
func (s *Sequencer) noteSetback(m *mark) {
	s.keys.write(fetchTag(m.owner, m.fetch), s.position, struct{}{})
}

// missesSetback reports whether a commit rests on a fetch that may have had such an event since its view.
func (s *Sequencer) missesSetback(c *evidence, p *past) bool {
	missed := func(id event.RequestID) bool { return !s.keys.proves(check{fetchTag(c.session.tag, id), c.key.asOf}) }
	return p.linked > c.key.asOf && slices.ContainsFunc(c.fetches, func(f Fetch) bool { return slices.ContainsFunc(f.RequestIDs, missed) })
}
