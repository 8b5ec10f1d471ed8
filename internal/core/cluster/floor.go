package cluster

import (
	"time"

	"readgate"
)

// A cluster that may lack some of its past, after a restore or a loss, does not know which positions were given
// out. So it goes on from a floor: the time, on a clock that runs faster than any cluster gives out positions.
// That is 410,000 attempts a second, and the leader holds a cluster to it.

const (
	positionsPerMilli = 4000
	// clockStartMillis is when 2024 began. Format 5 counted from 2025, and could
	// add 51 days for each restore in a row. The year between covers seven of those.
	clockStartMillis = 1_704_067_200_000
	// FloorGap is the positions that are taken to have been lost if a clock is
	// known to be wrong: four years' worth at 140,000 a second.
	FloorGap = 1 << 44
	// LastClockPosition is reached in 2095. It leaves FloorGap positions below 2^53.
	LastClockPosition = 1<<53 - FloorGap
)

// ClockPosition returns the position that stands for a Unix time.
func ClockPosition(wallMillis int64) readgate.Position {
	return readgate.Position(max(0, wallMillis-clockStartMillis) * positionsPerMilli)
}

// TimeOwed returns how long a batch must last that goes from one position to another, at a Unix time. A cluster that
// has caught up with the clock may go no faster than it does, or the next floor would be among its positions.
func TimeOwed(from, to readgate.Position, wallMillis int64) time.Duration {
	if to <= ClockPosition(wallMillis) {
		return 0
	}
	return time.Duration(to-from) * time.Millisecond / positionsPerMilli
}

// ClockTime is the inverse of ClockPosition.
func ClockTime(position readgate.Position) time.Time {
	return time.UnixMilli(clockStartMillis + int64(position/positionsPerMilli))
}
