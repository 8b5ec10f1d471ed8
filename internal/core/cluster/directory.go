package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/net/wire"
)

// A Stamp is a point in the sequencer's log.
type Stamp struct {
	Position readgate.Position
	// Time is log time: how long the cluster has had a leader. Each leader adds
	// what its monotonic clock measures, so it never jumps and never goes back.
	Time time.Duration
}

// Fields implements wire.Message.
func (s *Stamp) Fields(c *wire.Codec) {
	wire.Int(c, &s.Position)
	wire.Int(c, &s.Time)
}

// A Leader is the node that orders operations in one Raft term.
type Leader struct {
	Node    NodeID
	Address string
	Term    uint64
}

// A Directory is one node's latest knowledge of the cluster. Its map and stamp are
// committed, and any of it may be out of date: the sequencer checks whatever
// safety depends on.
type Directory struct {
	now      func() time.Time
	current  atomic.Pointer[Map]
	position atomic.Uint64
	logTime  atomic.Int64
	version  atomic.Uint32
	cut      atomic.Uint64
	slow     atomic.Pointer[[]NodeID]

	mu       sync.Mutex
	regained time.Time // when a leader was last heard after a silence
	learned  time.Time // when position last rose
	ordered  time.Time // when a map last brought a change that bears on an operator's orders
	// The log up to committedIndex has all positions up to committedAt.
	committedAt    readgate.Position
	committedIndex uint64
	leader         Leader
	heard          time.Time     // from the leader
	changed        chan struct{} // closed and replaced when the map or the leader changes
}

// NewDirectory returns a directory that knows nothing. The core has no clock, so it is given one.
func NewDirectory(now func() time.Time) *Directory {
	return &Directory{now: now, leader: Leader{Node: NoNode}, changed: make(chan struct{})}
}

// LearnCut takes a leader's word that the log may have been dropped up to an index, unless the map is older than that of an epoch.
func (d *Directory) LearnCut(index, epoch uint64) {
	if m := d.Map(); m != nil && m.Epoch >= epoch {
		d.cut.Store(index)
	}
}

// Cut returns that index, which is 0 before version 9, and a map whose arrears go with it.
func (d *Directory) Cut() (uint64, *Map) {
	index := d.cut.Load() // first, since it is stored after the map
	return index, d.Map()
}

// LearnIndex takes a leader's word that the log up to an index has all positions up to another.
func (d *Directory) LearnIndex(at readgate.Position, index uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.committedAt, d.committedIndex = at, index
}

// IndexAfter returns an index of the log that is no earlier than a position's, or 0 if no leader has named one yet.
func (d *Directory) IndexAfter(at readgate.Position) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.committedAt < at {
		return 0
	}
	return d.committedIndex
}

// Map returns the latest map, or nil if none is known.
func (d *Directory) Map() *Map { return d.current.Load() }

// Stamp returns the latest point of the log that is known to be committed.
func (d *Directory) Stamp() Stamp {
	return Stamp{readgate.Position(d.position.Load()), time.Duration(d.logTime.Load())}
}

// KnownBy returns the latest committed position if that was known by some time, and otherwise 0.
func (d *Directory) KnownBy(t time.Time) readgate.Position {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.After(t) {
		return 0
	}
	return readgate.Position(d.position.Load())
}

// Leader returns the latest leader, and whether it has been heard from lately.
func (d *Directory) Leader() (leader Leader, alive bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leader, d.now().Sub(d.heard) < timing.LeaderSilence
}

// LostTouchSince reports whether the node has been without a leader at any moment since some time.
func (d *Directory) LostTouchSince(t time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.regained.After(t) || d.now().Sub(d.heard) >= timing.LeaderSilence
}

// Slow reports whether the leader last said that a node is up, but much slower than most.
func (d *Directory) Slow(id NodeID) bool {
	slow := d.slow.Load()
	return slow != nil && slices.Contains(*slow, id)
}

// SetSlow records a leader's word on which nodes are slow.
func (d *Directory) SetSlow(nodes []NodeID) { d.slow.Store(&nodes) }

// Changed returns a channel that is closed at the next change of map or leader.
func (d *Directory) Changed() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changed
}

// Serving returns the map as soon as there is one, and a leader.
func (d *Directory) Serving(ctx context.Context) (*Map, error) {
	for {
		changed := d.Changed()
		if _, alive := d.Leader(); alive && d.Map() != nil {
			return d.Map(), nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Learn records a committed point of the log and, unless it is nil, the map in
// force there. Old news is ignored, and so is a map that is not Formed.
func (d *Directory) Learn(stamp Stamp, m *Map) {
	d.mu.Lock()
	defer d.mu.Unlock()
	// The stamp goes first: whoever sees a map then sees a position that is not before it.
	if uint64(stamp.Position) > d.position.Load() {
		d.position.Store(uint64(stamp.Position))
		d.learned = d.now()
	}
	d.logTime.Store(max(d.logTime.Load(), int64(stamp.Time)))
	if old := d.Map(); m != nil && m.Formed && (old == nil || m.Epoch > old.Epoch) {
		if old == nil || old.Settings != m.Settings || old.Affirmed != m.Affirmed || !slices.EqualFunc(old.Nodes, m.Nodes, standAlike) {
			d.ordered = d.now()
		}
		d.current.Store(m)
		d.announce()
	}
}

func standAlike(a, b Node) bool {
	return a.ID == b.ID && a.Drains == b.Drains && a.Leaving == b.Leaving && a.VersionsGivenUp == b.VersionsGivenUp && a.Version == b.Version
}

// OrderedSince reports whether the node has learned since some time of a change of the settings, of which
// nodes there are, of their builds, or of what an operator has asked of them.
func (d *Directory) OrderedSince(t time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ordered.After(t)
}

// Follow records a leader's own word that it leads.
func (d *Directory) Follow(leader Leader) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if leader.Term < d.leader.Term {
		return
	}
	if leader != d.leader || d.now().Sub(d.heard) >= timing.LeaderSilence {
		d.regained = d.now()
		d.announce()
	}
	d.leader, d.heard = leader, d.now()
}

func (d *Directory) announce() {
	close(d.changed)
	d.changed = make(chan struct{})
}
