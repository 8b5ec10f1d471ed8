package sequencer

import (
	"readgate"
	"readgate/internal/core/bundle"
	"readgate/internal/net/wire"
)

// A gateway seldom knows that a read is stale before the sequencer says so. It would then ask the
// shard's replica who moved it, and come back with a rejection. The sequencer spares it both where
// it can rule that same rejection itself, and otherwise answers Moved.

// Seen describes the oldest read that counts of a check's subject.
type Seen struct {
	Version readgate.Position
	Carried bool
}

// fields codes it by its distance from its check's position.
func (s *Seen) fields(c *wire.Codec, asOf readgate.Position) {
	distance := fold(asOf - s.Version)
	wire.Int(c, &distance)
	if c.Bool(&s.Carried); c.Reading() {
		s.Version = asOf - unfold(distance)
	}
}

// reject turns a commit whose checks have failed into its rejection, and returns the stale reads, which
// are good until the next call. It returns nil, and changes nothing, unless all is certain.
func (s *Sequencer) reject(o *claims, moved []int) []byte {
	c := o.commit
	// If the session has been active, its own parallel commit may have made a write, which rule 12 excuses.
	//sim:plant leader-rejects-parallel false 4
	if c.readSet != nil || len(o.marks) == 0 || moved[len(moved)-1] >= len(c.seen) || !s.undisturbed(c.session) {
		return nil
	}
	s.stale = s.stale[:0]
	for _, i := range moved {
		shard, seen := c.checks[i].tag, c.seen[i]
		var stale readgate.Stale
		if stale.Version, stale.Carried, stale.Current = seen.Version, seen.Carried, s.writes.last(shard); stale.Current <= seen.Version {
			return nil
		}
		names := s.recent.names(shard, stale.Current)
		if names == nil { // the write is not recent, or it is a folder's
			return nil
		}
		s.stale = bundle.AppendStale(s.stale, names, stale)
	}
	//sim:probe commit rejected by the leader
	o.marks[0], o.marks, c.retires = o.marks[len(o.marks)-1], o.marks[:1], false
	return s.stale
}
