package sentset

import (
	"slices"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
)

// An announcement must leave a gateway right behind its answers, so it cannot wait for the tick's
// submission. In a large cluster announcements would then be most of the leader's packets.
//
// But all that an announcement needs is to outlive its gateway. So there it goes to a witness:
// the next gateway by number, or the next two with five replicas. The leader gets its own copy
// with the next submission. A witness passes on what it has heard with its own submissions, which
// matters only if the gateway stopped in between. A sent set stays true for ever, so it does no
// harm whoever tells it, and however late.

// maxWitnessed bounds the sent sets that a witness keeps. It hears from one or two gateways at a time.
const maxWitnessed = 8

// tellWitnesses sends a sent set to this node's witnesses, and returns them.
// It returns nil if the node should have none, or cannot reach enough.
func (l *Announcer) tellWitnesses(own event.SentSet) (addresses []string) {
	m := l.directory.Map()
	if m == nil || !m.Large() {
		return nil
	}
	self := slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.ID == l.self })
	if self < 0 || m.Nodes[self].MemberID != 0 {
		return nil
	}
	//sim:probe sent set told to witnesses
	wanted := max(1, m.Settings.Replicas/2)
	for step := 1; step < len(m.Nodes); step++ {
		n := &m.Nodes[(self+step)%len(m.Nodes)]
		if n.MemberID != 0 || !l.notifyNow(n.Address, rpc.Witness, &own) {
			continue
		}
		addresses = append(addresses, n.Address)
		if len(addresses) == wanted {
			return addresses
		}
	}
	return nil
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
