package consensus

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

// A leader tells the members how long each absent node has been silent, and the next leader counts on from there.
// Otherwise a lost node would keep its work for as long as no leader lasted. Time without a leader does not count.

// A silence is how long a node has not reported to any leader.
type silence struct {
	node   cluster.NodeID
	length time.Duration
}

func (s *silence) Fields(c *wire.Codec) {
	wire.Int(c, &s.node)
	wire.Int(c, &s.length)
}

// silences are the last that a leader has sent.
type silences struct {
	of []silence
	at time.Time
}

// inheritSilences returns those, but none longer than this member has itself not heard the node. The last leader may have been the only one to miss it.
func (m *member) inheritSilences() map[cluster.NodeID]time.Duration {
	inherited := map[cluster.NodeID]time.Duration{}
	for _, s := range m.silences.of {
		inherited[s.node] = max(0, min(s.length, m.silences.at.Sub(m.hosts.Last(s.node).At)))
	}
	return inherited
}

// unreportedFor returns the silence of a node that has not reported to this leader. Every node first gets some time to do so.
func (o *leaderState) unreportedFor(id cluster.NodeID) time.Duration {
	led := time.Since(o.opened)
	if led < timing.LiveWithin {
		return led
	}
	return led + o.silentBefore[id]
}

// silencesFor returns what the leader passes on to a node.
func (o *leaderState) silencesFor(to *cluster.Node) (all []silence) {
	if to.MemberID == 0 {
		return nil
	}
	for _, n := range o.current.Nodes {
		length := time.Since(o.opened) + o.silentBefore[n.ID]
		if r, ok := o.reports[n.ID]; ok {
			length = time.Since(r.at)
		}
		if length > timing.SilentAfter {
			all = append(all, silence{n.ID, length})
		}
	}
	return all
}
