package consensus

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// sendHeartbeats reports to the members. A node that has no leader also tries every
// other address that it knows.
func (p *Peer) sendHeartbeats() {
	m := &heartbeat{
		report:     cluster.Report{Node: p.Self, Offer: p.offer, Kept: p.rejoin.Kept()},
		generation: p.Log.Standing().Generation, committed: p.landmark(), round: p.rejoin.Round(),
	}
	if p.member != nil {
		m.report.Node.MemberID = p.member.memberID
	}
	known := p.Directory.Map()
	if known != nil {
		m.report.Epoch = known.Epoch
	}
	p.Holdings(&m.report)

	members := p.Log.Contacts()
	if known != nil {
		members = nil
		for _, n := range known.Nodes {
			if n.MemberID != 0 {
				members = append(members, n.Address)
			}
		}
	}
	targets := slices.Clone(members)
	if leader, alive := p.Directory.Leader(); alive {
		p.Log.SetContacts(members)
		targets = append(targets, leader.Address)
	} else {
		targets = slices.Concat(targets, p.Seeds, p.Log.Contacts())
		for _, n := range known.AllNodes() {
			targets = append(targets, n.Address)
		}
		for _, last := range p.addresses { // a peer may have moved
			targets = append(targets, last.address)
		}
	}
	slices.Sort(targets)
	for _, address := range slices.Compact(targets) {
		p.RPC.NotifyWith(transport.Whenever, address, rpc.Heartbeat, m)
	}
}

func (p *Peer) onHeartbeat(m *heartbeat) {
	from := m.report.Node
	if p.Log.Contradicts(m.committed) {
		p.diverged(from.ID, false) // the reply to this node's own heartbeat says whether that side serves
		p.RPC.Notify(from.Address, rpc.HeartbeatReply, &heartbeatReply{Reply: rejoin.Reply{From: p.Self.ID}, asker: from.Incarnation, differs: true, serving: p.serving()})
		return
	}
	p.checkSoleVoter(m.committed)
	if !p.sight(from.ID, from.Address, from.MemberID) {
		return
	}
	if m.generation.Epoch != 0 {
		p.Log.Remember(from.ID, m.generation)
	}
	if o := p.leaderState(); o != nil {
		o.hear(&m.report)
	}
	p.sendHeartbeatReply(&from, m.report.Epoch, m.round)
}

// sendHeartbeatReply tells a node, whose map is of the given epoch, what this one knows.
// The round is that of the heartbeat which it answers, or 0.
func (p *Peer) sendHeartbeatReply(to *cluster.Node, epoch, round uint64) {
	own := p.Log.Standing()
	e := &heartbeatReply{asker: to.Incarnation, yours: p.Log.Remembered()[to.ID], Reply: rejoin.Reply{
		From: p.Self.ID, Incarnation: p.Self.Incarnation, Round: round,
		Progress: rejoin.Progress{Term: own.Term, Last: own.Last()}, Kept: p.rejoin.Kept(), Voters: p.rejoin.Voters(),
	}}
	if known := p.Directory.Map(); known != nil && known.Epoch > epoch {
		e.cluster = known
	}
	e.stamp, e.committed, e.serving = p.Directory.Stamp(), own.Committed, p.serving()
	if p.member != nil {
		lead := p.member.leader()
		e.member, e.follows = p.member.memberID, lead != 0 && lead.Node() != to.ID
	}
	if o := p.leaderState(); o != nil {
		e.leads, e.silent = o.term, o.silent()
	}
	haste := transport.Whenever
	if round == 0 || e.cluster != nil {
		haste = transport.Gathered // it has news of a leader or a map
	}
	p.RPC.NotifyWith(haste, to.Address, rpc.HeartbeatReply, e)
}

func (p *Peer) onHeartbeatReply(from string, e *heartbeatReply) {
	if e.differs && e.asker != p.Self.Incarnation {
		return // it is about the directory of an earlier incarnation
	}
	if e.differs || p.Log.Contradicts(e.committed) {
		p.diverged(e.From, e.serving)
		return
	}
	p.checkSoleVoter(e.committed)
	if !p.sight(e.From, from, e.member) {
		return
	}
	p.Directory.Learn(e.stamp, e.cluster)
	if e.leads != 0 {
		p.Directory.Follow(cluster.Leader{Node: e.From, Address: from, Term: e.leads})
		if e.committed.Index > p.followed.Index {
			p.followed = e.committed
		}
		// A deposed leader that wakes from a pause has heard from nobody.
		if leader, _ := p.Directory.Leader(); leader.Term == e.leads {
			p.silent.Store(&e.silent)
		}
	}
	if e.asker == p.Self.Incarnation && e.From != p.Self.ID {
		p.hear(from, e)
	}
}

// A sighting is where, when and under which member ID a node was last heard from.
type sighting struct {
	address  string
	memberID cluster.MemberID // 0 if it was not running Raft
	at       time.Time
}

// sight notes a node's address, unless the node is alive at another. A second host
// that was given its ID would otherwise draw off the messages meant for it.
func (p *Peer) sight(id cluster.NodeID, address string, memberID cluster.MemberID) bool {
	if last := p.addresses[id]; last.address != address && time.Since(last.at) < timing.LiveWithin {
		p.twins.Do(func() {
			p.Logger.Warn("ignoring a second host with a live node's number", "node", id, "at", address, "live", last.address)
		})
		return false
	}
	p.addresses[id] = sighting{address, memberID, time.Now()}
	return true
}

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
