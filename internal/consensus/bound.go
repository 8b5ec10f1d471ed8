package consensus

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
)

// The log's bound makes agents wait for replicas that are slow to save it. A partition with no majority up saves nothing,
// however long they wait, and the log is the only safe copy of its latest events. To refuse all requests would then spread
// one partition's outage to the rest. So the leader lifts the bound until that partition has caught up, and the disks' room takes its place.

// A LogLength is how the log stands to its bound, which is twice its budget.
type LogLength int

// The lengths.
const (
	LogWithinBound LogLength = iota
	LogGrowing               // the bound is lifted
	LogFull                  // a leader refuses reads and commits
)

// LogLength says whether the log is past its bound. Only the leader also counts the bundles that holders keep.
func (p *Peer) LogLength() LogLength {
	switch {
	case max(p.Log.Bytes(), p.bundled.Load()) <= 2*p.LogBytes:
		return LogWithinBound
	case p.lifted.Load():
		return LogGrowing
	}
	return LogFull
}

// reviewBound is called regularly. A new leader goes on from the last one's word.
func (o *leaderState) reviewBound() {
	long := max(o.Log.Bytes(), o.bundled.Load()) > o.LogBytes+o.LogBytes/2
	o.owed = long && (o.owed || o.lifted.Load() || slices.ContainsFunc(o.current.Partitions, o.lacksMajority))
	o.lifted.Store(o.owed && o.Directory.Version() >= 9 && !slices.ContainsFunc(o.current.Nodes, o.lacksRoomForLog))
}

func (o *leaderState) lacksMajority(p cluster.Partition) bool {
	up := 0
	for _, id := range p.Replicas {
		if placement.Live(o.healthOf(id)) {
			up++
		}
	}
	return 2*up <= len(p.Replicas)
}

func (o *leaderState) lacksRoomForLog(n cluster.Node) bool {
	h := o.healthOf(n.ID)
	return placement.Live(h) && h.Report.Full && (n.MemberID != 0 || h.Report.BundleBytes > 0)
}
