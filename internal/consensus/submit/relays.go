package submit

import (
	"slices"
	"sync/atomic"

	"readgate/internal/consensus/protocol"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
)

// relays connects a client's route to the cluster. The client's mu guards it.
type relays struct {
	route  route
	taken  atomic.Value // the route's way, which may be read without the lock
	silent func() []cluster.NodeID
	// lastAnswered is the number of the latest submission whose verdicts have come. A later one
	// is owed even if nobody waits for it any more, since a relay that has stalled may yet pass it on.
	lastAnswered uint64
	// The route's ways were listed from these.
	listedMap    *cluster.Map
	listedSilent []cluster.NodeID
}

// UseRelays lets the client submit through the map's groups. The function returns the nodes that the leader does not hear from.
func (c *Client) UseRelays(silent func() []cluster.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silent = silent
}

// RelayAddress returns the address of the relay through which the client submits, or "" if it has none.
func (c *Client) RelayAddress() string { return c.way().address }

func (c *Client) way() way {
	w, _ := c.taken.Load().(way)
	return w
}

// steer applies a change to the route, and sees to the submissions that have gone the old way.
func (c *Client) steer(change func(*route)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.route.taken.way
	if change(&c.route); c.route.taken.way == old {
		return
	}
	if c.taken.Store(c.route.taken.way); !old.relayed() {
		return
	}
	//sim:probe relay left
	if !c.route.taken.relayed() {
		c.requeue(len(c.sent))
	}
	//sim:plant left-relay-placed-nothing insert for _, w := range c.queue { w.resent = false }
	// The old relay may still pass on what it has, however late. The leader drops that once it has had a later submission.
	// So one is sent, even if all that waits is a commit whose client has hung up. Its verdicts also show what was lost.
	c.queue = append(c.queue, new(Ops).Add(&sequencer.Op{}))
	signal(c.wake)
}

func (c *Client) learnRelays(r *route) {
	m := c.directory.Map()
	if m == nil || c.silent == nil {
		return
	}
	silent := c.silent()
	if m == c.listedMap && slices.Equal(silent, c.listedSilent) {
		return
	}
	var ways []way
	for _, relay := range m.Relays(c.self, silent) {
		ways = append(ways, way{relay.Group, m.Node(relay.Node).Address})
	}
	c.listedMap, c.listedSilent = m, silent
	r.offer(ways)
}

// reviewRoute leaves a relay that has failed, and tries a better one if there is any.
func (c *Client) reviewRoute() {
	leader, alive := c.directory.Leader()
	var try way
	var number uint64
	c.steer(func(r *route) {
		r.follow(leader.Term)
		if c.learnRelays(r); alive && r.review(c.lastAnswered < c.number) {
			try, number = r.trial.way, r.trials
		}
	})
	if try.relayed() {
		trial := protocol.Submission{Stream: protocol.Stream{Term: leader.Term, Client: c.trialID(), Number: number}, Dated: c.directory.Stamp().Position}
		trial.Ops.Add(&sequencer.Op{})
		c.sendToRelay(try, &trial)
	}
}

// trialID names the stream of trials. In the client's own, a trial that was late would be dropped.
func (c *Client) trialID() uint64 { return c.id + 1 }

// sendToRelay reports false if the way has no relay. One that cannot be reached is left, and the operations are sent again.
func (c *Client) sendToRelay(w way, s *protocol.Submission) bool {
	if w.relayed() && !c.rpc.NotifyWith(transport.Now, w.address, rpc.Relay, &protocol.Relay{Group: w.group, Submission: s}) {
		c.steer(func(r *route) { r.lose(w.address) })
	}
	return w.relayed()
}

// relaySentSets sends some with the next submission, if that goes to a relay.
func (c *Client) relaySentSets(sentSets []event.SentSet) bool {
	w := c.way()
	return w.relayed() && c.rpc.Urge(w.address, rpc.Relay, &protocol.Relay{Group: w.group, SentSets: sentSets})
}

// hearVerdicts requires c.mu.
func (c *Client) hearVerdicts(from string, v *protocol.Verdicts) {
	if v.Client == c.id {
		c.lastAnswered = max(c.lastAnswered, v.Number)
		c.route.taken.hear(from, true)
	}
}

func (c *Client) onRelayed(from string, m *protocol.Relayed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch m.Client {
	case c.id:
		c.route.taken.hear(from, false)
	case c.trialID():
		c.route.trial.hear(from, false)
	}
}
