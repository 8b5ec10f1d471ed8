package consensus

import (
	"time"

	"readgate/internal/base/timing"
)

// A vigil lets a follower give up early on a leader that has always been punctual. An election costs agents about 30 ms, and a
// silent leader's whole lease ten times that. On a busy or distant cluster gaps are usual, so there it waits for the lease.
// It is wrong at most once in timing.PunctualFor, and an election needs a majority to be wrong at once. See journal/elections.md.
type vigil struct {
	ticked time.Time
	upset  time.Time // when the leader was last late, or the follower itself was
}

// hear is told of each word from a leader, and of when the one before came.
func (v *vigil) hear(now, before time.Time) {
	if now.Sub(before) > timing.PunctualGap {
		v.upset = now
	}
}

// givesUp is called on each tick.
func (v *vigil) givesUp(now, lastLed time.Time) bool {
	if now.Sub(v.ticked) > timing.PunctualGap/2 { // the leader's word may be lying in a socket
		v.upset = now
	}
	v.ticked = now
	return now.Sub(lastLed) > timing.PunctualLease && now.Sub(v.upset) > timing.PunctualFor
}
