package sequencer

import (
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/bundle"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// Windows are what one sequencer passes on to the next. Every member keeps them up from the
// committed log, so that a new leader can confirm what gateways knew before its election.
type Windows struct {
	size     int
	writes   *plainWindow // shards and folders
	sessions *window[pastNote]
	recent   recentWrites
	// pruned has each partition's last prune.
	pruned [cluster.MaxPartitions]readgate.Position
	// aging is a stamp that has yet to become timing.ActivityKept old, and aged the position of the last that did.
	aging cluster.Stamp
	aged  readgate.Position
}

const (
	// BytesPerSize is the most memory that a leader's windows take for each unit of their size.
	BytesPerSize = 128
	// The size is the number of shards. It is so many times that of sessions, and of keys, and of recent writes. Each of those must hold
	// what all agents do while one thinks. A node's default memory gives a size of 3.4 million, which is enough for a million agents.
	activityShare, recentShare = 2, 4
)

// NewWindows returns windows that know of nothing up to a position. They take memory only as they fill.
func NewWindows(size int, horizon readgate.Position) *Windows {
	return &Windows{
		size: size, writes: newWindow[struct{}](size, horizon), sessions: newWindow[pastNote](max(2, size/activityShare), horizon),
		recent: newRecentWrites(size/recentShare, horizon),
	}
}

// Observe takes the next committed entry.
func (w *Windows) Observe(e *bundle.Entry) error {
	w.age(e.Header.Time)
	if e.Plain != nil {
		batch := event.Open(e.Plain)
		for batch.Next() {
			w.observe(&batch.Event)
		}
		return batch.Err()
	}
	for i := range e.Bundles {
		if err := w.observeBundle(&e.Bundles[i], e.Partitions); err != nil {
			return err
		}
	}
	return nil
}

func (w *Windows) observeBundle(r *bundle.Ruled, partitions int) error {
	if r.Name == nil {
		return r.Join(r.Carried, partitions, w.observe)
	}
	// Any session may have been active in a stored bundle, or pruned.
	w.sessions.forget(r.Through)
	w.recent.horizon = r.Through
	return r.Writes(func(tag bundle.Tag, at readgate.Position) { w.writes.write(tag, at, struct{}{}) })
}

// observe takes a committed event. The log lacks the claims behind it, so all but the
// commonest count as whatever they may have been. That errs only toward asking a replica.
//
// A decision and a setback thus count as failed. That stands in for the window of keys, which a new leader lacks.
func (w *Windows) observe(e *event.Event) {
	tag := bundle.TagOf(e.Owner)
	if !e.Kind.OfSession() {
		m := markOf(e)
		w.placeOutsideSessions(&m, e.Position, e.Partition)
		return
	}
	p := w.pastOf(tag)
	switch e.Kind {
	case event.KindDelivered:
	case event.KindRead:
		p.active = e.Position
	default:
		p.active, p.decided = e.Position, e.Position
		//sim:plant follower-misses-a-key skip
		p.failed = e.Position
	}
	w.setPast(tag, &p, e.Position)
}

// placeOutsideSessions takes an event that is not a session's.
func (w *Windows) placeOutsideSessions(m *mark, at readgate.Position, partition int) {
	if m.kind.Writes() {
		w.writes.write(m.owner, at, struct{}{})
	}
	switch m.kind {
	case event.KindRevision:
		w.recent.add(m, at)
	case event.KindPrune:
		w.pruned[uint(partition)%cluster.MaxPartitions] = at
	}
}

// age keeps the memory of activity from growing for the sake of what is long past.
func (w *Windows) age(now time.Duration) {
	if now-w.aging.Time >= timing.ActivityKept {
		w.aged, w.aging = w.aging.Position, cluster.Stamp{Position: w.sessions.latest, Time: now}
		w.sessions.needless, w.recent.needless = w.aged, w.aged
	}
}
