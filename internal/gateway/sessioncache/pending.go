package sessioncache

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// pending has those of a session's events that have yet to be applied, in the order of their positions. The zero value has none.
type pending struct {
	events []pendingEvent
	bodies []byte
	room   *pendingRoom // in which both begin
}

// A pendingRoom holds a usual task.
type pendingRoom struct {
	events [12]pendingEvent
	bodies [480]byte
}

// A pendingEvent is an event, what it needs of its batch's header, and its sequencer.Link.Previous.
type pendingEvent struct {
	position, previous, version, barrier readgate.Position
	time                                 time.Duration
	maxReads                             int
	body, bodyBytes                      uint32
	kind                                 event.Kind
}

var spareRooms = sync.Pool{New: func() any { return new(pendingRoom) }}

// drop leaves no event, and gives back their memory.
func (p *pending) drop() {
	if p.room != nil {
		spareRooms.Put(p.room)
		*p = pending{}
	}
}

// expect prefetches what add will write to.
func (p *pending) expect() {
	const usualBodyBytes = 48
	fromLast := p.events[max(0, len(p.events)-1):]
	prefetch.Room(fromLast[:0:min(2, cap(fromLast))])
	prefetch.Room(p.bodies[len(p.bodies):][:0:min(usualBodyBytes, cap(p.bodies)-len(p.bodies))])
}

func (p *pending) add(h *event.Header, e *event.Event, previous readgate.Position) {
	if p.room == nil {
		p.room = spareRooms.Get().(*pendingRoom)
		p.events, p.bodies = p.room.events[:0], p.room.bodies[:0]
	}
	place := len(p.events)
	for place > 0 && p.events[place-1].position > e.Position {
		place--
	}
	p.events = slices.Insert(p.events, place, pendingEvent{
		position: e.Position, previous: previous, version: e.Version, barrier: h.Barrier, time: h.Time, maxReads: h.MaxReads,
		body: uint32(len(p.bodies)), bodyBytes: uint32(len(e.Body)), kind: e.Kind,
	})
	p.bodies = append(p.bodies, e.Body...)
}

// open returns one of the events as it was added, but without its owner.
func (p *pending) open(e *pendingEvent) (event.Header, event.Event) {
	return event.Header{Stamp: cluster.Stamp{Time: e.time}, Barrier: e.barrier, MaxReads: e.maxReads},
		event.Event{Kind: e.kind, Position: e.position, Version: e.version, Body: p.bodies[e.body:][:e.bodyBytes]}
}

// lastGap returns the earliest position from which the events lead to another without a gap.
func (p *pending) lastGap(to readgate.Position) readgate.Position {
	for _, e := range slices.Backward(p.events) {
		if e.position >= to {
			to = min(to, e.previous)
		}
	}
	return to
}

func (p *pending) bytes() int {
	return cap(p.events)*int(unsafe.Sizeof(pendingEvent{})) + cap(p.bodies)
}
