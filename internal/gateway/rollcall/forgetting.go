package rollcall

// A node can vouch only for what it was sent since it started, and has had room to keep. It vouches for nothing once it begins to stop.
// Nobody can vouch for a node that has been removed.

import (
	"math"
	"slices"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/sequencer"
)

// followMaps keeps r.since, r.started and r.stray. A map can have this process only after its start.
func (r *Roll) followMaps(incarnation uint64) {
	var last *cluster.Map
	var strayUntil time.Duration
	membersStarted := map[cluster.NodeID]start{}
	for {
		changed := r.directory.Changed()
		m, now := r.directory.Map(), r.directory.Stamp()
		if m != last && m.Node(r.self) != nil && m.Node(r.self).Incarnation == incarnation {
			if last != nil && m.LeavesStray(last) { // the map itself says so only from version 9
				strayUntil = now.Time + cluster.StrayFor
			}
			//sim:plant restart-forgets-stray skip
			strayUntil = max(strayUntil, m.StrayUntil)
			if now.Time < strayUntil {
				r.stray.Store(true)
			}
			if last == nil {
				r.started.Store(&start{now.Position + 1, time.Now()})
			}
			if last == nil || slices.ContainsFunc(last.Nodes, func(n cluster.Node) bool { return m.Node(n.ID) == nil }) {
				r.since.Store(int64(now.Position) + 1)
			}
			if last != nil {
				r.noteMembers(last, m, start{now.Position + 1, time.Now()}, membersStarted)
			}
			last = m
		}
		var due <-chan time.Time
		if now.Time < strayUntil {
			due = time.After(max(time.Second, strayUntil-now.Time))
		} else if r.stray.Load() { // what that node was sent until now is lost with it
			r.since.Store(int64(now.Position) + 1)
			r.stray.Store(false)
		}
		select {
		case <-changed:
		case <-due:
		case <-r.running.Done():
			return
		}
	}
}

// A start is where and when a process joined its cluster.
type start struct {
	position readgate.Position
	time     time.Time
}

// noteMembers keeps r.started. Only the members hear of an upload that is merely slow, so this node knows no more than the oldest of those.
func (r *Roll) noteMembers(last, m *cluster.Map, now start, started map[cluster.NodeID]start) {
	oldest := now
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if was := last.Node(n.ID); was == nil || was.Incarnation != n.Incarnation || was.MemberID == 0 {
			started[n.ID] = now
		}
		if n.MemberID != 0 && started[n.ID].position < oldest.position {
			oldest = started[n.ID]
		}
	}
	if r.hasRegister() && oldest.position > r.started.Load().position {
		r.started.Store(&oldest)
	}
}

// KnowsItsStart reports whether the roll has placed its process's start in the order.
func (r *Roll) KnowsItsStart() bool { return r.since.Load() != math.MaxInt64 }

// KnowsUploadsSince returns a position from which this node or a member has been told of every broken upload that still casts a doubt.
func (r *Roll) KnowsUploadsSince() readgate.Position {
	switch s := r.started.Load(); {
	case s == nil:
		return math.MaxInt64
	case time.Since(s.time) < arrival.KeepSightingsFor:
		return s.position
	}
	return 0
}

// knowsSince returns a position from which the node has every copy and notice that it was sent, and no removed
// node has any. Call it after the look at the table that it is to vouch for.
func (r *Roll) knowsSince() readgate.Position {
	//sim:plant stopping-node-is-a-witness false 2
	if r.stray.Load() || r.table.IsStopping() {
		return math.MaxInt64
	}
	return max(readgate.Position(r.since.Load()), r.tableSince())
}

// tableSince returns a position from which the node's table has dropped no copy or notice.
func (r *Roll) tableSince() readgate.Position {
	return r.table.KnowsSince(time.Now(), func(t time.Time) (readgate.Position, bool) {
		known := r.sequencer.KnowsUpTo(t) // or else the node may have been cut off, and know only an old position
		return max(r.sequencer.ReachedBy(t), r.directory.Stamp().Position) + 1, known
	})
}

// placeLoss puts the table's latest loss in the order soon after it, so that no later read is doubted. An idle node has to ask the leader.
func (r *Roll) placeLoss() {
	if r.tableSince() != math.MaxInt64 || !r.placing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer r.placing.Store(false)
		for r.tableSince() == math.MaxInt64 && wait.For(r.running, timing.RetellEvery) {
			_, _ = r.sequencer.Submit(r.running, &sequencer.Op{}, nil) // only its barrier is wanted
		}
	}()
}
