// Package sentset tells the leader which fetches a gateway has answered.
//
// A read is recorded before its answer leaves, but only a fetch that was answered may let its
// session write (rule 6). So a gateway numbers its fetches, and keeps the set of those whose
// answers it has written. The leader lets a commit overwrite a shard only if some sent set has a fetch of it.
//
// # Invariants
//
//  1. A fetch joins the set only when all of its answer has been written, or when the log already
//     says that it failed, or when it was never recorded.
//  2. The set is handed to the kernel, for another node, right after that write.
//  3. A set only grows, and belongs to one incarnation of one gateway. So any copy stays true
//     for ever, and may be repeated, delayed or passed on by anyone.
//
// By the first, a fetch that ended in an error never permits a write. By the second, one that succeeded
// nearly always does, though its gateway is killed. A set that is lost costs a needless rejection.
//
// # Why the simpler ways fail
//
// The record itself could permit the write, until the gateway takes it back. But a gateway that
// answers 503 and then dies takes nothing back, and its agent could overwrite what it never saw.
//
// The gateway could announce a fetch just before its answer. But if it dies in between, it has permitted
// a write by a client that saw a lost connection.
//
// It could log an event for each answer. That would double the log.
package sentset

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

const (
	// tellTimeout is how long a batch waits for a connection to take the sent set.
	tellTimeout = 20 * time.Millisecond
)

// A Page is the sent sets of one message.
type Page struct{ SentSets []event.SentSet }

// Fields implements wire.Message.
func (p *Page) Fields(c *wire.Codec) { wire.Slice(c, &p.SentSets) }

// An Announcer is this node's event.SentSet, and the means to tell the sequencer of it.
type Announcer struct {
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	next      atomic.Uint64 // request ID

	mu  sync.Mutex
	own event.SentSet
	// witnessed has other gateways' sent sets; see witness.go.
	witnessed event.SentSets
	unpassed  bool

	announcing sync.Mutex
	announced  uint64      // the request IDs in the last sent set that was
	owed       atomic.Bool // a timer is going to announce

	// Ticking reports whether the node submits by the tick, and so is about to call Accompany.
	Ticking func() bool
	untold  atomic.Bool // the last announcement has gone only to witnesses

	// Relay, if it is set, sends sent sets by way of the node's relay. It reports false if there is none.
	Relay func([]event.SentSet) bool

	lastTerm atomic.Uint64 // whose leader has been told all sent sets
	lastTold time.Time     // the client's goroutine owns it
}

// NewAnnouncer starts the sent set of this incarnation, and registers its handler.
func NewAnnouncer(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory) *Announcer {
	l := &Announcer{self: self, rpc: endpoint, directory: directory}
	l.own.First = event.RequestID(1 + rand.Uint64()/2)
	l.next.Store(uint64(l.own.First))
	rpc.OnNotice(endpoint, rpc.Witness, l.onWitness)
	return l
}

// NewFetches returns the first of n request IDs for fetches. Each must end up in Account.
func (l *Announcer) NewFetches(n int) event.RequestID {
	return event.RequestID(l.next.Add(uint64(n)) - uint64(n))
}

// Account adds some request IDs to the sent set, for whenever that is next sent.
func (l *Announcer) Account(requestIDs ...event.RequestID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range requestIDs {
		l.own.Add(id)
	}
}

// Announce sends the sent set, and returns once it would outlive the process.
// Callers that come while it is being sent share the next message.
func (l *Announcer) Announce() {
	l.mu.Lock()
	needed := l.own.Len()
	l.mu.Unlock()
	l.announcing.Lock()
	defer l.announcing.Unlock()
	if l.announced >= needed {
		return
	}
	own := l.snapshot()
	l.announced = own.Len()
	if !l.tellWitnesses(&own) {
		l.rpc.Flush(transport.Query, tellTimeout, l.tell(l.notifyNow, own))
	}
}

// AnnounceWithin sees to it that the sent set is sent by some time. Mostly another caller has sent it by then.
func (l *Announcer) AnnounceWithin(wait time.Duration) {
	if wait == 0 {
		l.Announce()
	} else if !l.owed.Swap(true) {
		time.AfterFunc(wait, func() {
			l.owed.Store(false)
			l.Announce()
		})
	}
}

func (l *Announcer) snapshot() event.SentSet {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.own.Clone()
}

func (l *Announcer) notifyNow(to string, kind rpc.Kind, m wire.Message) bool {
	return l.rpc.NotifyWith(transport.Now, to, kind, m)
}

// Greet sends all sent sets to a leader that is new.
func (l *Announcer) Greet(leader cluster.Leader) {
	if l.lastTerm.Swap(leader.Term) != leader.Term {
		l.tellAll()
	}
}

// Retell sends all sent sets from time to time, in case the leader has missed them.
func (l *Announcer) Retell() {
	if time.Since(l.lastTold) < timing.RetellEvery {
		l.Accompany() // in case no submission has followed
		l.passOn()
		return
	}
	l.lastTold = time.Now()
	l.tellAll()
}

// tellAll sends this incarnation's sent set, and those that it has witnessed.
func (l *Announcer) tellAll() {
	l.mu.Lock()
	all := l.witnessed.List()
	if l.own.Len() > 0 {
		all = append(all, l.own.Clone())
	}
	l.unpassed = false
	l.mu.Unlock()
	l.urge(all...)
}

// urgeByRelay is urge for sent sets that come too often for a leader with relays to get a packet for each.
func (l *Announcer) urgeByRelay(sentSets ...event.SentSet) {
	if len(sentSets) > 0 && (l.Relay == nil || !l.Relay(sentSets)) {
		l.urge(sentSets...)
	}
}

// urge sends sent sets on the lane of submissions, so a node whose reads are ordered is also heard.
func (l *Announcer) urge(sentSets ...event.SentSet) {
	if len(sentSets) > 0 {
		l.tell(l.rpc.Urge, sentSets...)
	}
}

// tell sends sent sets, and returns where they went.
// The leader is enough, unless it may be lost together with this node.
func (l *Announcer) tell(send func(string, rpc.Kind, wire.Message) bool, sentSets ...event.SentSet) (addresses []string) {
	m := l.directory.Map()
	if m == nil {
		return nil
	}
	leader, _ := l.directory.Leader()
	everyMember := leader.Node == l.self || m.Settings.Replicas > 3
	for _, n := range m.Nodes {
		if (n.ID == leader.Node || everyMember && n.MemberID != 0) && send(n.Address, rpc.SentSet, &Page{sentSets}) {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}
