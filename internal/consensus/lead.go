package consensus

import (
	"cmp"
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/lateness"
	"readgate/internal/core/cluster"
)

// Raft keeps a leader in office while it reaches a majority of the members at all. It may be slow or starved, reach no other node,
// or be where an operator does not want it. So a leader passes the lead on once another member has been better on one of
// those grounds for some time. Nothing is ordered during a transfer, so the heir must be able to take it at once.
// The lead never goes to a slow member on any ground.
//
// A fault may come with the lead: its work may slow any member, and a node with a slow link may jam its connection
// to whoever leads. The lead would then go round for ever. So it stays with an heir that is as late as the last leader was
// (see Burdened). And a member that has given way does not do so again within giveWayEvery,
// unless its new fault shows itself to be another. Nor does a wish bring the lead back in that time.
const giveWayEvery = 5 * time.Minute

const (
	// slowedWithin is how soon a member turns slow if leading is what slows it.
	slowedWithin = 15 * time.Second
	// steadyFor is how long a member must have been well before the lead comes to it for no fault of the leader's.
	// A zone whose links come and go would otherwise take the lead down with it each time.
	steadyFor = 5 * time.Second
	// maxDoublings is how often a ground's time doubles, while one transfer after another fails.
	maxDoublings = 6
)

// A ground is a reason to pass the lead on.
type ground struct {
	why   string
	fault bool          // it is the leader's
	after time.Duration // for which it must hold
	// holds reports whether a voter that is running would be the better leader.
	holds func(o *leaderState, heir *cluster.Report) bool
}

const groundCount = 4

// grounds has the weightiest first.
var grounds = [groundCount]ground{
	{"this node is slow, and another member is not", true, reviewTicks * timing.RaftTick, func(o *leaderState, heir *cluster.Report) bool {
		since, slow := o.board.SlowSince(o.Self.ID)
		another := !o.hasGivenWay() || o.beganApartFromLead(since) || o.board.Worst(o.Self.ID).Outweighs(o.gaveWay.score)
		return slow && another && !o.board.Burdened() && o.unheard(heir) >= 0
	}},
	{"this node's host withholds its cores, and another member's does not", true, starvedFor, func(o *leaderState, heir *cluster.Report) bool {
		return o.hunger.exceeds(heir.StolenPercent) && !o.hasGivenWay() && o.unheard(heir) >= 0
	}},
	// A node that has just come back may reach one member a little before another, so this takes a lasting difference.
	{"another member hears nodes that this one does not", true, timing.LiveWithin, func(o *leaderState, heir *cluster.Report) bool {
		unheard := heir.Hears - o.heardWithin(timing.LiveWithin)
		return unheard > 0 && (!o.hasGivenWay() || unheard > o.gaveWay.unheard)
	}},
	{"this node is drained, outside --leader-zone, or a stand-in", false, steadyFor, func(o *leaderState, heir *cluster.Report) bool {
		return o.current.LeadRank(heir.Node.ID) < o.current.LeadRank(o.Self.ID) && heir.WouldLead && o.unheard(heir) >= 0
	}},
}

// A succession is what a leader has found on each ground.
type succession [groundCount]struct {
	held  map[cluster.MemberID]time.Duration // for how long it has held for each heir, leaving out pauses of this process
	tries int
}

// A handover is the last that a member has made for a fault of its own.
type handover struct {
	at      time.Time
	term    uint64
	unheard int
	score   lateness.Score
}

func (h handover) lately() bool { return !h.at.IsZero() && time.Since(h.at) < giveWayEvery }

// hasGivenWay does not count a transfer of this term, which has failed.
func (o *leaderState) hasGivenWay() bool { return o.gaveWay.lately() && o.gaveWay.term != o.term }

// beganApartFromLead reports whether a fault that began at some time cannot have come with the lead.
func (o *leaderState) beganApartFromLead(began time.Time) bool {
	return began.Before(o.opened) || began.Sub(o.opened) > slowedWithin
}

// reviewLead is called every reviewTicks. If another member is better still than the heir, the lead moves again.
func (o *leaderState) reviewLead() {
	heirs, passed := o.heirs(), false
	for i, g := range grounds {
		found, held := &o.succession[i], map[cluster.MemberID]time.Duration{}
		for _, heir := range heirs {
			if r := o.healthOf(heir.Node()).Report; g.holds(o, r) {
				held[heir] = found.held[heir] + reviewTicks*timing.RaftTick
				if passed || held[heir] < g.after<<found.tries || !o.passLead(heir, g.why) {
					continue
				}
				passed, held[heir], found.tries = true, 0, min(found.tries+1, maxDoublings)
				if g.fault {
					//sim:probe lead passed on for a fault
					o.gaveWay = handover{time.Now(), o.term, max(0, r.Hears-o.heardWithin(timing.LiveWithin)), o.board.Worst(o.Self.ID)}
				}
			}
		}
		found.held = held
	}
}

// heirs returns the other voters that are running: those that the map prefers first, and of those the furthest along.
func (o *leaderState) heirs() []cluster.MemberID {
	progress := o.raft.Status().Progress
	heirs := slices.DeleteFunc(o.applied.voters(), func(voter cluster.MemberID) bool { return !o.mayInherit(voter) })
	slices.SortStableFunc(heirs, func(a, b cluster.MemberID) int {
		return cmp.Or(o.current.LeadRank(a.Node())-o.current.LeadRank(b.Node()), cmp.Compare(progress[uint64(b)].Match, progress[uint64(a)].Match))
	})
	return heirs
}

func (o *leaderState) mayInherit(heir cluster.MemberID) bool {
	h := o.healthOf(heir.Node())
	return heir != o.memberID && h.Report != nil && h.Silent < timing.SilentAfter && !h.Report.Node.Stopping && o.applied.votes(heir) && o.hosts.Running(heir)
}

// unheard returns how many more nodes another member has just heard than this one.
func (o *leaderState) unheard(heir *cluster.Report) int {
	return heir.Hears - o.heardWithin(timing.SilentAfter)
}

// wouldLead reports whether the member is ready to be given the lead for no fault of the leader's.
func (m *member) wouldLead() bool {
	return m.fitToLead() && m.stops.began.IsZero() && !m.rejoin.Behind() && !m.gaveWay.lately() && !m.hunger.starved()
}

// well reports whether another member would lead as well as this one.
func (o *leaderState) well(heir cluster.MemberID) bool {
	r := o.healthOf(heir.Node()).Report
	return o.mayInherit(heir) && r.WouldLead && o.unheard(r) >= 0
}

// passLead starts a transfer, and reports whether it has. It starts none to a member that is slow, or far from the log's end.
func (o *leaderState) passLead(heir cluster.MemberID, why string) bool {
	status := o.raft.Status()
	if o.slow(heir) || status.LeadTransferee != 0 || !o.nearEnd(status.Progress[uint64(heir)].Match, status.GetCommit()) {
		return false
	}
	//sim:probe lead passed on
	o.Logger.Info("handing over the lead, as "+why, "peer", heir.Node(), "led", time.Since(o.opened).Round(time.Millisecond), "slow", o.board.Slow(),
		"hears", o.heardWithin(timing.LiveWithin), "stolen_percent", o.hunger.percent)
	o.raft.TransferLeader(uint64(heir))
	return true
}

func (m *member) slow(other cluster.MemberID) bool {
	_, slow := m.board.SlowSince(other.Node())
	return slow
}
