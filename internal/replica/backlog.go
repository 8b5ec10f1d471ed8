package replica

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// A backlog holds sessions' events that a replica has taken from the log, and has
// not yet applied because nobody has asked about those sessions.
//
// Applying an event is mostly a wait for its session to come from memory, and of a
// partition's replicas only one is asked. Here an event is just appended. Later a
// session's events are applied together, on demand, at the next checkpoint, or when the backlog is full: see drain.go.
//
// The replica's mutex does not guard it, since taking that for each event would make the processor finish one trip to
// memory before it began the next. One mutex, Store.backlogs, guards all backlogs, and is taken once for a batch. An entry
// never changes until the backlog is emptied, which needs the replica's mutex too, so holding either is enough to read one.
type backlog struct {
	free     []byte // the rest of the last block
	buckets  *[backlogBuckets]bucket
	end      uint32 // the offset of free
	bytes    int    // of the events
	entries  entries
	drainage drainage
}

// entries are blocks of events, each an entry and then its body. All replicas share a pool of blocks, so a
// backlog is never copied, and takes the memory that another has just given up. An event that is larger has a block of its own.
type entries [][]byte

const blockBytes = 16 << 10

var blocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// from returns the rest of a block from an offset.
func (es entries) from(offset uint32) []byte { return es[offset/blockBytes][offset%blockBytes:] }

// backlogBuckets is about as many as the sessions that a busy partition sees between checkpoints.
const backlogBuckets = 1024

// A bucket is a chain of the entries of the sessions whose IDs end alike.
type bucket struct {
	newest uint32 // one past the offset of its last entry, or 0
	// decided is a Bloom filter of the sessions that have an event in the chain which raisesStakes.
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
	spoken    cluster.Version
}

func (d *deferred) header() event.Header {
	return event.Header{Stamp: cluster.Stamp{Time: d.time}, Barrier: d.barrier, MaxReads: d.maxReads, Restored: d.restored}
}

// add appends an event. The caller holds Store.backlogs.
func (b *backlog) add(h *event.Header, e *event.Event) {
	k := &b.buckets[bucketOf(e.Owner)]
	room, at := b.take(entryBytes + len(e.Body))
	copy(room[entryBytes:], e.Body)
	entry, order := (*[entryBytes]byte)(room), binary.LittleEndian
	*(*readgate.ID)(entry[ownerAt:]) = e.Owner
	order.PutUint64(entry[positionAt:], uint64(e.Position))
	order.PutUint64(entry[versionAt:], uint64(e.Version))
	order.PutUint64(entry[barrierAt:], uint64(h.Barrier))
	order.PutUint64(entry[timeAt:], uint64(h.Time))
	order.PutUint32(entry[beforeAt:], k.newest)
	order.PutUint32(entry[bodyBytesAt:], uint32(len(e.Body)))
	order.PutUint32(entry[maxReadsAt:], uint32(min(h.MaxReads, math.MaxInt32)))
	entry[kindAt], entry[restoredAt] = byte(e.Kind), 0
	if h.Restored {
		entry[restoredAt] = 1
	}
	k.newest = at + 1
	if raisesStakes(e.Kind) {
		k.decided |= decidedBits(e.Owner)
	}
}

// take returns the room for an event, and its offset.
func (b *backlog) take(bytes int) (room []byte, offset uint32) {
	if bytes > len(b.free) {
		if bytes > blockBytes {
			b.free = make([]byte, bytes)
		} else {
			b.free = blocks.Get().(*[blockBytes]byte)[:]
		}
		b.end, b.entries = uint32(len(b.entries)*blockBytes), append(b.entries, b.free)
	}
	room, offset = b.free[:bytes], b.end
	b.free, b.end, b.bytes = b.free[bytes:], b.end+uint32(bytes), b.bytes+bytes
	return room, offset
}

// expect prefetches what add will touch for an event. The caller holds Store.backlogs.
func (b *backlog) expect(e *event.Event) {
	prefetch.Object(&b.buckets[bucketOf(e.Owner)])
	prefetch.Room(b.free[:0:min(len(b.free), entryBytes+len(e.Body))])
}

// chainOf appends the events of a chain, newest first. Their bodies point into entries.
func chainOf(events []deferred, entries entries, newest uint32) []deferred {
	for order := binary.LittleEndian; newest != 0; {
		rest := entries.from(newest - 1)
		entry, body := (*[entryBytes]byte)(rest), rest[entryBytes:]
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
func (r *replica) takeBuckets(first int, into []bucket) entries {
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	taken := r.backlog.buckets[first:][:len(into)]
	copy(into, taken)
	clear(taken)
	return r.backlog.entries
}

// mayHaveDecision reports whether the backlog may have an event of a session that raisesStakes.
func (r *replica) mayHaveDecision(session readgate.ID) bool {
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	return r.backlog.buckets[bucketOf(session)].decided&decidedBits(session) == decidedBits(session)
}

// emptyBacklog applies the backlog and starts it afresh.
// The caller holds the replica's mutex, and either Store.applying or a replica that is not live yet.
func (r *replica) emptyBacklog() {
	r.catchUpAll()
	r.store.backlogs.Lock()
	defer r.store.backlogs.Unlock()
	b := &r.backlog
	for _, block := range b.entries {
		if len(block) == blockBytes {
			blocks.Put((*[blockBytes]byte)(block))
		}
	}
	clear(b.entries)
	b.free, b.end, b.bytes, b.entries, b.drainage = nil, 0, 0, b.entries[:0], undrained
}
