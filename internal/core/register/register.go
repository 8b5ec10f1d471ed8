// Package register is the leader's part in the roll call: it knows which nodes have doubts about which commits.
//
// Each node reports the changes of its flags, and a mark that says how far those are complete. A commit learns the marks from a
// summary, and claims that no node which it has not asked has one of its flags. The sequencer tests that with its other claims.
// So a flag travels only to the leader, and a commit costs the same among any number of nodes. See journal/register.md.
//
// The package does no I/O. Package rollcall is the nodes' part.
package register

import (
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/net/wire"
)

const (
	// WantedFor is how long the nodes go on reporting after the last commit.
	WantedFor = 2 * time.Second
	// hurriedFor is how long they do so at each tick, after the last commit that has waited for them.
	hurriedFor = time.Second
	// maxAnswered bounds the list of answered positions. A mark that is older is placed by its node.
	maxAnswered = 1 << 10
)

// A Register serves one leader for one term. It is safe for concurrent use.
type Register struct {
	// Woken gets a token when Due may have a call sooner than it has said.
	Woken chan struct{}
	now   func() time.Duration // on the leader's clock

	// hearing is held for each report, so that a flood's take one core. mu is not held meanwhile, and flags has locks of its own.
	hearing sync.Mutex
	flags   index

	mu        sync.Mutex
	term, era uint64
	of        *cluster.Map
	nodes     []*node // as in that map
	byID      map[cluster.NodeID]*node
	// ledgers has those that count, of so many in all. The shards before unswept may have flags of others.
	ledgers  map[ledger]cluster.NodeID
	opened   ledger
	unswept  int
	answered []cluster.Stamp
	// hasHearsay is set once most members have reported, so that it has whatever a node has told them.
	hasHearsay bool

	wantedUntil, hurriedUntil time.Duration
	awaited                   time.Duration // the latest Report.Awaits
}

type node struct {
	Standing
	Receipt
	address  string
	isMember bool
	serial   uint64
	ledger   ledger // or 0
	isKnown  bool   // a whole edition has come
	contact
}

// New returns a register with no flags and no marks. The order has been answered up to a position.
func New(term uint64, m *cluster.Map, answered readgate.Position, now func() time.Duration) *Register {
	r := &Register{Woken: make(chan struct{}, 1), now: now, term: term, era: term << 20, ledgers: map[ledger]cluster.NodeID{}}
	r.Follow(m)
	r.NoteAnswered(answered)
	return r
}

// Follow takes the leader's map. A process that has left it takes its flags along.
func (r *Register) Follow(m *cluster.Map) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m == r.of {
		return
	}
	last := r.nodes
	nodes, byID := make([]*node, len(m.Nodes)), map[cluster.NodeID]*node{}
	for i := range m.Nodes {
		own, n := &m.Nodes[i], r.byID[m.Nodes[i].ID]
		if n == nil || n.Incarnation != own.Incarnation {
			n = &node{Standing: Standing{Node: own.ID}, Receipt: Receipt{Incarnation: own.Incarnation}}
		}
		n.address, n.isMember = own.Address, own.MemberID != 0
		nodes[i], byID[own.ID] = n, n
	}
	for _, n := range last {
		if byID[n.Node] != n {
			r.dropFlags(n)
		}
	}
	if r.of, r.nodes, r.byID = m, nodes, byID; !slices.Equal(last, nodes) {
		//sim:plant restart-keeps-era skip
		r.era++
	}
	r.wake()
}

func (r *Register) dropFlags(n *node) {
	if n.ledger != 0 {
		delete(r.ledgers, n.ledger)
		n.ledger, r.unswept = 0, len(r.flags)
	}
}

func (r *Register) wake() {
	select {
	case r.Woken <- struct{}{}:
	default:
	}
}

// NoteAnswered says that the order is about to be answered up to a position.
func (r *Register) NoteAnswered(position readgate.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.answered); n == 0 || position > r.answered[n-1].Position {
		r.answered = append(r.answered[max(0, n-maxAnswered):], cluster.Stamp{Position: position, Time: r.now()})
	}
}

// answeredBefore returns a position that had been answered before some time, or 0.
func (r *Register) answeredBefore(at time.Duration) readgate.Position {
	if i := sort.Search(len(r.answered), func(i int) bool { return r.answered[i].Time >= at }); i > 0 {
		return r.answered[i-1].Position
	}
	return 0
}

// Hear takes a report, or returns nothing if that is not from a process of the map. hasRidden is set if it has come with a submission.
func (r *Register) Hear(p *Report, hasRidden bool) Receipt {
	r.hearing.Lock()
	defer r.hearing.Unlock()
	n, own, changes := r.newChanges(p)
	if n == nil {
		return Receipt{}
	}
	for _, change := range changes {
		//sim:plant register-has-no-flags skip
		r.flags.apply(own, change)
	}
	r.sweepOneShard()
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	if n.Has, n.Lacks = n.Has+uint64(len(changes)), p.From > n.Has || p.More; p.Serial > n.serial {
		n.Made, n.Came = p.Made, now
	}
	if !n.Lacks && p.Serial > n.serial {
		n.serial, n.isKnown = p.Serial, true
		n.Filed, n.Looked = max(n.Filed, p.Filed, r.answeredBefore(p.FiledAt)), max(n.Looked, min(p.Looked, now))
		//sim:plant mark-hides-restart insert p.Since = 0
		n.Final, n.Since = p.Final, p.Since
	}
	r.noteContact(n, p, hasRidden, now)
	return n.Receipt
}

// newChanges returns a report's node and its ledger, or nil, and the changes that follow those which the register has.
func (r *Register) newChanges(p *Report) (*node, ledger, []arrival.Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.byID[p.Node]
	if p.Term != r.term || n == nil || n.Incarnation != p.Incarnation || p.Edition < max(1, n.Edition) {
		return nil, 0, nil
	}
	if p.Edition > n.Edition {
		if n.isKnown {
			r.era++
		}
		r.dropFlags(n)
		r.opened++
		n.ledger, r.ledgers[r.opened] = r.opened, n.Node
		n.Edition, n.Has, n.Mark, n.isKnown = p.Edition, 0, Mark{}, false
	}
	//sim:plant report-follows-gap insert n.Has = max(n.Has, p.From)
	if p.From > n.Has {
		//sim:probe report followed a lost one
		return n, n.ledger, nil
	}
	return n, n.ledger, p.Changes[min(uint64(len(p.Changes)), n.Has-p.From):]
}

// sweepOneShard requires r.hearing, without which no ledger is opened.
func (r *Register) sweepOneShard() {
	r.mu.Lock()
	if r.unswept == 0 {
		r.mu.Unlock()
		return
	}
	r.unswept--
	s, open := &r.flags[r.unswept], maps.Clone(r.ledgers)
	r.mu.Unlock()
	s.sweep(func(h holder) bool {
		_, isOpen := open[h.ledger]
		return !isOpen
	})
}

// UnaskedIsHeld stands among the holders for any that has one of Claim.Unasked.
const UnaskedIsHeld = math.MaxInt32

// Check reports whether a claim holds. It returns the IDs of the nodes that the request has yet to ask. If it fails
// without naming any, the request needs another summary.
func (r *Register) Check(k *Claim, room []int) (holders []int, holds bool) {
	var rooms [2][8]holder
	asked, unasked := r.flags.appendOthers(rooms[0][:0], k.Flags, k.Origin), r.flags.appendOthers(rooms[1][:0], k.Unasked, k.Origin)
	r.mu.Lock() // afterwards, since the flags of an era are swept out only once that has ended
	defer r.mu.Unlock()
	holders = r.appendNodes(room[:0], asked, k.Asked)
	if len(r.appendNodes(nil, unasked, k.Asked[:min(1, len(k.Asked))])) > 0 {
		holders = append(holders, UnaskedIsHeld)
	}
	return holders, len(holders) == 0 && (k.Era == r.era || k.Era == 0 && r.knowsHearsay())
}

// appendNodes adds those of some holders, each once, but for some.
func (r *Register) appendNodes(nodes []int, holders []holder, except []cluster.NodeID) []int {
	for _, h := range holders {
		if node, isOpen := r.ledgers[h.ledger]; isOpen && !slices.Contains(except, node) && !slices.Contains(nodes, int(node)) {
			nodes = append(nodes, int(node))
		}
	}
	return nodes
}

func (r *Register) knowsHearsay() bool {
	if !r.hasHearsay {
		known, members := 0, 0
		for _, n := range r.nodes {
			if n.isMember && n.isKnown {
				known++
			}
			if n.isMember {
				members++
			}
		}
		r.hasHearsay = 2*known > members
	}
	return r.hasHearsay
}

// Summary returns the present one, encoded.
func (r *Register) Summary() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.summarize(r.now())
}

func (r *Register) summarize(now time.Duration) []byte {
	s := Summary{
		Term: r.term, Era: r.era, Now: cluster.Stamp{Position: r.answered[len(r.answered)-1].Position, Time: now},
		Nodes: make([]Standing, len(r.nodes)), Wanted: now+timing.RollCallWait < r.wantedUntil, Hurried: now < r.hurriedUntil,
	}
	for i, n := range r.nodes {
		s.Nodes[i] = n.Standing
		s.Nodes[i].Out, s.Nodes[i].Silence = n.isOut(now), (now - n.heard + time.Millisecond - 1).Truncate(time.Millisecond)
	}
	return wire.Marshal(&s)
}
