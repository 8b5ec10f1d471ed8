package lateness

import (
	"math"

	"readgate/internal/core/cluster"
)

// In a small cluster all members serve agents, so one that is much later than the others has a fault. The leader of a
// large one does work that no other node does. Under load that work makes it late, as it would any heir, and a change
// of leader costs most just then. Such a leader is laden, and the others are more patient with it. See journal/overload.md.
const (
	// ladenFrom is in positions a second, of which an attempt takes one for each read and one for its commit.
	ladenFrom = 5000
	// ladenLate takes the place of Late for its stops and its delay. It is then late for over a quarter of the time.
	ladenLate = Late * 5 / 2
)

// A load is how fast the log has lately grown. It goes by log time, so a member that catches up sees no burst.
type load struct {
	last      cluster.Stamp
	perSecond float64
	large     bool
}

// Weigh notes how far the log has come, and whether the cluster is large.
func (b *Board) Weigh(now cluster.Stamp, large bool) {
	l := &b.load
	if passed := (now.Time - l.last.Time).Seconds(); passed > 0 && l.last.Position > 0 && now.Position >= l.last.Position {
		rate := float64(now.Position-l.last.Position) / passed
		l.perSecond = rate + (l.perSecond-rate)*math.Exp(-passed/memory.Seconds())
	}
	l.last, l.large = now, large
}

// Laden reports whether leading is so much work that it may itself make the leader late.
func (b *Board) Laden() bool { return b.load.large && b.load.perSecond >= ladenFrom }
