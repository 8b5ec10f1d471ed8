package socket

import (
	"net"
	"time"
)

// Pacing is how a listener's connections are polled together.
//
// Its functions are called under the lock of the poller or of a socket. So they may take no lock that anyone holds while asking about a connection.
type Pacing struct {
	// Pause returns the time from one poll to the next while there are events.
	Pause func() time.Duration
	// Ready is given the owners of connections that are no longer parked, and a time after which all their input
	// came. It must neither block, nor use the connections itself, nor keep the slice.
	Ready func(owners []any, since time.Time)
	// Stalled, if set, is called when the sockets have gone unpolled for over timing.MaxBlindSpell, before
	// Ready is given any of what came meanwhile. It must not block. flush is Listener.Flush.
	Stalled func(flush func())
	// DatedEarly, if set, is given each date of some input that may have come well after it. It must not block.
	DatedEarly func(date time.Time)
}

// untilBeat returns the time to the next whole multiple of a pause on the wall clock. Nodes whose
// clocks agree then poll together, and the leader need not wait long to order all their requests
// in one round. That takes 1 ms off a read; see journal/ticks.md. A wrong clock only loses that.
func untilBeat(now time.Time, pause time.Duration) time.Duration {
	return pause - time.Duration(now.UnixNano())%pause
}

// A Listener is a paced listener.
type Listener interface {
	net.Listener
	// Behind reports whether a connection that came before some time may be yet to be parked.
	Behind(t time.Time) bool
	// Flush returns once Pacing.Ready has been given all that has come so far, also on connections that are
	// yet to be accepted. Each connection must be parked before the next is accepted.
	Flush()
	// CatchUp is Flush, but leaves what has come to the next beat if one is due, and so splits no batch.
	// It waits only a moment for connections to be accepted.
	CatchUp()
	// FiledThrough returns a time before which all that reached this host, on any connection, has been given to
	// Conn.Filed. That covers bytes, hang-ups, resets, and connections that are yet to be accepted. It does not wait.
	FiledThrough() time.Time
}

// A Conn is a paced connection. One goroutine at a time may use it, and any may close it.
type Conn interface {
	net.Conn
	// Park leaves the connection with no goroutine until a read would not wait, and
	// then gives owner to Pacing.Ready.
	Park(owner any)
	// Yield is Park for a connection whose user holds input that came after some time. Owner is handed
	// over by a later poll, with all that is ready then, so that a pipeline goes no faster than other requests.
	Yield(owner any, since time.Time)
	// ParkUntilOver is Park for a connection that is to be read no more. Owner is handed over by the time that
	// it is reset, both sides have ended their streams, or its read deadline has passed. If that is so already, it fails.
	ParkUntilOver(owner any) error
	// Filed says that the user has dealt with all that it has read. That counts only if nothing more has come.
	// ParkUntilOver and Close imply it.
	Filed()
	// AwaitRoom waits, as a write would, until a small write would not.
	AwaitRoom() error
	// CloseWrite ends this side's stream.
	CloseWrite() error
	// HasInput reports whether anything had come, at the last poll, that has not been read.
	HasInput() bool
	// Poll looks at the socket, unless the listener is busy and so does that at every beat.
	// Whatever comes afterwards is dated after the call, even if the process then stalls.
	Poll()
	// Arrived returns when the bytes of the last read began to reach this host. If the
	// process has stalled, it is the earliest time that cannot be ruled out.
	Arrived() time.Time
	// CountPackets is to be called once input that may have been several packets has been read. Until
	// then Arrived takes the start of a stall for all that comes in it, even in one packet.
	CountPackets()
	// Prefetch begins to load the connection into the processor's cache.
	Prefetch()
	// SetNonBlocking makes reads and writes fail with ErrWouldWait instead of waiting.
	SetNonBlocking(bool)
	// OnWait has f called, on the same goroutine, whenever a read or a write is about to wait.
	OnWait(f func())
}

// ErrWouldWait is the error of a non-blocking Conn, which is as usable as before.
// It is temporary, so that TLS over the Conn stays usable too.
var ErrWouldWait net.Error = wouldWait{}

type wouldWait struct{}

func (wouldWait) Error() string   { return "the socket is not ready" }
func (wouldWait) Timeout() bool   { return false }
func (wouldWait) Temporary() bool { return true }
