package sequencer

import (
	"cmp"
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
	// pruned has each partition's last event that may have changed any of its sessions: a prune, or the end of some keys or epochs.
	// All of them have spared each session that had an event after the partition's idle position.
	pruned, idle [cluster.MaxPartitions]readgate.Position
	// aging is a stamp that has yet to become timing.ActivityKept old, and aged the position of the last that did.
	aging cluster.Stamp
	aged  readgate.Position

	// These are memory that is used again.
	placed []placedMark
	words  []*uint64
	loaded uint64 // is set so that the compiler keeps the loads
}

// A placedMark is a committed event that the windows have yet to take.
type placedMark struct {
	mark
	at        readgate.Position
	partition int
}

const (
	// BytesPerSize is the most memory that a leader's windows take for each unit of their size.
	BytesPerSize = 128
	// The size is the number of shards that the window of writes holds. Those of sessions and of keys each hold
	// size/activityShare, and the list of recent writes size/recentShare. Each must hold what all agents do while
	// one thinks. A node's default memory gives a size of 3.4 million, which is enough for a million agents.
	activityShare, recentShare = 2, 4
	// A leader may take packBytesPerSize besides, for keptPacks. By default that is enough for 250 million reads.
	packBytesPerSize = 320
)

// NewWindows returns windows that know of nothing up to a position. They take memory only as they fill.
func NewWindows(size int, horizon readgate.Position) *Windows {
	return &Windows{
		size: size, writes: newWindow[struct{}](size, horizon), sessions: newWindow[pastNote](max(2, size/activityShare), horizon),
		recent: newRecentWrites(size/recentShare, horizon),
	}
}

// Observe takes the next committed entry. For each stored bundle it asks for the claims, in their order. They are nil if they are not known.
func (w *Windows) Observe(e *bundle.Entry, claimsOf func(*bundle.Name) []*Decoded) error {
	w.age(e.Header.Time)
	if e.Plain != nil {
		defer w.takePlaced()
		batch := event.Open(e.Plain)
		for batch.Next() {
			w.observe(&batch.Event)
		}
		return batch.Err()
	}
	for i := range e.Bundles {
		if err := w.observeBundle(&e.Bundles[i], e.Partitions, claimsOf); err != nil {
			return err
		}
	}
	return nil
}

func (w *Windows) observeBundle(r *bundle.Ruled, partitions int, claimsOf func(*bundle.Name) []*Decoded) error {
	defer w.takePlaced()
	if r.Name == nil {
		return r.Join(r.Carried, partitions, w.observe)
	}
	if all := claimsOf(r.Name); all != nil {
		return w.observeClaims(r, partitions, all)
	}
	//sim:probe follower lacked a bundle's claims
	// Any session may have been active in the bundle, or pruned.
	//sim:plant missed-claims-leave-horizon skip
	w.sessions.forget(r.Through)
	w.recent.horizon = r.Through
	return r.Writes(func(tag bundle.Tag, at readgate.Position) { w.writes.write(tag, at, struct{}{}) })
}

func (w *Windows) observeClaims(r *bundle.Ruled, partitions int, all []*Decoded) error {
	//sim:probe follower observed a bundle's claims
	rulings := r.Rulings()
	for _, ops := range all {
		for i := range ops.count {
			if !rulings.Next() {
				continue
			}
			if i >= len(ops.claims) || len(ops.claims[i].marks) == 0 {
				return bundle.ErrMismatch
			}
			marks := ops.claims[i].marks
			//sim:plant follower-misses-claimed-writes true
			if len(rulings.Stale) > 0 {
				marks = marks[len(marks)-1:]
			}
			for j := range marks {
				w.addPlaced(placedMark{marks[j], rulings.At, marks[j].owner.Partition(partitions)})
			}
		}
	}
	return rulings.Finish()
}

func (w *Windows) observe(e *event.Event) {
	w.addPlaced(placedMark{markOf(e), e.Position, e.Partition})
}

func (w *Windows) addPlaced(m placedMark) {
	if w.placed = append(w.placed, m); len(w.placed) == expectedOps {
		w.takePlaced()
	}
}

// takePlaced takes some events together, so that their slots come from memory at the same time; see Sequencer.expect.
func (w *Windows) takePlaced() {
	words := w.words[:0]
	for i := range w.placed {
		if m := &w.placed[i]; m.kind.OfSession() {
			words = w.sessions.withSecond(words, shared(m.owner))
		} else if m.kind.Writes() {
			words = w.writes.withSecond(words, m.owner)
		}
	}
	w.load(words)
	for i := range w.placed {
		m := &w.placed[i]
		w.observeMark(&m.mark, m.at, m.partition)
	}
	clear(w.placed)
	w.placed = w.placed[:0]
}

// load brings some words into the processor's cache.
func (w *Windows) load(words []*uint64) {
	var sum uint64
	for _, word := range words {
		sum += *word
	}
	w.words, w.loaded = words, sum
}

// observeMark takes a committed event. The log does not have the claims behind it, so any event of a session but a
// read or a delivery moves every position of the session's past. At worst a gateway then asks a replica needlessly.
//
// That includes past.failed, so a new leader sends back any commit whose view is older than its session's
// last decision or setback. This stands in for the window of keys, which followers do not keep.
func (w *Windows) observeMark(m *mark, at readgate.Position, partition int) {
	if !m.kind.OfSession() {
		w.placeOutsideSessions(m, at, partition)
		return
	}
	p := w.pastOf(m.owner)
	switch m.kind {
	case event.KindDelivered:
	case event.KindRead:
		p.active = at
	default:
		p.active, p.decided = at, at
		//sim:plant follower-misses-a-key skip
		p.failed = at
	}
	w.setPast(m.owner, &p, at)
}

// placeOutsideSessions takes an event that is not a session's.
func (w *Windows) placeOutsideSessions(m *mark, at readgate.Position, partition int) {
	if m.kind.Writes() {
		w.writes.write(m.owner, at, struct{}{})
	}
	switch m.kind {
	case event.KindRevision:
		w.recent.add(m, at)
	case event.KindPrune, event.KindSpent:
		number := uint(partition) % cluster.MaxPartitions
		w.pruned[number], w.idle[number] = at, max(w.idle[number], cmp.Or(m.idle, at))
	}
}

// age tells the windows which activity is older than timing.ActivityKept, so that they do not grow to keep it.
// Sessions stay while there is room: one that is forgotten costs its gateway all that it had cached of it.
func (w *Windows) age(now time.Duration) {
	if now-w.aging.Time >= timing.ActivityKept {
		w.aged, w.aging = w.aging.Position, cluster.Stamp{Position: w.sessions.latest, Time: now}
		w.recent.needless = w.aged
	}
}
