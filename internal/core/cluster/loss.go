package cluster

import (
	"cmp"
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
	// Before is 0 from when an operator gives up the log's end until the quarantine. Those entries stay, and feeds pass them over.
	After, Before readgate.Position
	// GivenUp is set if an operator has given up the log's end, at a position where every partition had a replica.
	// It is never set before version 8. Only the map codes it, after its losses.
	GivenUp bool
}

func (l Loss) skips(position readgate.Position) bool {
	return l.After < position && position < l.Before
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

// Covers reports whether the cluster has been put in quarantine for each of its own losses, and of some others.
func (m *Map) Covers(losses []LossID) bool {
	return !slices.ContainsFunc(losses, m.lacks) && !slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.Before == 0 })
}

// Kept returns the position from which a quarantine goes on, in a log that ends at another.
func (m *Map) Kept(end readgate.Position) readgate.Position {
	for _, l := range m.Losses {
		if l.Before == 0 {
			end = min(end, l.After)
		}
	}
	return end
}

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
	for i := range next.Losses {
		next.Losses[i].Before = cmp.Or(next.Losses[i].Before, s.Floor)
	}
	for _, id := range losses {
		if m.lacks(id) {
			next.Losses = append(next.Losses, Loss{ID: id, After: kept, Before: s.Floor})
		}
	}
	return next
}

// Lost reports whether a position is one that a loss has skipped.
func (m *Map) Lost(position readgate.Position) bool {
	return m != nil && slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.skips(position) })
}

// GaveUp is Lost for only the losses that are GivenUp.
func (m *Map) GaveUp(position readgate.Position) bool {
	return m != nil && slices.ContainsFunc(m.Losses, func(l Loss) bool { return l.GivenUp && l.skips(position) })
}

// FloorAt returns the floor that was in force at a position. It knows no restore's from before a loss.
func (m *Map) FloorAt(position readgate.Position) (floor readgate.Position) {
	if position >= m.Settings.Floor {
		return m.Settings.Floor
	}
	for _, l := range m.Losses {
		if l.Before <= position {
			floor = max(floor, l.Before)
		}
	}
	return floor
}

// LostBefore returns the floor that the latest loss set, or 0.
func (m *Map) LostBefore() (floor readgate.Position) {
	for i := 0; m != nil && i < len(m.Losses); i++ {
		floor = max(floor, m.Losses[i].Before)
	}
	return floor
}
