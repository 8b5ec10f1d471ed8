// Package rollcall brings what one node doubts to the commits at all the others; see arrival.Doubt.
//
// A node tells every other of each doubt, and goes on trying until they have it. That costs nothing while there is none, but
// news takes time. So a commit that could overtake such news also asks every node, and waits for all that answer. They tell it of
// their answers to its session too; see answers.go. Mostly the nodes' marks show that only a few need be asked; see marks.go and canvass.go.
//
// Only those need a leader, since most doubts arise for want of one.
// journal/roll-call.md has the options that lost.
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
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

// A Roll is one node's dealings with the others. It is safe for concurrent use.
type Roll struct {
	running    context.Context
	sequencer  *submit.Client
	endpoint   *rpc.Endpoint
	directory  *cluster.Directory
	table      *arrival.Table
	heard      func(arrival.Doubt)
	self       cluster.NodeID
	witness    uint64       // stands for this process
	since      atomic.Int64 // a position by which it had started, and any removed node had left
	started    atomic.Pointer[start]
	stray      atomic.Bool // a removed node may still run, and cannot be asked
	placing    atomic.Bool // see placeLoss
	answers    answers
	takeBacks  bySession[TakeBack]
	inFlight   bySession[inFlight]
	watched    *watched
	undoables  undoables
	marking    marking
	counter    *counter
	canvassing canvassing
	losses     losses

	mu    sync.Mutex
	epoch uint64 // of the map that peers is from
	peers []*peer
	outbox
	calls, traces queue
	callsTo       map[event.Server]*queue // each to one node, or byCanvass
	nextSingle    time.Time               // when the next of those may start
}

// A peer is one incarnation of another node. The roll's lock guards the fields that change.
type peer struct {
	node        cluster.NodeID
	address     string
	incarnation uint64

	gone bool // it is no longer in the map
	// absent is set from when it fails to answer until it next does so in time. It is still asked, but not waited for.
	absent  bool
	silent  bool // it is absent, and has no connection or has let timing.AskTimeout pass
	told    int  // it has the outbox up to this number
	telling bool // a goroutine is in tell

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
	r := &Roll{heard: heard, running: sequencer.Running(), sequencer: sequencer, endpoint: endpoint, directory: directory, table: table, self: self.ID, witness: rand.Uint64() | 1}
	r.since.Store(math.MaxInt64)
	r.callsTo, r.counter, r.marking.woken = map[event.Server]*queue{}, newCounter(), make(chan struct{}, 1)
	r.watched, r.losses.at = new(watched), map[string]time.Time{}
	r.marking.tally.Store(new(tally))
	rpc.OnCall(endpoint, rpc.Tally, r.takeMark)
	r.canvassing.owing = map[cluster.NodeID]bool{}
	rpc.OnCallAsync(endpoint, rpc.Canvass, r.takeMotion)
	rpc.OnCall(endpoint, rpc.Declare, func(ctx context.Context, m *motion) (*mark, error) { return r.declare(ctx, m, self.Incarnation), nil })
	endpoint.OnLost(r.noteLoss)
	rpc.OnCallAsync(endpoint, rpc.Doubts, r.hear)
	rpc.OnCall(endpoint, rpc.RollCall, r.answer)
	go r.spread()
	go r.sendMarks(self.Incarnation)
	go r.followMaps(self.Incarnation)
	return r
}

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
	return r.peers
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
	// wantsMarks is set if the asker has use for them, which is never before version 9.
	wantsMarks bool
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
	if c.Added(1, q.wantsMarks) {
		c.Bool(&q.wantsMarks)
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

// reportOf makes a message whose times count from a given one.
func (r *Roll) reportOf(doubts []arrival.Doubt, made time.Time) *report {
	for i := range doubts {
		doubts[i].FirstByte -= r.table.Since(made)
	}
	return &report{r.witness, doubts}
}
