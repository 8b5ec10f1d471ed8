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
	// retellEvery is how often the ledger is sent again, in case it was lost.
	retellEvery = 100 * time.Millisecond
	// tellPatience is how long answers wait for a connection to take the ledger.
	tellPatience = 20 * time.Millisecond
)

// A ledger is this node's event.Ledger, and the means to tell the sequencer of it.
//
// A recorded fetch lets its session write only once the sequencer has it in a
// ledger, so one that ends in an error never does, whatever then becomes of this
// node. An answer waits until the ledger has left the process, but not for a reply:
// if the network loses it and the node never returns, the cost is a needless rejection.
type ledger struct {
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	next      atomic.Uint64 // ticket
	notebook  *Notebook

	mu  sync.Mutex
	own event.Ledger
	// witnessed has other gateways' ledgers; see witness.go.
	witnessed event.Ledgers
	unrelayed bool

	announcing sync.Mutex
	announced  uint64 // the tickets in the last ledger that was

	lastTerm atomic.Uint64 // whose leader has been told all ledgers
	lastTold time.Time     // the client's goroutine owns it
}

func newLedger(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory, notebook *Notebook) *ledger {
	l := &ledger{self: self, rpc: endpoint, directory: directory, notebook: notebook}
	l.own.First = event.Ticket(1 + rand.Uint64()/2)
	l.next.Store(uint64(l.own.First))
	rpc.OnNotice(endpoint, rpc.Witness, l.onWitness)
	return l
}

// NewFetch returns the ticket for a fetch. It must end up in Account.
func (l *ledger) NewFetch() event.Ticket { return event.Ticket(l.next.Add(1) - 1) }

// Account adds a ticket to the ledger, for whenever that is next sent.
func (l *ledger) Account(ticket event.Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.own.Add(ticket)
}

// Announce sends the ledger, and returns once it would outlive the process.
// Callers that come while it is being sent share the next message.
func (l *ledger) Announce() {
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
	l.notebook.noteOwn(own)
	if witnesses := l.tellWitnesses(own); witnesses != nil {
		l.urge(own)
		l.rpc.Flush(rpc.Witness, tellPatience, witnesses)
		return
	}
	l.rpc.Flush(rpc.Ledger, tellPatience, l.tell(l.notifyNow, own))
}

func (l *ledger) snapshot() event.Ledger {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.own.Clone()
}

func (l *ledger) notifyNow(to string, kind rpc.Kind, m wire.Message) bool {
	return l.rpc.NotifyWith(transport.Now, to, kind, m)
}

// greet sends all ledgers to a leader that is new.
func (l *ledger) greet(leader cluster.Leader) {
	if l.lastTerm.Swap(leader.Term) != leader.Term {
		l.tellAll()
	}
}

// retell sends all ledgers from time to time, in case the leader has missed them.
func (l *ledger) retell() {
	if time.Since(l.lastTold) < retellEvery {
		l.relay()
		return
	}
	l.lastTold = time.Now()
	l.tellAll()
}

// tellAll sends this incarnation's ledger, those that it has witnessed, and those in the notebook.
func (l *ledger) tellAll() {
	l.mu.Lock()
	all := slices.Concat(l.witnessed, l.notebook.earlier)
	if l.own.Len() > 0 {
		all = append(all, l.own.Clone())
	}
	l.unrelayed = false
	l.mu.Unlock()
	l.urge(all...)
}

// urge sends ledgers the way of submissions, so a node whose reads are ordered is also heard.
// A blank one goes first, since noting one might make that lane wait for a disk.
func (l *ledger) urge(ledgers ...event.Ledger) {
	if len(ledgers) > 0 {
		l.tell(l.rpc.Urge, append([]event.Ledger{{}}, ledgers...)...)
	}
}

// tell sends ledgers, of which the first is to be noted, and returns where they went.
// The leader is enough, unless it may be lost together with this node.
func (l *ledger) tell(send func(string, rpc.Kind, wire.Message) bool, ledgers ...event.Ledger) (addresses []string) {
	m := l.directory.Map()
	if m == nil {
		return nil
	}
	leader, _ := l.directory.Leader()
	everyMember := leader.Node == l.self || m.Settings.Replicas > 3
	for _, n := range m.Nodes {
		if (n.ID == leader.Node || everyMember && n.Seat != 0) && send(n.Address, rpc.Ledger, &page{ledgers}) {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

// onLedgers notes another node's first ledger at once, as this one may be killed next. It then
// gives all of them to the sequencer, or keeps them for when this node leads.
func (p *Peer) onLedgers(from string, m *page) {
	if from != p.Self.Address && len(m.ledgers) > 0 && m.ledgers[0].Len() > 0 {
		p.Notebook.noteHeard(m.ledgers[0])
	}
	p.intake.addLedgers(m.ledgers)
}
