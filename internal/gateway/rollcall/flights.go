package rollcall

// The network may be losing an answer from the moment that it is written, and only an acknowledgement shows that it is not.
// So a node that is asked about a session looks at the connections of its latest answers. See journal/undoing.md.

import (
	"encoding/binary"
	"sync"

	"readgate"
)

// A Link is a connection that carries answers.
type Link interface {
	// HasAcknowledged reports whether the client's host has acknowledged the first so many bytes. It may be called on any goroutine.
	HasAcknowledged(bytes uint64) bool
}

// A Flight is an answer that its client's host is not known to have.
type Flight struct {
	passage
	// The lock of its line guards these.
	next, previous *Flight
}

type passage struct {
	Answer
	link     Link
	endBytes uint64
}

// flights has a list for each few sessions. Every fetch is on one, mostly until its connection's next request.
type flights [1 << 10]flightLine

type flightLine struct {
	mu    sync.Mutex
	first *Flight
}

var spareFlights = sync.Pool{New: func() any { return new(Flight) }}

func (all *flights) lock(session readgate.ID) *flightLine {
	line := &all[binary.LittleEndian.Uint64(session[8:])%uint64(len(all))]
	line.mu.Lock()
	return line
}

// BeginFlight takes an answer that ends after so many bytes of a link. Until EndFlight it is shown to those who ask, unless those are acknowledged.
func BeginFlight(r *Roll, a Answer, link Link, endBytes uint64) *Flight {
	line, f := r.flights.lock(a.Session), spareFlights.Get().(*Flight)
	defer line.mu.Unlock()
	if f.passage, f.next = (passage{a, link, endBytes}), line.first; f.next != nil {
		f.next.previous = f
	}
	line.first = f
	return f
}

// EndFlight comes once the answer is known to have arrived, or has met its fate, and after any NoteTakeBack.
func EndFlight(r *Roll, f *Flight) {
	line := r.flights.lock(f.Session)
	defer line.mu.Unlock()
	if f.previous == nil {
		line.first = f.next
	} else {
		f.previous.next = f.next
	}
	if f.next != nil {
		f.next.previous = f.previous
	}
	*f = Flight{}
	spareFlights.Put(f)
}

// appendUnacknowledged adds those of a session's answers that are so now.
func (all *flights) appendUnacknowledged(found []Answer, session readgate.ID) []Answer {
	var own []passage
	line := all.lock(session)
	for f := line.first; f != nil; f = f.next {
		if f.Session == session {
			own = append(own, f.passage)
		}
	}
	line.mu.Unlock()
	for _, p := range own {
		if !p.link.HasAcknowledged(p.endBytes) {
			found = append(found, p.Answer)
		}
	}
	return found
}
