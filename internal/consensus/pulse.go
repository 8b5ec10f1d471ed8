package consensus

import (
	"slices"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/placement"
	"readgate/internal/net/rpc"
)

// sendPulses reports to the members. A node that has no leader also tries every
// other address that it knows.
func (p *Peer) sendPulses() {
	m := &pulse{report: cluster.Report{Node: p.Self, Offer: p.offer, Kept: p.keptSeats()}, mark: p.Log.Standing().Mark}
	if p.member != nil {
		m.report.Node.Seat = p.member.seat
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
			if n.Seat != 0 {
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
		p.RPC.Notify(address, rpc.Pulse, m)
	}
}

func (p *Peer) onPulse(m *pulse) {
	from := m.report.Node
	if !p.sight(from.ID, from.Address, from.Seat) {
		return
	}
	if m.mark.Epoch != 0 {
		p.Log.Remember(from.ID, m.mark)
	}
	if o := p.office(); o != nil {
		o.hear(&m.report)
	}
	p.sendEcho(&from, m.report.Epoch)
}

// sendEcho tells a node, whose map is of the given epoch, what this one knows.
func (p *Peer) sendEcho(to *cluster.Node, epoch uint64) {
	e := &echo{
		from: p.Self.ID, life: to.Life, standing: p.Log.Standing(), roll: p.search.roll,
		yours: p.Log.Remembered()[to.ID], seated: p.member != nil,
	}
	if known := p.Directory.Map(); known != nil && known.Epoch > epoch {
		e.cluster = known
	}
	e.stamp = p.Directory.Stamp()
	if p.member != nil {
		lead := p.member.leader()
		e.follows = lead != 0 && lead.Node() != to.ID
	}
	if o := p.office(); o != nil {
		e.leads, e.silent = o.term, o.silent()
	}
	p.RPC.Notify(to.Address, rpc.Echo, e)
}

func (p *Peer) onEcho(from string, e *echo) {
	var seat cluster.Seat
	if e.seated {
		seat = e.standing.Seat
	}
	if !p.sight(e.from, from, seat) {
		return
	}
	p.Directory.Learn(e.stamp, e.cluster)
	if e.leads != 0 {
		p.Directory.Follow(cluster.Leader{Node: e.from, Address: from, Term: e.leads})
		// A deposed leader that wakes from a pause has heard from nobody.
		if leader, _ := p.Directory.Leader(); leader.Term == e.leads {
			p.silent.Store(&e.silent)
		}
	}
	if e.life == p.Self.Life && e.from != p.Self.ID {
		p.hear(from, e)
	}
}

// A sighting is where, when and in which seat a node was last heard from.
type sighting struct {
	address string
	seat    cluster.Seat // 0 if it was not running Raft
	at      time.Time
}

// sight notes a node's address, unless the node is alive at another. A second host
// that was given its ID would otherwise draw off the messages meant for it.
func (p *Peer) sight(id cluster.NodeID, address string, seat cluster.Seat) bool {
	if last := p.addresses[id]; last.address != address && time.Since(last.at) < placement.LiveWithin {
		p.twins.Do(func() {
			p.Logger.Warn("ignoring a second host with a live node's number", "node", id, "at", address, "live", last.address)
		})
		return false
	}
	p.addresses[id] = sighting{address, seat, time.Now()}
	return true
}

// running reports whether a seat has been heard from lately.
func (p *Peer) running(seat cluster.Seat) bool {
	last := p.addresses[seat.Node()]
	return last.seat == seat && time.Since(last.at) < silentAfter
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
