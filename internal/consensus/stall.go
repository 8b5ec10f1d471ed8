package consensus

import (
	"time"

	"readgate/internal/base/timing"
)

// Heartbeats need no disk, so Raft never notices one that has stalled. A node reports that itself,
// and then counts as silent. It does not stand for election, and if it leads it hands over.

// outrunBy is how many entries must have committed without a leader's disk, for the others' to count as
// quicker. While all are slow, the few batches in flight are the most that any can be ahead.
const outrunBy = 2 * maxBatchesFlying

// fitToLead reports whether the member's disk keeps up.
func (m *member) fitToLead() bool { return m.Stalled() == 0 && !m.Log.DiskBehind() }

// reviewDisk passes the lead on if the other members' disks are doing without this one. It is called at each tick.
//
// A leader with a slow disk delays nobody at first, since the others make a majority. So it hands over only once they
// are outrunBy entries ahead. If its disk falls far behind, it orders nothing more, and hands over after
// timing.DiskBehindTicks. The entries that its disk lacks have committed, which also shows that the others are quicker.
func (o *leaderState) reviewDisk() {
	if o.diskBehindTicks++; !o.Log.DiskBehind() {
		o.diskBehindTicks = 0
	}
	outrun := o.Stalled() > 0 && o.applied.index >= o.Log.Durable().Last.Index+outrunBy
	if (outrun || o.diskBehindTicks >= timing.DiskBehindTicks) && o.handOver() && !o.yielding {
		o.yielding = true
		o.Logger.Warn("handing over the lead, as this node's disk is not keeping up with the other members'")
	}
}

// reviewProgress is called at each tick.
func (p *Peer) reviewProgress() {
	if stamp := p.Directory.Stamp(); stamp != p.search.stamp {
		p.search.stamp, p.search.moved = stamp, time.Now()
	}
}

// logMoves reports whether anything has committed lately. A member whose disk has stalled keeps a leader
// in office, but cannot help it to commit. For a node that has restarted, such a leader is as good as none.
func (p *Peer) logMoves() bool { return time.Since(p.search.moved) < timing.LeaderSilence }
