package check

import "readgate"

// A session is one agent's part of the history. Everything derived from its ops
// is timed by its clock.
type session struct {
	ops   []opID
	clock clock
	scope readgate.Scope

	commits  []*commit
	resets   timeline[reset]
	pruned   timeline[*commit] // attempts refused with session_pruned
	copies   []*commit         // its forks and joins
	heritage heritage
	parts    map[nameID]partReads
	holdings map[nameID][]*holding
	counts   Counts
	leanedOn excuse // those whose conditions have held
	excused  map[string]int
}

// A clock is that of one source, or the reference that all are compared by.
// Times of one clock compare exactly, which keeps a session's requests in order
// however poorly its machine keeps time.
type clock struct {
	source           uint32
	uncertaintyNanos int64 // 0 for the reference
}

func (c *checker) clockOf(source uint32) clock {
	if nanos := int64(c.sources[source].ClockUncertainty); nanos > 0 {
		return clock{source, nanos}
	}
	return clock{}
}

// splitSessions gives each session its ops. One that was recorded by several
// clocks is timed by the reference.
func (c *checker) splitSessions() {
	groups := c.groupRows(len(c.sessionNames.text), func(r *row) (nameID, bool) { return r.session, true })
	c.sessions = convert(groups, func(ops []opID) session {
		first, last := c.row(ops[0]).source, c.row(ops[len(ops)-1]).source
		s := session{ops: ops, scope: c.sources[first].Scope}
		if first == last { // rows are in the order of their sources
			s.clock = c.clockOf(first)
		}
		return s
	})
}

// spanOf returns when one of the session's ops may have taken effect.
func (c *checker) spanOf(s *session, id opID) span {
	r := c.row(id)
	during := r.span
	if own := c.clockOf(r.source); own != s.clock {
		during = during.widen(own.uncertaintyNanos)
	}
	if r.unknown() {
		during.end = never
	}
	return during
}

// pendingOf returns when one of the session's ops was pending, or all of time if that is not known.
func (c *checker) pendingOf(s *session, id opID) span {
	nanos, known := c.pending[id]
	if !known {
		return allTime
	}
	at := span{nanos, nanos}
	if own := c.clockOf(c.row(id).source); own != s.clock {
		return at.widen(own.uncertaintyNanos)
	}
	return at
}

// checkSession checks every answer that the session got.
func (c *checker) checkSession(s *session) {
	m := c.buildMemory(s)
	for i := range m.subjects {
		for _, r := range m.subjects[i].reads.closed {
			m.checkRead(&m.subjects[i], r)
		}
	}
	for _, questions := range s.parts {
		for _, reads := range questions {
			for _, r := range reads.closed {
				if r.page != nil {
					m.checkSearch(r)
				} else if r.sure {
					m.checkPartRead(r)
				}
			}
		}
	}
	for _, cm := range s.commits {
		m.checkVerdict(cm)
		if cm.verdict == unfit && cm.takesLine() {
			m.checkRefusedTake(cm)
		} else {
			m.checkRefusal(cm)
		}
	}
}
