package cluster

import (
	"maps"
	"slices"

	"readgate"
	"readgate/internal/net/wire"
)

// A continuous backup learns of a position long after the cluster has passed it, and must give it the settings that it had.
// So from version 8 the map has the latest changes of the settings. It forgets the oldest beyond these limits.
const maxPeriods, maxPeriodsBytes = 128, 32 << 10

// A Period is a range of positions whose commits were all judged by the same settings. It lasts until the next begins.
type Period struct {
	After readgate.Position
	// WallMillis is when it began, on the clock that dates commits.
	WallMillis int64
	Choices    Choices
}

// Fields implements wire.Message.
func (p *Period) Fields(c *wire.Codec) {
	wire.Int(c, &p.After)
	wire.Int(c, &p.WallMillis)
	p.Choices.Fields(c)
}

// NotePeriod records that the map's settings are in force after a position, unless they have been so before.
func (m *Map) NotePeriod(after readgate.Position, wallMillis int64) {
	choices := m.Settings.Stored()
	if n := len(m.Periods); n > 0 && maps.Equal(m.Periods[n-1].Choices, choices) {
		return
	}
	m.Periods = slices.DeleteFunc(m.Periods, func(p Period) bool { return p.After >= after }) // which had no position
	m.Periods = append(m.Periods, Period{after, wallMillis, choices})
	bytes := 0
	for i := range slices.Backward(m.Periods[:len(m.Periods)-1]) {
		if bytes += len(wire.Marshal(&m.Periods[i])); bytes > maxPeriodsBytes || len(m.Periods)-i > maxPeriods {
			m.Periods = m.Periods[i+1:]
			return
		}
	}
}

// PeriodAfter returns the period of the position that follows another, or nil if the map does not go back so far.
// It also returns where the next one that it has begins, or 0.
func (m *Map) PeriodAfter(position readgate.Position) (period *Period, next readgate.Position) {
	for i := range m.Periods {
		if m.Periods[i].After > position {
			return period, m.Periods[i].After
		}
		period = &m.Periods[i]
	}
	return period, 0
}
