// Package transport carries frames between nodes.
//
// It promises little, and the layers above need no more: a frame may be lost,
// delayed or delivered twice, but never altered, and never crosses from one
// cluster to another.
package transport

import (
	"bytes"
	"time"
)

// A Lane is a queue of its own to each peer, so that large frames do not hold
// up urgent ones.
type Lane uint8

const (
	// Control carries Raft, submissions, verdicts and heartbeats.
	Control Lane = iota
	// Query carries lookups, sent sets and the feed.
	Query
	// Bulk carries bodies and copies of partitions.
	Bulk
	// Quiet carries what has only to outlive its sender. A frame leaves as on any lane, but wakes nobody:
	// its receiver looks once in QuietFor, and when the connection ends. It needs version 9.
	Quiet
)

// QuietFor is how long a frame may lie unread on the Quiet lane.
const QuietFor = 20 * time.Millisecond

// MaxFrameBytes is the size of the largest frame.
const MaxFrameBytes = 64 << 20

// A Network is one node's attachment to its peers, which it names by address.
type Network interface {
	// Listen starts delivery. It is called once, before Send.
	Listen(r Receiver)
	// Send queues a frame and never blocks. The frame is not changed afterwards,
	// by either side. Send reports false if it dropped the frame at once, because
	// the peer is known to be unreachable or its queue is full.
	Send(to string, lane Lane, frame []byte) bool
	// Flush returns a channel that is closed once the frames queued for a peer so far
	// have been written to their connection. It is nil if there is nothing to wait for.
	Flush(to string, lane Lane) <-chan struct{}
	// Pace sets the least time between writes to a peer's Query lane, so that frames
	// share packets. Flush overrides it.
	Pace(gap time.Duration)
	// Packets returns the count of those on the present connection of a peer's Control lane.
	Packets(to string) Packets
	// Close stops delivery and waits for calls to the receiver to return.
	Close() error
}

// A Haste says when a frame should leave. Frames on one lane keep their order whatever
// their haste, so one that leaves takes all that are waiting with it.
type Haste uint8

const (
	// Gathered wakes the lane's goroutine, which writes all that has been queued by then.
	Gathered Haste = iota
	// Now writes a small frame to an idle connection from the caller's goroutine. That saves
	// a wake-up, and costs the caller a system call that does not block.
	Now
	// Soon lets a frame wait 2 ms on a busy lane, to share the packet of another.
	Soon
	// Whenever lets it wait 10 ms.
	Whenever
)

// wait returns how long a frame may wait for another.
func (h Haste) wait() time.Duration {
	return [...]time.Duration{Soon: 2 * time.Millisecond, Whenever: 10 * time.Millisecond}[h]
}

// A Scheduler is a Network that has packets to save.
type Scheduler interface {
	// SendWith is Send with a haste. It does not keep the frame, whose memory the caller may use again.
	SendWith(to string, lane Lane, frame []byte, haste Haste) bool
}

// A Receiver is told what arrives. Its methods are called from many goroutines
// and hold up the lane while they run.
type Receiver interface {
	// Receive lends a frame until it returns; see Keep.
	Receive(from string, frame []byte)
	// Lost says that a connection to the peer broke, so frames may be missing.
	// It is a hint that saves waiting for a timeout.
	Lost(peer string)
}

// Keep returns a frame that has been received, or the end of one, in memory that is never used again.
func Keep(frame []byte) []byte {
	if len(frame) > MaxLentBytes {
		return frame
	}
	return bytes.Clone(frame)
}
