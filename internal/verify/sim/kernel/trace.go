package kernel

import (
	"sort"
	"time"
)

// A Trace is what someone who watched the server's host would know of a connection.
// It owes nothing to the server's own word, so a check can hold the server to it.
type Trace struct {
	// Arrivals and Reads are those of the client's stream, and Writes those of Output.
	Arrivals, Reads, Writes Steps
	// Output is all that the server has written.
	Output []byte
	// HungUp is when the end of the client's stream, or its reset, reached the host. It is zero if neither has.
	HungUp time.Time
	// Closed is set once the server has closed its end.
	Closed bool
}

// A Step is a packet, a read or a write, which took a stream up to an offset.
type Step struct {
	UpTo int
	At   time.Time
	// LastPacket is when the latest of the client's packets had come by then.
	LastPacket time.Time
}

// Steps are in order.
type Steps []Step

// Of returns the step that had the byte at an offset, if there has been one.
func (steps Steps) Of(offset int) (_ Step, ok bool) {
	if i := sort.Search(len(steps), func(i int) bool { return steps[i].UpTo > offset }); i < len(steps) {
		return steps[i], true
	}
	return Step{}, false
}

// Within returns the steps that ended after one offset, and no later than another.
func (steps Steps) Within(from, to int) Steps {
	past := func(offset int) int {
		return sort.Search(len(steps), func(i int) bool { return steps[i].UpTo > offset })
	}
	return steps[past(from):past(to)]
}

func (s *socket) note(steps *[]Step, upTo int) {
	if s.listener != nil {
		*steps = append(*steps, Step{upTo, time.Now(), s.lastCame})
	}
}

// Trace returns what has happened so far at the server's end.
func (c *Conn) Trace() (t Trace) {
	c.do(func(s *socket) {
		t = Trace{s.peer.arrivals, s.peer.reads, s.peer.writes, s.peer.stream, s.peer.hungUpAt, s.peer.closed}
	})
	return t
}
