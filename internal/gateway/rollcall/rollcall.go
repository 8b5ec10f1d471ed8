// Package rollcall brings what one node doubts to the commits at all the others; see arrival.Doubt.
//
// A node flags each doubt at the leader, and tells the members of those that last, in case it is lost; see reports.go and tell.go.
// A commit asks the nodes that have its flags, those that may take back one of its fetches, and those whose marks are behind;
// see shortlist.go. Mostly that is nobody. They tell it of their answers to its session too; see answers.go.
//
// Telling and asking need no leader, since most doubts arise for want of one.
// journal/roll-call.md and journal/register.md have the options that lost.
package rollcall

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/consensus/submit"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/register"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A Roll is one node's dealings with the others. It is safe for concurrent use.
type Roll struct {
	running   context.Context
	sequencer *submit.Client
	endpoint  *rpc.Endpoint
	directory *cluster.Directory
	table     *arrival.Table
	heard     func(arrival.Doubt)
	self      cluster.NodeID
	witness   uint64       // stands for this process
	since     atomic.Int64 // a position by which it had started, and any removed node had left
	started   atomic.Pointer[start]
	stray     atomic.Bool // a removed node may still run, and cannot be asked
	placing   atomic.Bool // see placeLoss
	answers   answers
	takeBacks bySession[TakeBack]
	inFlight  bySession[Answer]
	flights   flights
	watched   *watched
	undoables undoables
	reporter  reporter
	teller    teller
	waiting   waiting

	mu         sync.Mutex
	epoch      uint64 // of the map that peers is from
	peers      []*peer
	queues     map[route]*queue
	nextSingle time.Time // when the next call to one node may start
}

// A peer is one incarnation of another node. The roll's lock guards the fields that change.
type peer struct {
	node        cluster.NodeID
	address     string
	incarnation uint64

	gone bool // it is no longer in the map
	// absent is set from when it fails to answer until it next does so in time. It is still asked, but not waited for.
	absent bool
	silent bool      // it is absent, and has no connection or has let timing.AskTimeout pass
	lost   time.Time // when its connection last broke
	listener

	slow atomic.Bool // its last answer took over timing.BriefRollCall
}

// A pace says which commits wait for a peer.
type pace uint8

const (
	prompt pace = iota // all
	slow               // all but brief ones
	absent             // none
	silent             // none, and they take the side that rejects
	paces
)

func (p *peer) pace() pace {
	switch {
	case p.silent:
		return silent
	case p.absent:
		return absent
	case p.slow.Load():
		return slow
	}
	return prompt
}

// New registers a roll's handlers, and starts it. It stops with the sequencer's client. heard is given each doubt that another node tells of, and must not block.
func New(self *cluster.Node, sequencer *submit.Client, endpoint *rpc.Endpoint, directory *cluster.Directory, table *arrival.Table, heard func(arrival.Doubt)) *Roll {
	r := &Roll{heard: heard, running: sequencer.Running(), sequencer: sequencer, endpoint: endpoint, directory: directory, table: table, self: self.ID}
	r.since.Store(math.MaxInt64)
	r.witness = uint64(rand.Uint32()|1)<<32 | uint64(event.ServerOf(self.ID))
	r.queues, r.watched, r.waiting.woken = map[route]*queue{}, new(watched), make(chan struct{}, 1)
	r.teller = teller{Roll: r, witnessLost: make(chan struct{}, 1), silence: time.AfterFunc(register.Never, r.teller.probeMembers)}
	r.reporter.Roll, r.reporter.incarnation = r, self.Incarnation
	r.reporter.summary.Store(new(summary))
	sequencer.SetReporter(&r.reporter)
	endpoint.OnLost(r.teller.noteLoss)
	rpc.OnNotice(endpoint, rpc.Summary, r.reporter.onCall)
	rpc.OnCallAsync(endpoint, rpc.Canvass, declineCanvass)
	rpc.OnCallAsync(endpoint, rpc.Doubts, r.teller.hear)
	rpc.OnCall(endpoint, rpc.RollCall, r.answer)
	go r.teller.spread()
	go r.keepVigils()
	go r.followMaps(self.Incarnation)
	return r
}

// serverOfWitness returns the node of a process. For one of release 9 that is none of the cluster's.
func serverOfWitness(witness uint64) event.Server { return event.Server(uint32(witness)) }

// others returns the other nodes. It requires r.mu, and the result is never changed.
func (r *Roll) others() []*peer {
	m := r.directory.Map()
	if m == nil || r.peers != nil && m.Epoch == r.epoch {
		return r.peers
	}
	known := map[string]*peer{}
	for _, p := range r.peers {
		known[p.address], p.gone = p, true
	}
	r.epoch, r.peers = m.Epoch, []*peer{}
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.ID != r.self {
			p := known[n.Address]
			if p == nil || p.node != n.ID || p.incarnation != n.Incarnation { // one that has restarted has forgotten what it was told
				p = &peer{node: n.ID, address: n.Address, incarnation: n.Incarnation}
			}
			p.gone, r.peers = false, append(r.peers, p)
		}
	}
	r.teller.seatAll(m)
	return r.peers
}

func (r *Roll) nodes() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return 1 + len(r.others())
}

// peersThat returns the other nodes that pass a test, which is made under r.mu.
func (r *Roll) peersThat(passes func(*peer) bool) (servers []event.Server) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.others() {
		if passes(p) {
			servers = append(servers, event.ServerOf(p.node))
		}
	}
	return servers
}

func (r *Roll) isPeer(server event.Server) bool {
	return r.peersThat(func(p *peer) bool { return event.ServerOf(p.node) == server }) != nil
}

// peersAt returns those that have some pace or a worse one, whatever the leader has heard from them.
func (r *Roll) peersAt(least pace) []event.Server {
	return r.peersThat(func(p *peer) bool { return p.pace() >= least })
}

// peersAway returns those that are silent, or whose connections have broken too lately for their marks to show it.
func (r *Roll) peersAway() []event.Server {
	return r.peersThat(func(p *peer) bool {
		//sim:plant broken-connection-keeps-mark false 2
		return p.pace() == silent || !p.lost.IsZero() && time.Since(p.lost) <= witnessLasts
	})
}

// A report is some of the doubts that a process knows of.
type report struct {
	witness uint64
	doubts  []arrival.Doubt
}

func (r *report) Fields(c *wire.Codec) {
	wire.Int(c, &r.witness)
	wire.Slice(c, &r.doubts)
}

// A question asks for the doubts that have some tags, for some sessions' take-backs, and for their answers up to some age.
// It may also ask for older answers, by the positions of their fetches.
type question struct {
	tags     []arrival.Tag
	sessions []readgate.ID
	age      time.Duration
	fetches  []readgate.Position
}

func (q *question) Fields(c *wire.Codec) {
	wire.Slice(c, &q.tags)
	for i := range wire.Len(c, &q.sessions) {
		c.Array(q.sessions[i][:])
	}
	wire.Int(c, &q.age)
	for i := range wire.Len(c, &q.fetches) {
		wire.Int(c, &q.fetches[i])
	}
	if c.Added(1, false) { // release 9's wish for marks
		c.Bool(new(bool))
	}
}

// A testimony answers a question. Its times count from when that came.
type testimony struct {
	report
	takeBacks []TakeBack
	answers   []Answer
	// unacknowledged is empty before version 9.
	unacknowledged []Answer
	forgotten      readgate.Position // the node may have answered fetches up to here that it cannot name
	// By then the clock of term's leader had reached came.
	term      uint64
	came      time.Duration
	since     readgate.Position // see Findings
	undecided []sessionKey
}

type sessionKey struct{ session, key readgate.ID }

func (k *sessionKey) Fields(c *wire.Codec) {
	c.Array(k.session[:])
	c.Array(k.key[:])
}

func (t *testimony) Fields(c *wire.Codec) {
	t.report.Fields(c)
	wire.Slice(c, &t.takeBacks)
	wire.Slice(c, &t.answers)
	wire.Int(c, &t.forgotten)
	wire.Int(c, &t.term)
	wire.Int(c, &t.came)
	wire.Int(c, &t.since)
	wire.Slice(c, &t.undecided)
	if c.Added(1, len(t.unacknowledged) > 0) {
		wire.Slice(c, &t.unacknowledged)
	}
}

// copies returns the node's own copies that have some tags.
func (r *Roll) copies(tags []arrival.Tag) []arrival.Doubt { return r.place(r.table.Copies(tags)) }

// place puts some of the node's own copies in the order, as well as it now can.
func (r *Roll) place(copies []arrival.Doubt) []arrival.Doubt {
	for i := range copies {
		d := &copies[i]
		came := r.table.Time(d.FirstByte)
		d.Witness, d.Placed = r.witness, r.sequencer.KnowsUpTo(came)
		d.From = max(d.From, r.sequencer.ReachedBy(came))
	}
	return copies
}

// signNotices names this process as the witness of those of some doubts that it has had from no other.
func (r *Roll) signNotices(doubts []arrival.Doubt) []arrival.Doubt {
	for i := range doubts {
		if d := &doubts[i]; d.Call != 0 && d.Witness == 0 {
			d.Witness = r.witness
		}
	}
	return doubts
}

// reportOf makes a message whose times count from a given one.
func (r *Roll) reportOf(doubts []arrival.Doubt, made time.Time) *report {
	for i := range doubts {
		doubts[i].FirstByte -= r.table.Since(made)
	}
	return &report{r.witness, doubts}
}

// hasRegister reports whether the cluster's version has one.
func (r *Roll) hasRegister() bool { return r.directory.Version() >= 10 }
