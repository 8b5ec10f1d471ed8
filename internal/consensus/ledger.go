package consensus

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/cluster"
	"readgate/internal/event"
	"readgate/internal/rpc"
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
// if the network loses it and the node dies, the cost is a needless rejection.
type ledger struct {
	self      cluster.NodeID
	rpc       *rpc.Endpoint
	directory *cluster.Directory
	next      atomic.Uint64 // ticket

	mu       sync.Mutex
	own      event.Ledger
	told     chan struct{} // set while a caller is about to send own; closed once it has left
	lastTold time.Time
	lastTerm uint64
}

func newLedger(self cluster.NodeID, endpoint *rpc.Endpoint, directory *cluster.Directory) *ledger {
	l := &ledger{self: self, rpc: endpoint, directory: directory}
	l.own.First = event.Ticket(1 + rand.Uint64()/2)
	l.next.Store(uint64(l.own.First))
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
func (l *ledger) Announce() {
	l.mu.Lock()
	told, first := l.told, l.told == nil
	if first {
		told = make(chan struct{})
		l.told = told
	}
	l.mu.Unlock()
	if !first {
		<-told
		return
	}
	defer close(told)
	runtime.Gosched() // the other reads of the same batch join in
	l.mu.Lock()
	l.told = nil
	l.mu.Unlock()
	l.rpc.Flush(rpc.Ledger, tellPatience, l.tell())
}

// retell sends the ledger if the leader is new, or may have missed it.
func (l *ledger) retell(leader cluster.Leader) {
	l.mu.Lock()
	due := l.own.Len() > 0 && (leader.Term != l.lastTerm || time.Since(l.lastTold) >= retellEvery)
	l.mu.Unlock()
	if due {
		l.tell()
	}
}

// tell sends the ledger to the leader and returns where it went. The leader's own
// would die with it, so that goes to every member.
func (l *ledger) tell() (addresses []string) {
	leader, _ := l.directory.Leader()
	l.mu.Lock()
	own := l.own.Clone()
	l.lastTold, l.lastTerm = time.Now(), leader.Term
	l.mu.Unlock()
	for _, n := range l.directory.Map().Nodes {
		if n.ID == leader.Node || leader.Node == l.self && n.Seat != 0 {
			addresses = append(addresses, n.Address)
		}
	}
	return slices.DeleteFunc(addresses, func(to string) bool { return !l.rpc.Notify(to, rpc.Ledger, &own) })
}

// onLedger gives a gateway's ledger to the sequencer, or keeps it for when this node leads.
func (p *Peer) onLedger(l event.Ledger) {
	if o := p.office(); o != nil {
		o.sequencer.Hear(l)
	} else {
		p.heard.Add(l)
	}
}
