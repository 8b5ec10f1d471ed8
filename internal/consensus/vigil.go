package consensus

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// A vigil lets a follower give up early on a leader that has always been punctual. An election costs agents about 30 ms, and a
// silent leader's whole lease ten times that. On a busy or distant cluster gaps are usual, so there it waits for the lease.
// So it does for a leader that is laden (see package lateness), whose first gap may come after seconds of punctual work.
//
// One follower that has kept watch is enough. Another, which may only just have come back, agrees unless it has itself seen the leader late.
// If the leader turns out only to have stalled, leaders get their whole lease for timing.HastyFor. See journal/elections.md.
type vigil struct {
	ticked time.Time
	term   uint64    // of the last word
	upset  time.Time // when the leader was last late or away, or the follower itself was
	late   time.Time // when the leader was last late, within its lease
	hasty  time.Time // when it last gave one up that would have kept its lease

	// givenUp was last heard as a leader at lastLed, which is zero once that has been reviewed.
	givenUp cluster.NodeID
	lastLed time.Time
}

const lease = timing.LeaseTicks * timing.RaftTick

// hear is told of each word from a leader, and of when the one before came.
func (v *vigil) hear(now, before time.Time, term uint64) {
	if gap := now.Sub(before); gap > timing.PunctualGap {
		if v.upset = now; term == v.term && gap < lease {
			v.late = now
		}
	}
	v.term = term
}

// givesUp is called on each tick.
func (v *vigil) givesUp(now, lastLed time.Time) bool {
	if now.Sub(v.ticked) > timing.PunctualGap/2 { // the leader's word may be lying in a socket
		v.upset = now
	}
	v.ticked = now
	return v.agrees(now, lastLed, timing.PunctualLease) && now.Sub(v.upset) > timing.PunctualFor
}

// agrees reports whether the leader has been silent for some time, and nothing shows that to be usual.
func (v *vigil) agrees(now, lastLed time.Time, silence time.Duration) bool {
	return now.Sub(lastLed) > silence && now.Sub(v.late) > timing.PunctualFor && now.Sub(v.hasty) > timing.HastyFor
}

// giveUpEarly returns the ticks to leave to those who stand first.
func (m *member) giveUpEarly(lead cluster.MemberID) int {
	m.vigil.givenUp, m.vigil.lastLed = lead.Node(), m.lastLed
	return m.forget(lead)
}

// reviewHaste looks, when the lease of a leader that was given up would have ended, whether that has spoken and yet lost the lead.
// It was no haste if that node then goes on stalling without the lead.
func (m *member) reviewHaste() {
	v := &m.vigil
	if since, slow := m.board.SlowSince(v.givenUp); slow && since.After(v.hasty) && since.Sub(v.hasty) < timing.PunctualFor {
		v.hasty = time.Time{}
	}
	if !v.lastLed.IsZero() && time.Since(v.lastLed) > lease {
		if m.hosts.Last(v.givenUp).At.Sub(v.lastLed) > timing.PunctualGap && (m.leader() == 0 || m.leader().Node() != v.givenUp) {
			//sim:probe leader given up in haste
			v.hasty = time.Now()
		}
		v.lastLed = time.Time{}
	}
}
