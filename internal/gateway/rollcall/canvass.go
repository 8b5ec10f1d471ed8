package rollcall

// A mark cannot tell of what its node learns later: a cancellation, or another node's news of a copy. A commit that these could bear on
// needs each node's word from after its own arrival. If every node asked every other, that would grow with the square of their number.
//
// So the leader canvasses the nodes on behalf of all. Each flags whatever it could answer to a question.
// A commit that has none of those flags asks only the nodes that the canvass has missed. See journal/canvass.md.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	// minCanvassed is about the smallest cluster in which a canvass is no slower than a call to all.
	minCanvassed = 8
	// stragglerWait is how long a canvass goes on once most nodes have answered.
	stragglerWait = 20 * time.Millisecond
	// shunCanvass is how long a node does without canvasses after one has failed.
	shunCanvass = time.Second
	// callAllEvery lies between two calls to all by a node that could do with canvasses. Those would never show it whom it cannot reach.
	callAllEvery = marksWantedFor
)

// A motion is what some commits want of a canvass.
type motion struct {
	// The nodes read their sockets, and flag their copies from before upTo. It is 0 if marks stand for that, and only hearsay is wanted.
	upTo readgate.Position
	// They also flag the sessions whose stale reads they may have replaced by an answer up to this age.
	age time.Duration
	// flags are those that would bear on the commits. Only the leader needs them.
	flags []arrival.Flag
}

func (m *motion) Fields(c *wire.Codec) {
	wire.Int(c, &m.upTo)
	wire.Int(c, &m.age)
	wire.Ints(c, &m.flags)
}

func (m *motion) needsInput() bool { return m.upTo != 0 }

// add has the motion serve another's commits too, apart from their flags.
func (m *motion) add(other *motion) { m.upTo, m.age = max(m.upTo, other.upTo), max(m.age, other.age) }

// covers reports whether a commit that has moved m has learnt all that it would by another motion, up to the same position.
func (m *motion) covers(other *motion) bool {
	return (m.needsInput() || !other.needsInput()) && !slices.ContainsFunc(other.flags, func(flag arrival.Flag) bool { return !slices.Contains(m.flags, flag) })
}

// mayCanvass reports whether a canvass would be cheaper than a call to all.
//
// A commit with forgiven reads is rejected if its own node cannot reach one that it asks. A canvass would hide that, so it serves only if one is missing anyway.
func (r *Roll) mayCanvass(n *Needs) bool {
	if r.IsLarge() {
		r.probePeers()
		return true
	}
	if n.Witnesses && r.peersAt(absent) == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	_, hasLeader := r.directory.Leader()
	return hasLeader && len(r.others()) >= minCanvassed-1 && r.calls.next == nil && time.Since(r.calls.last) < callAllEvery &&
		!r.isBefore(&r.canvassing.shunnedUntil)
}

// requestCanvass gives a call the tally of a canvass that has yet to begin. It leaves that nil if it fails.
func (r *Roll) requestCanvass(c *call, peers int) {
	leader, _ := r.directory.Leader()
	patience := time.Duration(peers)*callGap + timing.BriefRollCall + stragglerWait
	if r.isLarge(1 + peers) {
		patience = timing.AskTimeout
	}
	if c.motion.age > 0 { // a node counts it from when its question comes
		c.motion.age = time.Since(c.oldest) + patience + timing.MaxDatingError
	}
	var once sync.Once
	asked, end := time.Now(), func(t *tally) {
		once.Do(func() {
			c.canvassed = t
			c.take(r.self, &testimony{}, 0, 0, prompt)
		})
	}
	r.endpoint.Ask(patience, hubOf(r, leader), rpc.Canvass, &c.motion, func(reply rpc.Reply) {
		t := new(tally)
		if reply.Into(t) != nil || time.Since(asked) > patience+timing.MaxDatingError {
			r.canvassing.shunnedUntil.Store(int64(r.table.Since(time.Now()) + shunCanvass))
			t = nil
		}
		end(t)
	})
	if r.isLarge(1 + peers) { // whose patience outlasts an election
		go func() {
			if isReplacedBefore(r.directory, leader, c.done.come) {
				end(nil)
			}
		}()
	}
}

func isReplacedBefore(directory *cluster.Directory, leader cluster.Leader, done <-chan struct{}) bool {
	for {
		changed := directory.Changed()
		if now, _ := directory.Leader(); now.Term != leader.Term {
			return true
		}
		select {
		case <-changed:
		case <-done:
			return false
		}
	}
}

// heedCanvass adds to a shortlist the nodes that a tally has missed, and returns those. It fails if the commit must ask all.
func (r *Roll) heedCanvass(t *tally, list *Shortlist) (missed []event.Server, ok bool) {
	//sim:plant canvass-has-no-flags insert if t != nil { t.flags = nil }
	if t == nil || t.epoch != r.directory.Map().Epoch || t.hasAny(list.motion.flags, r.self) {
		return nil, false
	}
	for _, own := range t.reaches {
		//sim:plant node-that-canvass-missed-is-not-asked false 1
		if server := event.ServerOf(own.node); own.upTo == 0 && own.node != r.self && !slices.Contains(list.Nodes, server) {
			missed = append(missed, server)
		}
	}
	if list.Nodes, list.since = append(list.Nodes, missed...), max(list.since, t.since); list.isLong(len(t.reaches)) {
		return nil, false
	}
	return missed, true
}

// declare is a node's answer to a canvass. Unlike a mark it is true only of this moment, since it leaves out input that has yet to be parsed.
func (r *Roll) declare(ctx context.Context, m *motion, incarnation uint64) *mark {
	came := time.Now()
	if r.keepMarking(); m.needsInput() {
		r.table.AwaitEntered(ctx)
	}
	fleeting := r.table.Flagger.Fleeting() // first, since these end up in the table
	r.marking.mu.Lock()
	flags, fits := r.table.Flagger.Flags(time.Now(), came.Add(-markBehind), m.upTo)
	d := &mark{reach: reach{node: r.self}, incarnation: incarnation, archive: r.marking.archive.sentTo(r.marking.archive.id)}
	r.marking.mu.Unlock()
	if m.age > 0 {
		//sim:plant canvass-hides-renewal skip
		flags = r.answers.appendRenewals(flags, r.table.Since(came)-m.age)
	}
	if flags = r.takeBacks.appendFlags(r.inFlight.appendFlags(append(flags, fleeting...))); fits && len(flags) <= maxFlags && ctx.Err() == nil {
		d.upTo, d.flags, d.since = max(1, m.upTo), flags, r.knowsSince()
	}
	return d
}

// canvassing is the leader's part, apart from shunnedUntil.
type canvassing struct {
	shunnedUntil atomic.Int64 // which counts as the table's times do

	mu   sync.Mutex
	next *canvass // which has yet to begin, or nil
	last time.Time
	// owing has the nodes whose last answer was too late, or never came. No canvass waits for them. The value is set while a question to one is under way.
	owing map[cluster.NodeID]bool
}

// A canvass is one question to every node. The lock of the leader's canvassing guards it.
type canvass struct {
	motion
	askers  []asker
	awaited map[cluster.NodeID]bool
	marks   map[cluster.NodeID]*mark // nil once it is over
	// These are set once most nodes have answered.
	closing  *time.Timer
	closesAt time.Time
}

type asker struct {
	flags  []arrival.Flag
	answer func(wire.Message, error)
}

// takeMotion has a node wait for the next canvass. One that is under way may have passed some node before the commit came.
func (r *Roll) takeMotion(m *motion, answer func(wire.Message, error)) {
	nodes, all := r.directory.Map(), &r.canvassing
	if nodes == nil {
		answer(nil, errors.New("the node has no map yet"))
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.next == nil {
		all.next = &canvass{awaited: map[cluster.NodeID]bool{}, marks: map[cluster.NodeID]*mark{}}
		time.AfterFunc(time.Until(all.last.Add(canvassGap(len(nodes.Nodes)))), r.beginCanvass)
	}
	all.next.add(m)
	all.next.askers = append(all.next.askers, asker{m.flags, answer})
}

func (r *Roll) beginCanvass() {
	nodes, all := r.directory.Map(), &r.canvassing
	var asked []*cluster.Node
	all.mu.Lock()
	c := all.next
	all.next, all.last = nil, time.Now()
	for i := range nodes.Nodes {
		n := &nodes.Nodes[i]
		if isAsked, owes := all.owing[n.ID]; !owes || n.ID == r.self {
			c.awaited[n.ID], asked = true, append(asked, n)
		} else if !isAsked {
			all.owing[n.ID], asked = true, append(asked, n)
		}
	}
	all.mu.Unlock()
	for _, n := range asked {
		r.endpoint.Ask(timing.RollCallWait, n.Address, rpc.Declare, &c.motion, func(reply rpc.Reply) {
			m := new(mark)
			if reply.Into(m) != nil || m.node != n.ID || m.incarnation != n.Incarnation {
				m = nil
			}
			r.takeDeclaration(c, nodes, n.ID, m)
		})
	}
}

// takeDeclaration is given nil for a node that has not answered.
func (r *Roll) takeDeclaration(c *canvass, nodes *cluster.Map, node cluster.NodeID, m *mark) {
	all := &r.canvassing
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.owing[node] = false; m != nil && c.marks != nil {
		c.marks[node] = m
	}
	if delete(c.awaited, node); c.closing == nil && len(c.marks) > len(c.awaited) {
		rest := stragglerWait
		if r.isLarge(len(nodes.Nodes)) { // where every node would ask each that is missed
			rest = timing.BriefRollCall
		}
		c.closesAt = time.Now().Add(rest)
		c.closing = time.AfterFunc(rest, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			r.endCanvass(c, nodes)
		})
	}
	if m != nil && (c.closing == nil || time.Now().Before(c.closesAt)) {
		delete(all.owing, node)
	}
	if len(c.awaited) == 0 {
		r.endCanvass(c, nodes)
	}
}

// endCanvass requires the lock.
func (r *Roll) endCanvass(c *canvass, nodes *cluster.Map) {
	if c.marks == nil {
		return
	} else if c.closing != nil {
		c.closing.Stop()
	}
	for node := range c.awaited {
		r.canvassing.owing[node] = true
	}
	wanted := map[arrival.Flag]bool{} // which are few of all
	for _, a := range c.askers {
		for _, flag := range a.flags {
			wanted[flag] = true
		}
	}
	t := r.counter.countDeclared(nodes, c.marks, wanted)
	c.marks = nil
	for _, a := range c.askers {
		a.answer(t.only(a.flags), nil)
	}
}
