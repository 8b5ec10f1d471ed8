package cluster

import (
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A LossID is a random number that names a loss: a vouch after which the log may lack entries that had committed.
type LossID uint64

// A Loss is one for which the cluster has been put in quarantine.
type Loss struct {
	ID LossID
	// The log has no position between After and Before. Any of those may have been given out in the lost entries.
	After, Before readgate.Position
}

// Fields implements wire.Message.
func (l *Loss) Fields(c *wire.Codec) {
	wire.Int(c, &l.ID)
	wire.Int(c, &l.After)
	wire.Int(c, &l.Before)
}

func (m *Map) lacks(id LossID) bool {
	return !slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.ID == id })
}

// Covers reports whether the cluster has been put in quarantine for each of some losses.
func (m *Map) Covers(losses []LossID) bool { return !slices.ContainsFunc(losses, m.lacks) }

// lostEpochs is more changes of the map than the lost entries can have had.
const lostEpochs = 1 << 24

// AfterLosses returns the map that puts the cluster in quarantine, when its log has
// kept everything up to a position, and the clock shows a Unix time.
func (m *Map) AfterLosses(losses []LossID, kept readgate.Position, wallMillis int64) *Map {
	next := m.Clone()
	next.Epoch += lostEpochs // so that a node which knows a lost map takes this one
	s := &next.Settings
	s.Restored, s.Floor = true, ClockPosition(wallMillis)
	if s.Floor <= kept || s.Floor > LastClockPosition { // some clock is wrong
		s.Floor = kept + FloorGap
	}
	s.Rules.Version++
	for _, id := range losses {
		if m.lacks(id) {
			next.Losses = append(next.Losses, Loss{id, kept, s.Floor})
		}
	}
	return next
}

// Lost reports whether a position is one that a loss has skipped.
func (m *Map) Lost(position readgate.Position) bool {
	return m != nil && slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.After < position && position < l.Before })
}

// LostBefore returns the floor that the latest loss set, or 0.
func (m *Map) LostBefore() readgate.Position {
	if m == nil || len(m.Losses) == 0 {
		return 0
	}
	return m.Losses[len(m.Losses)-1].Before
}
