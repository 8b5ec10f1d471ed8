package consensus

import (
	"context"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
)

// Raft keeps a leader in office while it reaches a majority of the members, even if it reaches no other node. Every node reports
// to every member, so each counts the nodes that it hears, and a leader hands over to a member that goes on hearing more.
//
// But a node with a slow link may jam its connection to whoever leads, and the lead would then go round for ever. So
// a member that has given way does not do so again within giveWayEvery, unless it misses more nodes than it did then.

const giveWayEvery = 5 * time.Minute

// A handover is the last that a member made for that reason.
type handover struct {
	at      time.Time
	term    uint64
	unheard int
}

// heardWithin counts the map's nodes that have been heard from in some time.
func (p *Peer) heardWithin(span time.Duration) (count int) {
	for _, n := range p.Directory.Map().AllNodes() {
		if time.Since(p.hosts.Last(n.ID).At) < span {
			count++
		}
	}
	return count
}

// reviewReach is called regularly. A node that has just come back may reach one member a little before
// another, so it takes a lasting difference. Nothing is ordered during a transfer, so the heir must keep up:
// it is the furthest along of those that hear more. If another hears more still, the lead moves again.
func (o *leaderState) reviewReach() {
	var heir cluster.MemberID
	own, status := o.heardWithin(timing.LiveWithin), o.raft.Status()
	match := func(id cluster.MemberID) uint64 { return status.Progress[uint64(id)].Match }
	for _, voter := range o.applied.voters() {
		h := o.healthOf(voter.Node())
		if voter != o.memberID && h.Report != nil && h.Silent < timing.SilentAfter && h.Report.Hears > own && o.applied.votes(voter) && o.hosts.Running(voter) &&
			(heir == 0 || match(voter) > match(heir)) {
			heir = voter
		}
	}
	if o.outheard += reviewTicks * timing.RaftTick; heir == 0 {
		o.outheard = 0
	}
	if o.outheard < timing.LiveWithin {
		return
	}
	unheard, last := o.healthOf(heir.Node()).Report.Hears-own, o.gaveWay
	if last.term != status.GetTerm() && unheard <= last.unheard && time.Since(last.at) < giveWayEvery {
		return
	}
	if o.nearEnd(match(heir), status.GetCommit()) {
		o.gaveWay = handover{time.Now(), status.GetTerm(), unheard}
		o.Logger.Warn("handing over the lead, as another member hears nodes that this one does not", "peer", heir.Node())
		o.raft.TransferLeader(uint64(heir))
		o.outheard = 0
	}
}

// Heard returns the addresses of the other nodes that are not silent, or nil if ctx ends first. It needs no leader and no map.
func (p *Peer) Heard(ctx context.Context) map[cluster.NodeID]string {
	found := make(chan map[cluster.NodeID]string, 1)
	p.post(func() {
		heard := map[cluster.NodeID]string{}
		for id, last := range p.hosts.Sightings() {
			if id != p.Self.ID && time.Since(last.At) < timing.SilentAfter {
				heard[id] = last.Address
			}
		}
		found <- heard
	})
	select {
	case heard := <-found:
		return heard
	case <-ctx.Done():
		return nil
	}
}
