package consensus

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// An operator may want the lead in one zone, off a drained node, or on one member. That is only a wish: nothing is ordered
// during a transfer, so the lead goes only to a member that can take it at once, and that would not have to give it back.

const (
	// steadyFor is how long a member must have been well before the lead comes to it by itself.
	// A zone whose links come and go would otherwise take the lead down with it each time.
	steadyFor = 5 * time.Second
	// maxSteadyDoublings is how often that time doubles, while one transfer after another fails.
	maxSteadyDoublings = 6
)

// A wish is what a leader knows of the member that should lead in its place.
type wish struct {
	heir  cluster.MemberID
	since time.Time // from when that has been well
	tries int
}

// wouldLead reports whether the member is ready to be given the lead for no fault of the leader's.
func (m *member) wouldLead() bool {
	return m.fitToLead() && m.stops.began.IsZero() && !m.rejoin.Behind() && (m.gaveWay.at.IsZero() || time.Since(m.gaveWay.at) > giveWayEvery)
}

// well reports whether another member would lead as well as this one.
func (o *leaderState) well(heir cluster.MemberID) bool {
	h := o.healthOf(heir.Node())
	return h.Report != nil && h.Silent < timing.SilentAfter && h.Report.WouldLead &&
		h.Report.Hears >= o.heardWithin(timing.SilentAfter) && o.applied.votes(heir) && o.hosts.Running(heir)
}

// passLead starts a transfer to a member that is well, and reports whether that is near enough to the log's end for one.
func (o *leaderState) passLead(heir cluster.MemberID, why string) bool {
	if status := o.raft.Status(); !o.nearEnd(status.Progress[uint64(heir)].Match, status.GetCommit()) {
		return false
	}
	//sim:probe lead moved as wished
	o.Logger.Info("handing over the lead, as "+why, "peer", heir.Node())
	o.raft.TransferLeader(uint64(heir))
	return true
}

// reviewWish is called regularly. It passes the lead to a member that the map prefers.
func (o *leaderState) reviewWish() {
	heir := o.memberID
	for _, voter := range o.applied.voters() {
		if o.current.LeadRank(voter.Node()) < o.current.LeadRank(heir.Node()) && o.well(voter) {
			heir = voter
		}
	}
	if heir != o.wish.heir {
		o.wish.heir, o.wish.since = heir, time.Now()
	}
	if heir != o.memberID && time.Since(o.wish.since) >= steadyFor<<o.wish.tries && o.passLead(heir, "this node is drained or outside --leader-zone") {
		o.wish.since, o.wish.tries = time.Now(), min(o.wish.tries+1, maxSteadyDoublings)
	}
}
