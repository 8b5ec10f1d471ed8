package consensus

import (
	"math/rand/v2"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// This file takes and grants tenures, and stores the roster. Package hosts has the rules.

// tenureAfter returns a tenure that no other process has. The clock only saves asking: with it a
// process is usually beyond its host's earlier ones from its start, even on an empty disk.
func tenureAfter(known cluster.Tenure) cluster.Tenure {
	return max(known, cluster.Tenure(max(0, time.Now().UnixNano()))) + leastTenure()
}

func leastTenure() cluster.Tenure { return 1 + cluster.Tenure(rand.Uint32N(1<<24)) }

// beginTenure gives the process a tenure, unless its note has passed one on.
func (p *Peer) beginTenure(provedByNote bool) {
	p.hosts.Listen()
	switch {
	case p.rejoin.Tenure() != 0:
	case provedByNote:
		// The note is of format 5. Its proof must not outrank one that another host has had since.
		p.rejoin.Hold(leastTenure())
	default:
		p.rejoin.Hold(tenureAfter(p.hosts.Granted(p.Self.ID)))
	}
}

// reviewRoster takes in what the latest map says.
func (p *Peer) reviewRoster() {
	if known := p.Directory.Map(); known != p.rosterOf {
		p.rosterOf = known
		if n := known.Node(p.Self.ID); n != nil && n.Incarnation == p.Self.Incarnation {
			p.placed = true
		}
		p.extendRoster(known.Roster(func(id cluster.NodeID) bool { return p.rejoin.Voters().Of(id) != 0 }))
	}
	p.reviewKeptBars()
}

// extendRoster stores what is news, and acts on what concerns this process.
func (p *Peer) extendRoster(more cluster.Roster) {
	if roster, news := p.hosts.Roster().Merged(more); news {
		for _, g := range roster.Grants {
			if before := p.hosts.Granted(g.Node); before != g.Tenure {
				p.rejoin.Granted(g.Node, before, g.Tenure)
			}
		}
		p.hosts.SetRoster(roster)
		p.Log.SetRoster(roster)
		p.enforceBars()
		p.reviewQuarantine()
	}
	//sim:plant unfenced-twin false
	//sim:plant swap-beside-a-twin false
	if latest := p.hosts.Granted(p.Self.ID); latest > p.rejoin.Tenure() {
		//sim:probe tenure superseded
		if p.member != nil {
			p.vacate("another process has had this node's number")
		}
		p.rejoin.Supersede(tenureAfter(latest))
		p.Log.Claim(p.rejoin.Claim())
		clear(p.search.replies)
	}
}

func (p *Peer) grant(node cluster.NodeID, tenure cluster.Tenure) {
	p.extendRoster(cluster.Roster{Grants: []cluster.Grant{{Node: node, Tenure: tenure}}})
}

// admit reports whether to take a message, and if so notes where its sender is.
func (p *Peer) admit(s hosts.Speaker) bool {
	if p.reviewRoster(); !p.hosts.Admits(s, p.rejoin.Tenure()) {
		return false
	}
	if voters := p.rejoin.Voters(); s.Wants && s.Tenure > p.hosts.Granted(s.Node) && s.Node != p.Self.ID && voters.Of(s.Node) != 0 && voters.Of(p.Self.ID) != 0 {
		p.grant(s.Node, s.Tenure)
	}
	p.hosts.Saw(s)
	return true
}

// stranger reports whether the node's seat is on another host than this.
func (p *Peer) stranger() bool {
	return p.hosts.Roster().Stranger(p.Self.ID, p.Self.Host, p.Self.Address)
}

// refuse tells the sender of a message why it was not admitted.
func (p *Peer) refuse(to *cluster.Node) {
	r := &refusal{asker: to.Incarnation, granted: p.hosts.Granted(to.ID), barred: string(p.hosts.Barring(to.ID, to.Host)), yours: p.Log.Remembered()[to.ID]}
	if last := p.hosts.Last(to.ID); last.Address != to.Address && time.Since(last.At) < timing.LiveWithin {
		r.live = last.Address
	}
	p.RPC.Notify(to.Address, rpc.Refusal, r)
}

func (p *Peer) onRefusal(r *refusal) {
	if r.asker != p.Self.Incarnation {
		return
	}
	if r.barred != "" {
		p.dismiss(rpc.Error(r.barred))
		return
	}
	p.grant(p.Self.ID, r.granted)
	p.compareDisk(r.yours) // or a copy that waits would later answer for an original that has gone on
	if r.live != "" {
		p.search.rival = hosts.Sighting{Address: r.live, At: time.Now()}
		p.refusals.Do(func() {
			p.Logger.Warn("another host has this node's number, so this one waits until that is silent", "live", r.live)
		})
	}
}

// rivalled reports whether a peer has lately heard another host with this node's number.
func (p *Peer) rivalled() bool { return time.Since(p.search.rival.At) < timing.SilentAfter }
