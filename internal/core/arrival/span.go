// Package arrival says when a commit arrived, which decides the reads that it is judged by (rule 11).
//
// A [Span] is the arrival of one commit. A [Table] finds the first copy of a commit that has been sent again.
// The package has no clock: every time is an argument.
package arrival

import (
	"time"

	"readgate"
	"readgate/internal/base/assert"
)

// A Span is the part of the order in which a commit's first byte may have come.
//
// A node knows the time of that byte, but where the order then stood only within bounds. The span
// starts at the last position that can have been answered by that time. It ends at a barrier, which is
// a position that the sequencer named after the request had come.
//
// The invariant is that a read counts for a commit if it did anywhere in the span, and permits a
// write only if it did at the span's start. So doubt can reject a commit, but cannot let one pass.
//
// A span is open at first, and is closed once, by Confirm or by Bound. After that only Widen moves its start,
// and nothing its end, so a commit that takes several rounds is judged by the same reads in each.
type Span struct {
	firstByte      time.Duration
	from, to       readgate.Position
	state          spanState
	vague, retried bool
}

type spanState uint8

const (
	open      spanState = iota // its end is not known
	confirmed                  // the session had the same reads throughout, so its end stands for all of it
	bounded                    // the session's reads may have changed within it
)

// Since returns the open span of a request whose first byte came no earlier than a time.
func Since(firstByte time.Duration) Span { return Span{firstByte: firstByte} }

// start returns an open span that starts where this one does.
func (s *Span) start() Span { return Span{firstByte: s.firstByte, from: s.from} }

// Reached notes that the order had come to a position by the time of the first byte.
func (s *Span) Reached(position readgate.Position) {
	assert.That(s.state == open, "a closed span's start does not move")
	s.from = max(s.from, position)
}

// StartWithin narrows the span's start by another span of the same request, which already has its barrier.
func (s *Span) StartWithin(other *Span) {
	s.Reached(other.from)
	s.from = min(s.from, other.To())
}

// Backdate gives a retry the start of its first copy's span.
func (s *Span) Backdate(first Span) {
	assert.That(s.state == open, "a closed span's start does not move")
	assert.That(first.firstByte < s.firstByte, "a first copy came before its retry")
	s.firstByte, s.from, s.retried = first.firstByte, first.from, true
}

// Widen gives a closed span an earlier start, on the word of another node. That can only reject.
func (s *Span) Widen(firstByte time.Duration, from readgate.Position) {
	assert.That(from < s.To() && (s.state == confirmed || from < s.from), "a span is only made wider")
	s.state, s.firstByte, s.from, s.retried = bounded, min(s.firstByte, firstByte), from, true
}

// Confirm closes the span of a commit whose session had, all through it, the reads that it had at a position.
func (s *Span) Confirm(at readgate.Position) {
	assert.That(s.state == open, "a span is closed once")
	s.state, s.to = confirmed, at
}

// Bound closes the span at a barrier. It is vague if its start may lie well before the first byte.
func (s *Span) Bound(barrier readgate.Position, vague bool) {
	assert.That(s.state == open, "a span is closed once")
	s.state, s.from, s.to, s.vague = bounded, min(s.from, barrier), barrier, vague
}

// FirstByte returns the earliest time at which the request's first byte may have come.
func (s *Span) FirstByte() time.Duration { return s.firstByte }

// From returns a position that the order had reached by then.
func (s *Span) From() readgate.Position { return s.from }

// Closed reports whether the span's end is known.
func (s *Span) Closed() bool { return s.state != open }

// To returns the end of a closed span. No later read counts for the commit.
func (s *Span) To() readgate.Position {
	assert.That(s.state != open, "an open span has no end")
	assert.That(s.state == confirmed || s.from <= s.to, "a span does not end before it starts")
	return s.to
}

// Wide reports whether the commit has to be judged by the reads of more than one position.
func (s *Span) Wide() bool { return s.state == bounded && s.from < s.to }

// Vague reports whether the span is wide, and may start well before the first byte came.
func (s *Span) Vague() bool { return s.Wide() && s.vague }

// InDoubt reports whether the commit may have been sent after some of the decisions in its span.
// Otherwise the span's start is exact, and those decisions are of commits parallel to it (rule 12).
func (s *Span) InDoubt() bool { return s.Wide() && (s.vague || s.retried) }
