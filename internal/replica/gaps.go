package replica

import (
	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

// A gap is a loss of entries from the log. Any session may have had reads in those entries, so even
// one that seems to have no reads is pruned.
//
// The exception is an empty session that could be forgotten before the gap. Some replicas have deleted its record
// already, so the others must forget it too. The quarantine then treats it like any name that has no record.
type gap struct {
	// at is the cutoff that followed the loss, and before is the cutoff that held until then.
	at, before cluster.Stamp
}

func (g *gap) Fields(c *wire.Codec) {
	g.at.Fields(c)
	g.before.Fields(c)
}

// gaps are all of a partition's, oldest first. A record may not be looked at until several have passed.
type gaps []gap

func (g *gaps) Fields(c *wire.Codec) { wire.Slice(c, (*[]gap)(g)) }

// latest returns the position that followed the last gap, or 0.
func (g *gaps) latest() readgate.Position {
	if len(*g) == 0 {
		return 0
	}
	return (*g)[len(*g)-1].at.Position
}

// prunes reports whether the first gap after a session's last event prunes it.
func (g *gaps) prunes(s *session.State) bool {
	active := s.Active().Position
	for _, next := range *g {
		if active <= next.at.Position {
			return !s.Empty() || !s.Forgettable(next.before)
		}
	}
	return false
}
