package consensus

import (
	"slices"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/consensus/hosts"
	"readgate/internal/core/cluster"
	"readgate/internal/core/rejoin"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// sendHeartbeats reports to the members. A node that has no leader also tries other addresses.
func (p *Peer) sendHeartbeats() {
	m := &heartbeat{
		report:     cluster.Report{Node: p.Self, Offer: p.offer, Kept: p.rejoin.Kept(), Formed: p.hosts.Roster().Formed},
		generation: p.Log.Standing().Generation, committed: p.landmark(), poll: p.rejoin.Poll(),
		tenure: p.rejoin.Tenure(), wants: p.member != nil || p.rejoin.WantsTenure(),
	}
	m.report.Node.Stopping = !p.stops.began.IsZero()
	if p.member != nil {
		m.report.Node.MemberID, m.report.Hears, m.report.WouldLead = p.member.memberID, p.heardWithin(timing.SilentAfter), p.member.wouldLead()
	}
	m.measures = p.meter.Beat()
	known := p.Directory.Map()
	if known != nil {
		m.report.Epoch = known.Epoch
	}
	p.Holdings(&m.report)
	p.hunger.percent = m.report.StolenPercent

	members := p.Log.Contacts()
	if known != nil {
		members = nil
		for _, n := range known.Nodes {
			if n.MemberID != 0 {
				members = append(members, n.Address)
			}
		}
	}
	// A leader learns that it leads, and gets its own report, from itself. The map may have another address for it.
	targets := append(slices.Clone(members), p.Self.Address)
	if leader, alive := p.Directory.Leader(); alive {
		p.Log.SetContacts(members)
		targets = append(targets, leader.Address)
	} else {
		targets = slices.Concat(targets, p.Log.Contacts(), p.whereToLook(known))
	}
	slices.Sort(targets)
	for _, address := range slices.Compact(targets) {
		p.RPC.NotifyWith(transport.Whenever, address, rpc.Heartbeat, m)
	}
}

// A node that has no part in an election asks only othersAsked of the others, and the next few after othersTicks. Any one
// can tell it of a newer map. If all asked all, 350 nodes would open 60,000 connections in the middle of an outage.
const othersAsked, othersTicks = 8, 30 * timing.ReportTicks

// whereToLook returns more addresses at which to look for a leader.
func (p *Peer) whereToLook(known *cluster.Map) (addresses []string) {
	others := slices.Clone(p.Seeds)
	for _, n := range known.AllNodes() {
		others = append(others, n.Address)
	}
	for id, last := range p.hosts.Sightings() { // a peer may have moved
		if others = append(others, last.Address); p.mayVote(known, id) {
			addresses = append(addresses, last.Address)
		}
	}
	for _, e := range p.search.replies { // and so may this node, so that neither can call the other
		addresses = append(addresses, e.heardAt...)
	}
	if p.mayVote(known, p.Self.ID) { // its disk may be old, and any node may know that
		return append(addresses, others...)
	}
	slices.Sort(others)
	others = slices.Compact(others)
	own, _ := slices.BinarySearch(others, p.Self.Address)
	for i := range min(othersAsked, len(others)) {
		addresses = append(addresses, others[(own+1+i+p.ticks/othersTicks*othersAsked)%len(others)])
	}
	return addresses
}

// mayVote is false for a node that is neither a member in a map, nor among the voters.
func (p *Peer) mayVote(known *cluster.Map, id cluster.NodeID) bool {
	voters := p.rejoin.Voters()
	return known == nil || known.Node(id) == nil || known.Node(id).MemberID != 0 || rejoin.MemberOf(id, slices.Concat(voters.Members, voters.Outgoing)) != 0
}

func (p *Peer) onHeartbeat(m *heartbeat) {
	from := m.report.Node
	if p.Log.Contradicts(m.committed) {
		p.diverged(from.ID, false) // the reply to this node's own heartbeat says whether that side serves
		p.RPC.Notify(from.Address, rpc.HeartbeatReply, &heartbeatReply{Reply: rejoin.Reply{From: p.Self.ID}, asker: from.Incarnation, differs: true, serving: p.serving()})
		return
	}
	if m.report.Stalled > 0 && p.Stalled() == 0 { // if all stall, each would give another's place away
		p.hosts.SawStalled(from.ID, from.Address)
	}
	if !p.admit(hosts.Speaker{Node: from.ID, Host: from.Host, Address: from.Address, Tenure: m.tenure, MemberID: from.MemberID, Wants: m.wants}) {
		p.refuse(&from)
		return
	}
	p.extendRoster(cluster.Roster{Formed: m.report.Formed})
	p.hearOfStop(from.ID, from.Stopping)
	if p.board.Post(from.ID, m.measures); p.member != nil && from.MemberID == 0 && from.ID != p.Self.ID { // a member's link is measured at its replies
		p.meter.Heard(from.ID, p.RPC.Packets(from.Address))
	}
	if p.Self.ID == Founder && p.Directory.Map() == nil {
		hearOffer(p, &m.report)
	}
	if m.generation.Epoch != 0 {
		p.Log.Remember(from.ID, m.generation)
	}
	if o := p.leaderState(); o != nil {
		o.hear(&m.report)
	}
	p.sendHeartbeatReply(&from, m.report.Epoch, m)
}

// sendHeartbeatReply tells a node, whose map is of the given epoch, what this one knows.
// It answers a heartbeat, unless that is nil.
func (p *Peer) sendHeartbeatReply(to *cluster.Node, epoch uint64, asked *heartbeat) {
	e := p.replyTo(to, asked)
	if known := p.Directory.Map(); known != nil && known.Epoch > epoch {
		e.cluster = known
	}
	haste := transport.Whenever
	if asked == nil || e.cluster != nil {
		haste = transport.Gathered // it has news of a leader or a map
	}
	p.RPC.NotifyWith(haste, to.Address, rpc.HeartbeatReply, e)
}

// replyTo returns a reply with no map.
func (p *Peer) replyTo(to *cluster.Node, asked *heartbeat) *heartbeatReply {
	var poll uint64 // if it stays 0, the reply counts toward no proof
	//sim:plant unfenced-twin true 2
	//sim:plant swap-beside-a-twin true 2
	if asked != nil && p.Log.Roster().Granted(to.ID) == asked.tenure {
		poll = asked.poll
	}
	own := p.Log.Standing()
	e := &heartbeatReply{asker: to.Incarnation, host: p.Self.Host, tenure: p.rejoin.Tenure(), roster: *p.hosts.Roster(), yours: p.Log.Remembered()[to.ID], Reply: rejoin.Reply{
		From: p.Self.ID, Incarnation: p.Self.Incarnation, Poll: poll,
		Progress: rejoin.Progress{Term: own.Term, Last: own.Last()}, Kept: p.rejoin.Kept(), Copied: p.rejoin.Copied(), Voters: p.rejoin.Voters(),
	}}
	if e.unproven = p.rejoin.Unproven(); asked != nil {
		e.Testimony = p.rejoin.Testify(to.ID, asked.tenure, p.hosts.Granted(to.ID))
	}
	e.stamp, e.committed, e.serving = p.Directory.Stamp(), own.Committed, p.serving()
	if p.member != nil {
		lead := p.member.leader()
		e.unbroken = p.member.unbroken
		e.member, e.follows = p.member.memberID, lead != 0 && lead.Node() != to.ID && p.logMoves()
	}
	if o := p.leaderState(); o != nil {
		e.leads, e.silent, e.lag = o.term, o.silentAsOfTick(to.ID), o.lag
		e.silences, e.slow = o.silencesFor(to), p.board.Slow()
		e.cut, e.backedUp = orderedCut{o.appliedCut(), o.applied.cluster.Epoch}, o.backedUp > 1
	}
	if _, led := p.Directory.Leader(); !led {
		for _, voter := range slices.Concat(e.Voters.Members, e.Voters.Outgoing) {
			if last := p.hosts.Last(voter.Node()); time.Since(last.At) < timing.SilentAfter {
				e.heardAt = append(e.heardAt, last.Address)
			}
		}
	}
	return e
}

// silentAsOfTick is silent, but looks at all nodes only once in a tick, or for one that has just come back.
// To look for each heartbeat took 8% of the ordering goroutine on 350 nodes.
func (o *leaderState) silentAsOfTick(asker cluster.NodeID) []cluster.NodeID {
	if o.silentUntil <= o.ticks || slices.Contains(o.silentNodes, asker) {
		o.silentNodes, o.silentUntil = o.silent(), o.ticks+1
	}
	return o.silentNodes
}

func (p *Peer) onHeartbeatReply(from string, e *heartbeatReply) {
	if e.differs && e.asker != p.Self.Incarnation {
		return // it is about the directory of an earlier incarnation
	}
	if e.differs || p.Log.Contradicts(e.committed) {
		p.diverged(e.From, e.serving)
		return
	}
	if !p.admit(hosts.Speaker{Node: e.From, Host: e.host, Address: from, Tenure: e.tenure, MemberID: e.member, Wants: e.member != 0}) {
		if e.tenure < p.hosts.Granted(e.From) { // a member sends no heartbeats to other nodes, and would never learn of it
			p.refuse(&cluster.Node{ID: e.From, Host: e.host, Address: from, Incarnation: e.Incarnation})
		}
		return
	}
	p.extendRoster(e.roster)
	p.Directory.Learn(e.stamp, e.cluster)
	if e.leads != 0 {
		p.checkAnswered()
		p.Directory.Follow(cluster.Leader{Node: e.From, Address: from, Term: e.leads})
		if e.committed.Index > p.followed.Index {
			p.followed = e.committed
		}
		// A deposed leader that wakes from a pause has heard from nobody.
		if leader, _ := p.Directory.Leader(); leader.Term == e.leads {
			p.silent.Store(&e.silent)
			p.Directory.SetSlow(e.slow)
			p.lag.Store(e.lag)
			p.backedUp.Store(e.backedUp)
			p.Directory.LearnCut(e.cut.index, e.cut.epoch)
			p.Directory.LearnIndex(e.stamp.Position, e.committed.Index)
			p.silences = silences{e.silences, time.Now()}
		}
	}
	if e.asker == p.Self.Incarnation && e.From != p.Self.ID {
		if e.member != 0 {
			p.meter.Heard(e.From, p.RPC.Packets(from))
		}
		p.hear(from, e)
	}
}
