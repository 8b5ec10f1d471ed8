package sentset

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// An announcement must leave a gateway right behind its answers, so it cannot wait for the tick's submission.
// A busy node makes one for each batch, and they would be most of the leader's packets and wake-ups.
//
// But all that an announcement needs is to outlive its gateway. So it goes to a witness, on a lane that wakes nobody:
// to the next gateway by number, or the next two with five replicas. The leader gets its own copy
// with the next submission. A witness passes on what it has heard with its own submissions, which
// matters only if the gateway stopped in between. A sent set stays true for ever, so it does no
// harm whoever tells it, and however late.
//
// A node that is not ticking may have no next submission, and before version 9 there is no such lane.
// Only the gateways of a large cluster then have witnesses. The others tell the leader at once.

// maxWitnessed bounds the sent sets that a witness keeps. It hears from one or two gateways at a time.
const maxWitnessed = 8

// tellWitnesses gives a sent set to this node's witnesses. It reports false if the node should have none, or cannot reach enough.
func (l *Announcer) tellWitnesses(own *event.SentSet) bool {
	m := l.directory.Map()
	if m == nil {
		return false
	}
	lane, large := transport.Query, m.Large()
	if l.Ticking() {
		lane = transport.Quiet
	} else if !large {
		return false
	}
	self := slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.ID == l.self })
	witnesses, wanted := make([]string, 0, 2), max(1, m.Settings.Replicas/2)
	for step := 1; self >= 0 && step < len(m.Nodes) && len(witnesses) < wanted; step++ {
		n := &m.Nodes[(self+step)%len(m.Nodes)]
		if (!large || n.MemberID == 0) && l.rpc.Deposit(lane, n.Address, rpc.Witness, own) {
			witnesses = append(witnesses, n.Address)
		}
	}
	if len(witnesses) < wanted {
		return false
	}
	//sim:probe sent set told to witnesses
	if l.untold.Store(true); lane == transport.Query {
		l.Accompany()
	}
	l.rpc.Flush(lane, tellTimeout, witnesses)
	return true
}

// Accompany gives the leader what only witnesses have been told. Call it just before a submission, whose packet that then shares.
func (l *Announcer) Accompany() {
	if !l.untold.Swap(false) {
		return
	}
	own := []event.SentSet{l.snapshot()}
	if leader, _ := l.directory.Leader(); leader.Address != "" && (l.Relay == nil || !l.Relay(own)) {
		l.rpc.Urge(leader.Address, rpc.SentSet, &Page{own})
	}
}

// onWitness keeps another gateway's sent set.
func (l *Announcer) onWitness(_ string, theirs *event.SentSet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.witnessed.Add(*theirs) {
		l.witnessed.Keep(maxWitnessed)
		l.unpassed = true
	}
}

// passOn passes on the witnessed sent sets, if any has grown.
func (l *Announcer) passOn() {
	l.mu.Lock()
	var grown []event.SentSet
	if l.unpassed {
		grown, l.unpassed = l.witnessed.List(), false
	}
	l.mu.Unlock()
	l.urgeByRelay(grown...)
}
