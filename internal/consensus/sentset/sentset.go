// Package sentset tells the leader which fetches a gateway has answered.
//
// A read is recorded before its answer leaves, but only a fetch that was answered may let its
// session write (rule 6). So a gateway numbers its fetches, and keeps the set of those whose
// answers it has completed, or is just completing. The leader lets a commit overwrite a shard
// only if some sent set has a fetch of it.
//
// # Invariants
//
//  1. A fetch joins the set only when nothing but the last write to its client is left, or
//     when the log already says that it failed, or when it was never recorded.
//  2. The set has been handed to the kernel, for another node, before that last write is made.
//     If no connection takes it in time, the answer goes all the same.
//  3. A set only grows, and belongs to one incarnation of one gateway. So any copy stays true
//     for ever, and may be repeated, delayed or passed on by anyone.
//
// By the first, a fetch that ended in an error never permits a write. By the second, one that
// succeeded does, even if its gateway is killed at once. A set that is lost all the same, as
// in a power cut, costs a needless rejection.
//
// # Why the simpler ways fail
//
// The record itself could permit the write, until the gateway takes it back. But a gateway that
// answers 503 and then dies takes nothing back, and its agent could overwrite what it never saw.
//
// The gateway could report each fetch after its answer. But if it dies in between, an agent that
// has the content is told that it has not read it. An event for each fetch would also double the log.
//
// The gateway could wait for the leader to acknowledge the set. That adds a round trip to each
// read, and lengthens the one gap that no design closes: a gateway that dies between announcing
// a fetch and its last write has permitted a write by a client that saw a lost connection.
package sentset

import (
	"math/rand/v2"
	"slices"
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
	// tellTimeout is how long answers wait for a connection to take the sent set.
	tellTimeout = 20 * time.Millisecond
)

// An Announcer is this node's event.SentSet, and the means to tell the sequencer of it.
type Announcer struct {
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	next      atomic.Uint64 // request ID
	sentFile  *File

	mu  sync.Mutex
	own event.SentSet
	// witnessed has other gateways' sent sets; see witness.go.
	witnessed event.SentSets
	unrelayed bool

	announcing sync.Mutex
	announced  uint64 // the request IDs in the last sent set that was

	lastTerm atomic.Uint64 // whose leader has been told all sent sets
	lastTold time.Time     // the client's goroutine owns it
}

// NewAnnouncer starts the sent set of this incarnation, and registers its handler.
func NewAnnouncer(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory, sentFile *File) *Announcer {
	l := &Announcer{self: self, rpc: endpoint, directory: directory, sentFile: sentFile}
	l.own.First = event.RequestID(1 + rand.Uint64()/2)
	l.next.Store(uint64(l.own.First))
	rpc.OnNotice(endpoint, rpc.Witness, l.onWitness)
	return l
}

// NewFetch returns the request ID for a fetch. It must end up in Account.
func (l *Announcer) NewFetch() event.RequestID { return event.RequestID(l.next.Add(1) - 1) }

// Account adds a request ID to the sent set, for whenever that is next sent.
func (l *Announcer) Account(requestID event.RequestID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.own.Add(requestID)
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
	l.sentFile.noteOwn(own)
	if witnesses := l.tellWitnesses(own); witnesses != nil {
		l.urge(own)
		l.rpc.Flush(rpc.Witness, tellTimeout, witnesses)
		return
	}
	l.rpc.Flush(rpc.SentSet, tellTimeout, l.tell(l.notifyNow, own))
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
		l.relay()
		return
	}
	l.lastTold = time.Now()
	l.tellAll()
}

// tellAll sends this incarnation's sent set, those that it has witnessed, and those in the file of sent sets.
func (l *Announcer) tellAll() {
	l.mu.Lock()
	all := slices.Concat(l.witnessed, l.sentFile.earlier)
	if l.own.Len() > 0 {
		all = append(all, l.own.Clone())
	}
	l.unrelayed = false
	l.mu.Unlock()
	l.urge(all...)
}

// urge sends sent sets the way of submissions, so a node whose reads are ordered is also heard.
// A blank one goes first, since noting one might make that lane wait for a disk.
func (l *Announcer) urge(sentSets ...event.SentSet) {
	if len(sentSets) > 0 {
		l.tell(l.rpc.Urge, append([]event.SentSet{{}}, sentSets...)...)
	}
}

// tell sends sent sets, of which the first is to be noted, and returns where they went.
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
