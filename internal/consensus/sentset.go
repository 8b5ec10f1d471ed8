package consensus

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/transport"
	"readgate/internal/net/wire"
)

const (
	// retellEvery is how often the sent set is sent again, in case it was lost.
	retellEvery = 100 * time.Millisecond
	// tellTimeout is how long answers wait for a connection to take the sent set.
	tellTimeout = 20 * time.Millisecond
)

// A sentSet is this node's event.SentSet, and the means to tell the sequencer of it.
//
// A recorded fetch lets its session write only once the sequencer has it in a
// sent set, so one that ends in an error never does, whatever then becomes of this
// node. An answer waits until the sent set has left the process, but not for a reply:
// if the network loses it and the node never returns, the cost is a needless rejection.
type sentSet struct {
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	next      atomic.Uint64 // request ID
	sentFile  *SentFile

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

func newSentSet(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory, sentFile *SentFile) *sentSet {
	l := &sentSet{self: self, rpc: endpoint, directory: directory, sentFile: sentFile}
	l.own.First = event.RequestID(1 + rand.Uint64()/2)
	l.next.Store(uint64(l.own.First))
	rpc.OnNotice(endpoint, rpc.Witness, l.onWitness)
	return l
}

// NewFetch returns the request ID for a fetch. It must end up in Account.
func (l *sentSet) NewFetch() event.RequestID { return event.RequestID(l.next.Add(1) - 1) }

// Account adds a request ID to the sent set, for whenever that is next sent.
func (l *sentSet) Account(requestID event.RequestID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.own.Add(requestID)
}

// Announce sends the sent set, and returns once it would outlive the process.
// Callers that come while it is being sent share the next message.
func (l *sentSet) Announce() {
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

func (l *sentSet) snapshot() event.SentSet {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.own.Clone()
}

func (l *sentSet) notifyNow(to string, kind rpc.Kind, m wire.Message) bool {
	return l.rpc.NotifyWith(transport.Now, to, kind, m)
}

// greet sends all sent sets to a leader that is new.
func (l *sentSet) greet(leader cluster.Leader) {
	if l.lastTerm.Swap(leader.Term) != leader.Term {
		l.tellAll()
	}
}

// retell sends all sent sets from time to time, in case the leader has missed them.
func (l *sentSet) retell() {
	if time.Since(l.lastTold) < retellEvery {
		l.relay()
		return
	}
	l.lastTold = time.Now()
	l.tellAll()
}

// tellAll sends this incarnation's sent set, those that it has witnessed, and those in the file of sent sets.
func (l *sentSet) tellAll() {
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
func (l *sentSet) urge(sentSets ...event.SentSet) {
	if len(sentSets) > 0 {
		l.tell(l.rpc.Urge, append([]event.SentSet{{}}, sentSets...)...)
	}
}

// tell sends sent sets, of which the first is to be noted, and returns where they went.
// The leader is enough, unless it may be lost together with this node.
func (l *sentSet) tell(send func(string, rpc.Kind, wire.Message) bool, sentSets ...event.SentSet) (addresses []string) {
	m := l.directory.Map()
	if m == nil {
		return nil
	}
	leader, _ := l.directory.Leader()
	everyMember := leader.Node == l.self || m.Settings.Replicas > 3
	for _, n := range m.Nodes {
		if (n.ID == leader.Node || everyMember && n.MemberID != 0) && send(n.Address, rpc.SentSet, &page{sentSets}) {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

// onSentSets notes another node's first sent set at once, as this one may be killed next. It then
// gives all of them to the sequencer, or keeps them for when this node leads.
func (p *Peer) onSentSets(from string, m *page) {
	if from != p.Self.Address && len(m.sentSets) > 0 && m.sentSets[0].Len() > 0 {
		p.SentFile.noteHeard(m.sentSets[0])
	}
	p.intake.addSentSets(m.sentSets)
}
