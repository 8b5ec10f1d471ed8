package sessioncache

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
)

// pending has those of a session's events that have yet to be applied, in the order of their positions.
type pending struct {
	events []pendingEvent
	bodies []byte
	// The lists begin in here, which holds a usual task.
	eventRoom [12]pendingEvent
	bodyRoom  [512]byte
}

// A pendingEvent is an event, what it needs of its batch's header, and its sequencer.Link.Previous.
type pendingEvent struct {
	position, previous, version, barrier readgate.Position
	time                                 time.Duration
	maxReads                             int
	body, bodyBytes                      uint32
	kind                                 event.Kind
}

var sparePending = sync.Pool{New: func() any {
	p := new(pending)
	p.events, p.bodies = p.eventRoom[:0], p.bodyRoom[:0]
	return p
}}

func (p *pending) release() {
	p.events, p.bodies = p.eventRoom[:0], p.bodyRoom[:0]
	sparePending.Put(p)
}

func (p *pending) add(h *event.Header, e *event.Event, previous readgate.Position) {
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

// lastGap returns the earliest position from which the events lead to another without a gap. It may be called on nil.
func (p *pending) lastGap(to readgate.Position) readgate.Position {
	if p != nil {
		for _, e := range slices.Backward(p.events) {
			if e.position >= to {
				to = min(to, e.previous)
			}
		}
	}
	return to
}

// bytes may be called on nil.
func (p *pending) bytes() int {
	if p == nil {
		return 0
	}
	bytes := int(unsafe.Sizeof(*p))
	if cap(p.events) > len(p.eventRoom) {
		bytes += cap(p.events) * int(unsafe.Sizeof(pendingEvent{}))
	}
	if cap(p.bodies) > len(p.bodyRoom) {
		bytes += cap(p.bodies)
	}
	return bytes
}
