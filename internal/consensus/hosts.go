package consensus

import (
	"math/rand/v2"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
)

// Which process speaks for a node. Two may have its number: a host that was given up for dead and
// its replacement, or a directory and its copy. Each can come to run the same member ID.
//
// So every heartbeat, reply and Raft message names its sender's tenure. A voter stores the latest that
// it has granted for each other voter, and refuses earlier ones. Its reply counts toward a proof only
// once that is on its disk, so whoever resumes a member ID by proof has shut every other process
// out of every majority. Replies and Raft messages pass the grants on, so whoever learns of a
// commit from a voter refuses the same processes, and so does every later voter. A process that is
// refused may take a later tenure, but has to prove its disk again.
//
// That is safe whichever tenures a voter grants. To keep a working host in its place, it grants a later
// one only to the address that it expects, or once the node has been silent, and only to a process
// that runs Raft or is about to have its proof.

// A sighting is where, when and under which member ID a node was last heard from.
type sighting struct {
	address  string
	memberID cluster.MemberID // 0 if it was not running Raft
	at       time.Time
	holds    bool // the latest tenure that had been granted
}

func (s sighting) justAt(address string) bool {
	return s.address == address && time.Since(s.at) < timing.SilentAfter
}

// A speaker is the sender of a message.
type speaker struct {
	node     cluster.NodeID
	host     cluster.HostID // 0 if the message does not say
	address  string
	tenure   cluster.Tenure
	memberID cluster.MemberID
	wants    bool // its tenure granted, as one that runs Raft does
}

// tenureAfter returns a tenure that no other process has. The clock only saves asking: with it a
// process is usually beyond its host's earlier ones from its start, even on an empty disk.
func tenureAfter(known cluster.Tenure) cluster.Tenure {
	return max(known, cluster.Tenure(max(0, time.Now().UnixNano()))) + leastTenure()
}

func leastTenure() cluster.Tenure { return 1 + cluster.Tenure(rand.Uint32N(1<<24)) }

// beginTenure gives the process a tenure, unless its note has passed one on.
func (p *Peer) beginTenure(provedByNote bool) {
	p.started = time.Now()
	switch {
	case p.rejoin.Tenure() != 0:
	case provedByNote:
		// The note is of format 5. Its proof must not outrank one that another host has had since.
		p.rejoin.Hold(leastTenure())
	default:
		p.rejoin.Hold(tenureAfter(p.latestTenure(p.Self.ID)))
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
	if roster, news := p.roster.Load().Merged(more); news {
		for _, g := range roster.Grants {
			if before := p.latestTenure(g.Node); before != g.Tenure {
				p.rejoin.Granted(g.Node, before, g.Tenure)
			}
		}
		p.roster.Store(new(roster))
		p.Log.SetRoster(roster)
		p.enforceBars()
		p.reviewQuarantine()
	}
	//sim:plant unfenced-twin false
	//sim:plant swap-beside-a-twin false
	if latest := p.latestTenure(p.Self.ID); latest > p.rejoin.Tenure() {
		//sim:probe tenure superseded
		if p.member != nil {
			p.vacate("another process has had this node's number")
		}
		p.rejoin.Supersede(tenureAfter(latest))
		p.Log.Claim(p.rejoin.Claim())
		clear(p.search.replies)
	}
}

// latestTenure returns the latest tenure that a node is known to have been granted.
func (p *Peer) latestTenure(node cluster.NodeID) cluster.Tenure { return p.roster.Load().Granted(node) }

func (p *Peer) grant(node cluster.NodeID, tenure cluster.Tenure) {
	p.extendRoster(cluster.Roster{Grants: []cluster.Grant{{Node: node, Tenure: tenure}}})
}

// admit reports whether to take a message, and if so notes where its sender is.
func (p *Peer) admit(s speaker) bool {
	p.reviewRoster()
	granted := p.latestTenure(s.node)
	//sim:plant unfenced-twin insert granted = 0
	//sim:plant swap-beside-a-twin insert granted = 0
	switch {
	case s.node == p.Self.ID:
		if s.address != p.Self.Address || s.tenure != p.rejoin.Tenure() {
			return false
		}
	case s.tenure < granted, p.barring(s.node, s.host) != "", p.shuns(s), p.givesWay(s):
		return false
	case s.tenure != granted && p.occupied(s):
		if live, heard := p.addresses[s.node]; heard { // or else the node may only have moved
			p.twins.Do(func() {
				p.Logger.Warn("ignoring a second host with a live node's number", "node", s.node, "at", s.address, "live", live.address)
			})
		}
		return false
	}
	if voters := p.rejoin.Voters(); s.wants && s.tenure > granted && s.node != p.Self.ID && voters.Of(s.node) != 0 && voters.Of(p.Self.ID) != 0 {
		p.grant(s.node, s.tenure)
		granted = s.tenure
	}
	p.addresses[s.node] = sighting{s.address, s.memberID, time.Now(), s.tenure == granted}
	return true
}

// occupied reports whether a speaker's node may be alive at another address. One that this
// process has not heard from has as long to be heard as one that falls silent. The expected address
// goes first, unless the other has the tenure and this speaker will not take it over.
// A host whose disk has stalled keeps nobody out. Without a leader, nor does a tenure whose holder's replies do not count.
func (p *Peer) occupied(s speaker) bool {
	last, sighted := p.addresses[s.node]
	if last.address == s.address || p.stalls[s.node].justAt(last.address) {
		return false
	}
	expected, recorded := p.expects(s.node, s.address)
	if sighted {
		_, led := p.Directory.Leader()
		holds := last.holds && (led || !p.search.uncounted[s.node].justAt(last.address))
		return (!expected || holds && !s.wants) && time.Since(last.at) < timing.LiveWithin
	}
	return recorded && !expected && time.Since(p.started) < timing.LiveWithin
}

// givesWay reports whether a speaker's disk has stalled, and another host with its number is being heard.
func (p *Peer) givesWay(s speaker) bool {
	last := p.addresses[s.node]
	return last.address != s.address && time.Since(last.at) < timing.SilentAfter && p.stalls[s.node].justAt(s.address)
}

// expects reports whether the cluster has recorded a node at an address, and whether at any.
func (p *Peer) expects(id cluster.NodeID, address string) (expected, recorded bool) {
	if seat := p.roster.Load().Seat(id); seat != nil {
		return seat.Address == address, true
	}
	known := p.Directory.Map()
	if known == nil || known.Node(id) == nil {
		return false, false
	}
	return known.Node(id).Address == address, true
}

// stranger reports whether the node's seat is on another host than this.
func (p *Peer) stranger() bool {
	return p.roster.Load().Stranger(p.Self.ID, p.Self.Host, p.Self.Address)
}

// refuse tells the sender of a message why it was not admitted.
func (p *Peer) refuse(to *cluster.Node) {
	r := &refusal{asker: to.Incarnation, granted: p.latestTenure(to.ID), barred: string(p.barring(to.ID, to.Host)), yours: p.Log.Remembered()[to.ID]}
	if last := p.addresses[to.ID]; last.address != to.Address && time.Since(last.at) < timing.LiveWithin {
		r.live = last.address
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
		p.search.rival = sighting{address: r.live, at: time.Now()}
		p.refusals.Do(func() {
			p.Logger.Warn("another host has this node's number, so this one waits until that is silent", "live", r.live)
		})
	}
}

// rivalled reports whether a peer has lately heard another host with this node's number.
func (p *Peer) rivalled() bool { return time.Since(p.search.rival.at) < timing.SilentAfter }

// running reports whether a member ID has been heard from lately.
func (p *Peer) running(memberID cluster.MemberID) bool {
	last := p.addresses[memberID.Node()]
	return last.memberID == memberID && time.Since(last.at) < timing.SilentAfter
}

// address returns where a node was last heard from, or else where the map puts it.
func (p *Peer) address(id cluster.NodeID) string {
	if last, ok := p.addresses[id]; ok {
		return last.address
	}
	for _, n := range p.Directory.Map().AllNodes() {
		if n.ID == id {
			return n.Address
		}
	}
	return ""
}
