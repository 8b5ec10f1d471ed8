package session

// A session is pruned once some of its reads have been dropped (rule 9). It cannot commit until a reset mends it.
//
// A reset ends only the reads that were made before it arrived (rule 7), and after a fault its arrival
// may be known only to within seconds. A session that had dropped a read from those seconds could not be
// mended, since that read may be the next agent's. So a pruned session goes on recording its reads,
// keeps the newest, and notes the position of the newest one that it has dropped.

import (
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// keptWhenPruned is how many of its newest reads a pruned session is sure to keep. A reset mends
// the session if no more than that many may have come after the reset arrived.
const keptWhenPruned = 128

type pruning struct {
	pruned bool
	// unmended is set if the session's latest reset has left it pruned.
	unmended bool
	// lost is the position of the newest read that has been dropped. The session has all later ones.
	lost readgate.Position
}

// limit returns how many subjects the session may have, under a limit on distinct reads.
func (s *State) limit(maxReads int) int {
	if s.pruned {
		return min(maxReads, 2*keptWhenPruned)
	}
	return maxReads
}

// enforceLimit prunes a session that has too many subjects.
func (s *State) enforceLimit(maxReads int) {
	if s.subjects > s.limit(maxReads) {
		s.dropThrough(s.beforeNewest(min(maxReads, keptWhenPruned)))
	}
}

// Prune drops the session's reads if it has had no event after a position.
// An empty session has nothing to lose, and stays usable.
func (s *State) Prune(idle readgate.Position) {
	if s.active.Position <= idle && s.subjects > 0 {
		s.Lose()
	}
}

// Lose makes the session a pruned one, and drops whatever reads it has.
func (s *State) Lose() { s.dropThrough(s.changed) }

// AsPruned returns the view of a session that had been pruned before this state's first event. The reads
// that it lost then are older than any reset's arrival, so only what this state has dropped counts as Lost.
func (s *State) AsPruned() View {
	v := View{Pruned: true, Changed: s.changed}
	if s.pruned {
		v.Lost = s.NewestLost()
	}
	return v
}

// NewestLost returns the position of the newest read that the session does not keep, if it is pruned.
func (s *State) NewestLost() readgate.Position { return max(s.lost, s.beforeNewest(keptWhenPruned)) }

// beforeNewest skips a number of the newest records and returns the position of the next, or 0 if there is none.
func (s *State) beforeNewest(records int) readgate.Position {
	if s.pages.count() <= records {
		return 0
	}
	var positions []readgate.Position
	for p := range s.pages.all() {
		for i := range p.records {
			positions = append(positions, p.records[i].last)
		}
	}
	slices.Sort(positions)
	return positions[len(positions)-1-records]
}

// dropThrough prunes the session of its reads up to a position.
func (s *State) dropThrough(position readgate.Position) {
	//sim:probe session pruned
	var kept pages
	for p := range s.pages.all() {
		for i := range p.records {
			if r := &p.records[i]; r.last > position {
				kept.first.records = append(kept.first.records, *r)
			}
		}
	}
	s.pages = kept
	s.split(0)
	s.subjects, s.ended, s.lost, s.limitBytes = s.countSubjects(), nil, max(s.lost, position), 0
	s.compactIfDue()
	//sim:plant silent-prune false
	s.pruned = true
}

// mend applies a reset that has a position, and arrived at an earlier one. A pruned session becomes
// usable if it has kept every read since that arrival.
func (s *State) mend(at, arrived readgate.Position) {
	//sim:plant doubted-reset-leaves-session-pruned skip if s.beforeNewest(0) > arrived
	switch {
	case !s.pruned:
	case s.NewestLost() <= arrived:
		s.pruning, s.floor = pruning{}, at
	default:
		s.dropThrough(s.NewestLost())
		s.unmended = true
	}
}

// pruningFields codes what a pruned session has lost. Before format 7 that was every read.
func (s *State) pruningFields(c *wire.Codec) {
	if c.Reading() {
		if s.pruning = (pruning{pruned: s.pruned}); s.pruned {
			s.lost = s.changed
		}
	}
	if c.Added(12, s.pruned) {
		wire.Int(c, &s.lost)
		c.Bool(&s.unmended)
	}
}
