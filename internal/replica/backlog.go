package replica

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// A backlog holds sessions' events that a replica has taken from the log, and has
// not yet applied because nobody has asked about those sessions.
//
// Applying an event is mostly a wait for its session to come from memory, and of a
// partition's replicas only one is asked. Here an event is just appended. Later a
// session's events are applied together, on demand or at the next checkpoint.
type backlog struct {
	entries []deferred
	bodies  []byte
	// newest has, for each bucket of sessions, one past the index of its last entry.
	newest [math.MaxUint8 + 1]int32
}

// maxBacklogBytes bounds a backlog, and so the time that applying it all takes.
const maxBacklogBytes = 1 << 19

func (b *backlog) bytes() int64 {
	return int64(len(b.entries)*int(unsafe.Sizeof(deferred{})) + len(b.bodies))
}

// A deferred is an event, and what it needs of its batch's header.
type deferred struct {
	owner                      readgate.ID
	position, version, barrier readgate.Position
	time                       time.Duration
	maxReads                   int
	from, to                   uint32 // in bodies
	before                     int32  // like newest, but for the entry before it
	kind                       event.Kind
	restored                   bool
}

func bucketOf(session readgate.ID) uint8 { return session[len(session)-1] }

// postpone adds one of a session's events to the backlog.
func (r *replica) postpone(h *event.Header, e *event.Event) {
	b := &r.backlog
	if b.bytes() > min(maxBacklogBytes, r.store.MemoryBytes/backlogShare/cluster.MaxPartitions) {
		r.catchUpAll()
	}
	if e.Kind == event.KindDecision {
		r.stored.add(decisionOf(e.Owner))
	}
	newest, from := &b.newest[bucketOf(e.Owner)], uint32(len(b.bodies))
	b.bodies = append(b.bodies, e.Body...)
	b.entries = append(b.entries, deferred{
		owner: e.Owner, position: e.Position, version: e.Version, kind: e.Kind,
		barrier: h.Barrier, time: h.Time, maxReads: h.MaxReads, restored: h.Restored,
		from: from, to: uint32(len(b.bodies)), before: *newest,
	})
	*newest = int32(len(b.entries))
}

// catchUp applies a bucket's events.
func (r *replica) catchUp(bucket uint8) {
	b := &r.backlog
	if b.newest[bucket] == 0 {
		return
	}
	chain := make([]int32, 0, 64)
	for i := b.newest[bucket]; i != 0; i = b.entries[i-1].before {
		chain = append(chain, i-1)
	}
	b.newest[bucket] = 0
	for _, i := range slices.Backward(chain) {
		d := &b.entries[i]
		r.applyToSession(
			&event.Header{Stamp: cluster.Stamp{Time: d.time}, Barrier: d.barrier, MaxReads: d.maxReads, Restored: d.restored},
			&event.Event{Kind: d.kind, Owner: d.owner, Position: d.position, Version: d.version, Body: b.bodies[d.from:d.to]},
		)
	}
}

// catchUpGently applies the backlog a bucket at a time, and lets others have the lock in between.
func (r *replica) catchUpGently() {
	for bucket := range len(r.backlog.newest) {
		_ = r.with(func() { r.catchUp(uint8(bucket)) }) // a failure of the disk has been reported
	}
}

// catchUpAll empties the backlog. It keeps the memory unless little of it was used.
func (r *replica) catchUpAll() {
	b := &r.backlog
	for bucket := range b.newest {
		r.catchUp(uint8(bucket))
	}
	if 4*len(b.entries) < cap(b.entries) || 4*len(b.bodies) < cap(b.bodies) {
		b.entries, b.bodies = nil, nil
	}
	b.entries, b.bodies = b.entries[:0], b.bodies[:0]
}
