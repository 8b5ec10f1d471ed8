package replica

import (
	"encoding/binary"
	"math"
	"time"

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
//
// The replica's mutex does not guard it. Taking that for each event made the processor
// finish one trip to memory before it began the next. One mutex, Store.backlogs, guards all
// backlogs, and is taken once for a batch. An entry never changes until the backlog is
// emptied, which needs the replica's mutex too, so holding either is enough to read one.
type backlog struct {
	// entries has the events one after the other, each an entry and then its body.
	entries []byte
	buckets *[backlogBuckets]bucket
}

// backlogBuckets is about as many as the sessions that a busy partition sees between checkpoints.
const backlogBuckets = 1024

// A bucket is a chain of the entries of the sessions whose IDs end alike.
type bucket struct {
	newest uint32 // one past the offset of its last entry, or 0
	// decided is a Bloom filter of the sessions that have a decision or a broken answer, which may be a take-back, in the chain.
	decided uint32
}

func bucketOf(session readgate.ID) int {
	return int(binary.LittleEndian.Uint16(session[14:])) % backlogBuckets
}

func decidedBits(session readgate.ID) uint32 {
	return 1<<(session[11]%32) | 1<<(session[12]%32) | 1<<(session[13]%32)
}

// These are the offsets of an entry's fields. Fixed ones are the quickest to write and to read.
const (
	ownerAt, positionAt, versionAt, barrierAt, timeAt = 0, 16, 24, 32, 40
	beforeAt, bodyBytesAt, maxReadsAt                 = 48, 52, 56
	kindAt, restoredAt, entryBytes                    = 60, 61, 62
)

// A deferred is an event, and what it needs of its batch's header.
type deferred struct {
	event.Event
	barrier  readgate.Position
	time     time.Duration
	maxReads int
	restored bool

	// These are copied from a decision's body, once replica.remember has decoded it.
	effect    event.Effect
	view      readgate.Position
	refetched event.ShardFilter
}

func (d *deferred) header() event.Header {
	return event.Header{Stamp: cluster.Stamp{Time: d.time}, Barrier: d.barrier, MaxReads: d.maxReads, Restored: d.restored}
}

// add appends an event. The caller holds Store.backlogs.
func (b *backlog) add(h *event.Header, e *event.Event) {
	k, at := &b.buckets[bucketOf(e.Owner)], len(b.entries)
	b.entries = append(append(b.entries, make([]byte, entryBytes)...), e.Body...)
	entry, order := (*[entryBytes]byte)(b.entries[at:]), binary.LittleEndian
	*(*readgate.ID)(entry[ownerAt:]) = e.Owner
	order.PutUint64(entry[positionAt:], uint64(e.Position))
	order.PutUint64(entry[versionAt:], uint64(e.Version))
	order.PutUint64(entry[barrierAt:], uint64(h.Barrier))
	order.PutUint64(entry[timeAt:], uint64(h.Time))
	order.PutUint32(entry[beforeAt:], k.newest)
	order.PutUint32(entry[bodyBytesAt:], uint32(len(e.Body)))
	order.PutUint32(entry[maxReadsAt:], uint32(min(h.MaxReads, math.MaxInt32)))
	entry[kindAt] = byte(e.Kind)
	if h.Restored {
		entry[restoredAt] = 1
	}
	k.newest = uint32(at) + 1
	if e.Kind == event.KindDecision || e.Kind == event.KindBroken {
		k.decided |= decidedBits(e.Owner)
	}
}

// expect loads what add will touch for a session. The caller holds Store.backlogs.
func (b *backlog) expect(session readgate.ID) (loaded uint32) {
	const usualBodyBytes = 48
	if room := b.entries[len(b.entries):cap(b.entries)]; len(room) > entryBytes+usualBodyBytes {
		loaded = uint32(room[0]) + uint32(room[entryBytes]) + uint32(room[entryBytes+usualBodyBytes])
	}
	return loaded + b.buckets[bucketOf(session)].newest
}

// chainOf appends the events of a chain, newest first. Their bodies point into entries.
func chainOf(events []deferred, entries []byte, newest uint32) []deferred {
	for order := binary.LittleEndian; newest != 0; {
		entry, body := (*[entryBytes]byte)(entries[newest-1:]), entries[newest-1+entryBytes:]
		events = append(events, deferred{
			Event: event.Event{
				Kind: event.Kind(entry[kindAt]), Owner: readgate.ID(entry[ownerAt:]), Body: body[:order.Uint32(entry[bodyBytesAt:])],
				Position: readgate.Position(order.Uint64(entry[positionAt:])), Version: readgate.Position(order.Uint64(entry[versionAt:])),
			},
			barrier: readgate.Position(order.Uint64(entry[barrierAt:])), time: time.Duration(order.Uint64(entry[timeAt:])),
			maxReads: int(order.Uint32(entry[maxReadsAt:])), restored: entry[restoredAt] != 0,
		})
		newest = order.Uint32(entry[beforeAt:])
	}
	return events
}

// takeBuckets moves some buckets out of the backlog, and returns the entries that they refer to.
// The caller holds the replica's mutex, and applies their events before it lets go.
func (r *replica) takeBuckets(first int, into []bucket) (entries []byte) {
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	taken := r.backlog.buckets[first:][:len(into)]
	copy(into, taken)
	clear(taken)
	return r.backlog.entries
}

// mayHaveDecision reports whether the backlog may have a decision or a broken answer of a session.
func (r *replica) mayHaveDecision(session readgate.ID) bool {
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	return r.backlog.buckets[bucketOf(session)].decided&decidedBits(session) == decidedBits(session)
}

// emptyBacklog applies the backlog and starts it afresh. It keeps the memory unless little of it was used.
// The caller holds the replica's mutex, and either Store.applying or a replica that is not live yet.
func (r *replica) emptyBacklog() {
	r.catchUpAll()
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	b := &r.backlog
	if 4*len(b.entries) < cap(b.entries) {
		b.entries = nil
	}
	b.entries = b.entries[:0]
}
