// Package register is the leader's part in the roll call: it knows which nodes have doubts about which commits.
//
// Each node reports the changes of its flags, and a mark that says how far those are complete. A commit learns the marks from a
// summary, and claims that no node which it has not asked has one of its flags. The sequencer tests that with its other claims.
// So a flag travels only to the leader, and a commit costs the same among any number of nodes. See journal/register.md.
//
// The package does no I/O. Package rollcall is the nodes' part.
package register

import (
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

	mu        sync.Mutex
	term, era uint64
	of        *cluster.Map
	nodes     []*node // as in that map
	byID      map[cluster.NodeID]*node
	flags     index
	answered  []cluster.Stamp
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
	raised   int  // its flags
	isKnown  bool // a whole edition has come
	contact
}

// New returns a register with no flags and no marks. The order has been answered up to a position.
func New(term uint64, m *cluster.Map, answered readgate.Position, now func() time.Duration) *Register {
	r := &Register{Woken: make(chan struct{}, 1), now: now, term: term, era: term << 20, flags: newIndex()}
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
	if n.raised > 0 {
		r.flags.drop(n.Node)
	}
	n.raised = 0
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
	r.mu.Lock()
	defer r.mu.Unlock()
	n, now := r.byID[p.Node], r.now()
	if p.Term != r.term || n == nil || n.Incarnation != p.Incarnation || p.Edition < n.Edition {
		return Receipt{}
	}
	if n.Lacks = !r.takeChanges(n, p); p.Serial > n.serial {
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

// takeChanges reports whether the register then has all that the node had when it made the report.
func (r *Register) takeChanges(n *node, p *Report) bool {
	if p.Edition > n.Edition {
		if n.isKnown {
			r.era++
		}
		r.dropFlags(n)
		n.Edition, n.Has, n.Mark, n.isKnown = p.Edition, 0, Mark{}, false
	}
	//sim:plant report-follows-gap insert n.Has = max(n.Has, p.From)
	if p.From > n.Has {
		//sim:probe report followed a lost one
		return false
	}
	for _, change := range p.Changes[min(uint64(len(p.Changes)), n.Has-p.From):] {
		if n.Has, n.raised = n.Has+1, n.raised+1; change.Ends {
			n.raised -= 2
		}
		//sim:plant register-has-no-flags skip
		r.flags.apply(n.Node, change)
	}
	return !p.More
}

// Check reports whether a claim holds. It appends the IDs of the nodes that the request has yet to ask. If it fails
// without naming any, the request needs another summary.
func (r *Register) Check(k *Claim, holders []int) (_ []int, holds bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	had := len(holders)
	name := func(flags []arrival.Flag, asked []cluster.NodeID) {
		var room [4]holder
		for _, flag := range flags {
			for _, h := range r.flags.appendHolders(room[:0], flag) {
				if h.origin != k.Origin && !slices.Contains(asked, h.node) && !slices.Contains(holders[had:], int(h.node)) {
					holders = append(holders, int(h.node))
				}
			}
		}
	}
	name(k.Flags, k.Asked)
	name(k.Unasked, k.Asked[:min(1, len(k.Asked))])
	return holders, len(holders) == had && (k.Era == r.era || k.Era == 0 && r.knowsHearsay())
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
		s.Nodes[i].Out = n.isOut(now)
	}
	return wire.Marshal(&s)
}
