package socket

import (
	"errors"
	"net"
	"time"
)

// Pacing is how a listener's connections are polled together.
type Pacing struct {
	// Pause returns the time to leave between polls while there are events.
	Pause func() time.Duration
	// Ready is given the owners of connections that are no longer parked. It must
	// neither block, nor use the connections itself, nor keep the slice.
	Ready func(owners []any)
}

// A Conn is a paced connection. One goroutine at a time may use it, and any may close it.
type Conn interface {
	net.Conn
	// Park leaves the connection with no goroutine until a read would not wait, and
	// then gives owner to Pacing.Ready.
	Park(owner any)
	// HasInput reports whether anything had come, at the last poll, that has not been read.
	HasInput() bool
	// SetImpatient makes reads and writes fail with ErrWouldWait instead of waiting.
	SetImpatient(bool)
}

// ErrWouldWait is the error of an impatient Conn. It is as usable as before.
var ErrWouldWait = errors.New("the socket is not ready")
