package consensus

import "time"

// A round of Raft costs much the same however little it carries, and a node does
// a burst of work more cheaply than a trickle. So under load the leader keeps a
// beat: with each batch's results it tells its clients when to submit again, and
// it proposes as soon as they all have. An operation then waits once, at its
// gateway, and not a second time at the leader.
const (
	// The beat grows with the last batch, so a lone agent does not wait at all.
	beatPerOp        = 100 * time.Microsecond
	minBeat, maxBeat = time.Millisecond, 8 * time.Millisecond
	// maxGrace is how long the leader waits for a client that is late.
	maxGrace = 2 * time.Millisecond
)

// A beat decides when the leader's next batch is due.
type beat struct {
	last   time.Time // of the last batch
	length time.Duration
	// expected is the number of clients in the last batch. Present counts those that
	// are waiting for the next, and first is when the first of them came.
	expected, present int
	first             time.Time
}

// arrive notes a client's first submission since the last batch.
func (b *beat) arrive() {
	if b.present++; b.present == 1 {
		b.first = time.Now()
	}
}

// wait returns how long the next batch should still be held back, if at all.
func (b *beat) wait() time.Duration {
	if b.present >= b.expected {
		return time.Until(b.last.Add(b.length / 2))
	}
	return max(b.rest(), time.Until(b.first)) + min(maxGrace, b.length/2)
}

// rest returns how long clients should wait before they submit again. It is
// negative once they are due.
func (b *beat) rest() time.Duration { return time.Until(b.last.Add(b.length)) }

// strike notes a batch of some operations.
func (b *beat) strike(ops int, limit time.Duration) {
	*b = beat{last: time.Now(), expected: b.present}
	if ops > 2 { // a lone agent has an operation, and perhaps a receipt
		b.length = min(limit, max(minBeat, time.Duration(ops)*beatPerOp))
	}
}
