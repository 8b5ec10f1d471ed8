package lateness

import (
	"time"

	"readgate/internal/core/cluster"
)

// The leader sends and hears most, so the work of leading may itself make a node late. Only a change of leader can show that:
// the lateness then leaves one node and comes to the other, both at once. Another change would not help.
const (
	// shownAfter is when that is judged. A score has by then lost nearly half of what has ended, and gained as much of what has begun.
	shownAfter = 3 * time.Second
	// grownAfter is when the heir's score is all there.
	grownAfter = 3 * memory
	// A burden is forgotten after burdenKept, since its two halves may have been two faults.
	burdenKept = 5 * time.Minute
)

// Outweighs reports whether a score is too bad to have the same cause as another.
func (s Score) Outweighs(other Score) bool { return s >= 2*other }

// A burden is the lateness that has come with the lead.
type burden struct {
	leader, former cluster.NodeID
	changed        time.Time
	level          Score // 0 if there is none
	shown          bool
}

func (b *burden) review(leader cluster.NodeID, worst map[cluster.NodeID]Score, slow map[cluster.NodeID]spell) {
	if leader != cluster.NoNode && leader != b.leader {
		*b = burden{leader: leader, former: b.leader, changed: time.Now()}
		if _, was := slow[b.former]; was {
			b.level = worst[b.former]
		}
	}
	switch since := time.Since(b.changed); {
	case b.level == 0, since < shownAfter:
	case since > burdenKept:
		b.level = 0
	case !b.shown:
		left, heard := worst[b.former]
		if b.shown = heard && left < b.level && worst[b.leader] >= b.level/4; !b.shown {
			b.level = 0
		}
	case since < grownAfter:
		b.level = max(b.level, worst[b.leader])
	}
}

// Burdened reports whether the leader's lateness is, or may yet prove to be, what any leader would have.
func (b *Board) Burdened() bool {
	return b.burden.level > 0 && (!b.burden.shown || !b.Worst(b.burden.leader).Outweighs(b.burden.level))
}
