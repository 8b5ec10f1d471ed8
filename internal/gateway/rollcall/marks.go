package rollcall

// Doubts are rare, so most commits need not ask for them. While commits are being made, each node keeps sending the leader a mark:
// a position, and a flag for each doubt that it has from before then. The leader answers with a tally of all the latest marks.
// A copy bears on a commit only if it came before the session's last change. So a node whose mark has passed that change, and
// has no flag for the commit, has already given its answer.
//
// A mark has all its flags in one message, and stays true. So it may be lost, repeated or sent to any node, and a flag is cleared
// by a later mark's lack of it. A mark that is late or missing costs a question to its node. See journal/marks.md.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/net/rpc"
	"readgate/internal/net/wire"
)

const (
	markEvery = 25 * time.Millisecond
	// markLasts is how long the leader uses a mark, and a node a tally. An older one would still be true, but of little use.
	markLasts = 3 * markEvery
	// marksWantedFor is how long the nodes go on after the last commit that could have used their marks.
	marksWantedFor = 2 * time.Second
	// maxFlags bounds a tally. A node whose flags do not fit counts as having no mark.
	maxFlags = 1 << 11
)

// A reach is what one node's mark vouches for.
type reach struct {
	node cluster.NodeID
	// Whatever came to the node before the order had reached upTo is decided or flagged.
	upTo readgate.Position
}

func (r *reach) Fields(c *wire.Codec) {
	wire.Int(c, &r.node)
	wire.Int(c, &r.upTo)
}

type mark struct {
	reach
	incarnation, witness uint64
	flags                []arrival.Flag
	// leftTo has the witnesses of the copies that the node has heard of, and has not flagged.
	leftTo []uint64
	wanted bool // the node has lately had use for a tally

	came time.Time // to the leader
}

func (m *mark) Fields(c *wire.Codec) {
	m.reach.Fields(c)
	wire.Int(c, &m.incarnation)
	wire.Int(c, &m.witness)
	wire.Ints(c, &m.flags)
	wire.Ints(c, &m.leftTo)
	c.Bool(&m.wanted)
}

// A tally has a reach for every node of one map, and all their flags in order. It is never changed.
type tally struct {
	epoch   uint64
	reaches []reach
	flags   []arrival.Flag
	wanted  bool

	asked time.Time // for it, by this node
}

func (t *tally) Fields(c *wire.Codec) {
	wire.Int(c, &t.epoch)
	wire.Slice(c, &t.reaches)
	wire.Ints(c, &t.flags)
	c.Bool(&t.wanted)
}

// marking is a node's part in all that. Its times count as the table's do.
type marking struct {
	tally atomic.Pointer[tally]
	// The node itself has use for marks until wantedUntil, and some node may until sendUntil.
	wantedUntil, sendUntil atomic.Int64
	woken                  chan struct{}
	markedAt               atomic.Int64 // the time that its latest mark stands for, or 0 while none is wanted
}

// keepMarking has the node send marks for a while.
func (r *Roll) keepMarking() {
	now := r.table.Since(time.Now())
	if until := r.marking.sendUntil.Swap(int64(now + marksWantedFor)); time.Duration(until) <= now {
		select {
		case r.marking.woken <- struct{}{}:
		default:
		}
	}
}

// sendMarks makes no traffic in an idle cluster. A node that has stopped is asked, and that starts it again.
func (r *Roll) sendMarks(incarnation uint64) {
	for {
		select {
		case <-r.marking.woken:
		case <-r.running.Done():
			return
		}
		r.marking.markedAt.Store(int64(r.table.Since(time.Now())))
		for r.directory.Version() >= 9 && r.isBefore(&r.marking.sendUntil) {
			// The position is noted before the wait. So the commits that are served promptly need no flags.
			noted := time.Now()
			reached := r.sequencer.ReachedBy(noted)
			if !wait.For(r.running, markEvery) {
				return
			}
			m := r.mark(noted, reached)
			m.incarnation, m.wanted = incarnation, r.isBefore(&r.marking.wantedUntil)
			r.send(m)
		}
		r.marking.markedAt.Store(0)
	}
}

func (r *Roll) isBefore(until *atomic.Int64) bool {
	return r.table.Since(time.Now()) < time.Duration(until.Load())
}

// mark reads the node's sockets, and vouches for what came before some time, by which the order had reached a position.
func (r *Roll) mark(noted time.Time, reached readgate.Position) *mark {
	m := &mark{reach: reach{node: r.self}, witness: r.witness}
	ctx, cancel := context.WithTimeout(r.running, timing.RollCallWait)
	defer cancel()
	// A request may move on while the node reads its sockets, so what hides one is looked for on both sides of that.
	at := r.table.KeysKnownUpTo(noted)
	r.table.AwaitEntered(ctx)
	if at = r.table.KeysKnownUpTo(at); at.Before(noted) {
		reached = 0
	}
	reached = max(reached, r.sequencer.ReachedBy(at))
	flags, leftTo, ok := r.table.Flags(time.Now(), at, reached)
	if !ok || ctx.Err() != nil {
		return m
	}
	flags = r.takeBacks.appendFlags(r.inFlight.appendFlags(flags))
	slices.Sort(flags)
	if flags = slices.Compact(flags); len(flags) <= maxFlags {
		m.upTo, m.flags, m.leftTo = reached, flags, leftTo
		//sim:plant mark-has-no-flags insert m.flags = nil
		r.marking.markedAt.Store(int64(r.table.Since(at)))
	}
	return m
}

func (r *Roll) send(m *mark) {
	leader, alive := r.directory.Leader()
	if !alive {
		return
	}
	asked := time.Now()
	r.endpoint.Ask(markLasts, leader.Address, rpc.Tally, m, func(reply rpc.Reply) {
		t := &tally{asked: asked}
		if reply.Into(t) != nil {
			return
		}
		if r.marking.tally.Store(t); t.wanted {
			r.keepMarking()
		}
	})
}

// MarkLag returns how far in the past the node's latest mark lies, or 0 while no commit wants one.
func (r *Roll) MarkLag() time.Duration {
	if at := r.marking.markedAt.Load(); at != 0 {
		return r.table.Since(time.Now()) - time.Duration(at)
	}
	return 0
}

// A counter is the leader's part.
type counter struct {
	mu     sync.Mutex
	marks  map[cluster.NodeID]*mark
	latest *tally
	made   time.Time
}

// recountEvery spares the leader of many nodes a count for each mark.
const recountEvery = markEvery / 5

func (r *Roll) takeMark(_ context.Context, m *mark) (*tally, error) {
	t, now := &r.counter, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	m.came, t.marks[m.node] = now, m
	if t.latest == nil || now.Sub(t.made) >= recountEvery {
		t.latest, t.made = count(r.directory.Map(), t.marks, now), now
	}
	return t.latest, nil
}

// count drops the marks that are old or from a process that is not in the map, and tallies the rest.
func count(m *cluster.Map, marks map[cluster.NodeID]*mark, now time.Time) *tally {
	if m == nil {
		return &tally{}
	}
	t, upTo := &tally{epoch: m.Epoch}, map[uint64]readgate.Position{}
	flags := map[arrival.Flag]bool{}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		latest := marks[n.ID]
		if latest == nil || latest.incarnation != n.Incarnation || now.Sub(latest.came) > markLasts {
			delete(marks, n.ID)
			t.reaches = append(t.reaches, reach{node: n.ID})
			continue
		}
		own := latest.reach
		for _, flag := range latest.flags {
			if len(flags) < maxFlags {
				flags[flag] = true
			} else if !flags[flag] {
				own.upTo = 0
			}
		}
		t.reaches, t.wanted, upTo[latest.witness] = append(t.reaches, own), t.wanted || latest.wanted, own.upTo
	}
	for i := range t.reaches {
		if own := &t.reaches[i]; own.upTo != 0 {
			for _, witness := range marks[own.node].leftTo {
				own.upTo = min(own.upTo, upTo[witness])
			}
		}
	}
	t.flags = slices.Sorted(maps.Keys(flags))
	return t
}

// A Shortlist has the nodes that a commit asks. The others' marks stand for their answers. The zero value is for a call to all.
type Shortlist struct {
	Nodes []event.Server
	// UpTo is the lowest of those marks.
	UpTo readgate.Position
}

// Shortlist returns that of a commit with some tags, whose session last changed at a position. It has some servers in any case.
func (r *Roll) Shortlist(tags []arrival.Tag, changed readgate.Position, servers []event.Server) Shortlist {
	t, m := r.marking.tally.Load(), r.directory.Map()
	r.marking.wantedUntil.Store(int64(r.table.Since(time.Now()) + marksWantedFor))
	r.keepMarking()
	if t == nil || t.epoch != m.Epoch || time.Since(t.asked) > markLasts || slices.ContainsFunc(tags, t.hasFlag) {
		return Shortlist{}
	}
	var list Shortlist
	for _, own := range t.reaches {
		//sim:plant late-mark-passes false 1
		if server := event.ServerOf(own.node); own.upTo < max(1, changed) || slices.Contains(servers, server) {
			list.Nodes = append(list.Nodes, server)
		} else if list.UpTo == 0 || own.upTo < list.UpTo {
			list.UpTo = own.upTo
		}
	}
	if list.UpTo == 0 {
		return Shortlist{}
	}
	return list
}

func (t *tally) hasFlag(tag arrival.Tag) bool {
	_, found := slices.BinarySearch(t.flags, tag.Flag())
	return found
}

// IsAll reports whether every node is to be asked.
func (s *Shortlist) IsAll() bool { return s.UpTo == 0 }

// appendFlags adds those of the sessions that have any item.
func (b *bySession[T]) appendFlags(flags []arrival.Flag) []arrival.Flag {
	b.mu.Lock()
	defer b.mu.Unlock()
	for session := range b.all {
		flags = append(flags, arrival.Tag{ID: session}.Flag())
	}
	return flags
}
