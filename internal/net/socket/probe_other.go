//go:build !linux

package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLHUP

// Acknowledge does nothing.
func Acknowledge(net.Conn) time.Duration { return 0 }

// SentBy reports false.
func SentBy(net.Conn, time.Time) bool { return false }

// Ending reports neither.
func Ending(net.Conn) (unacknowledged, reset bool) { return false, false }

// FlightOf reports nothing in flight.
func FlightOf(net.Conn) Flight { return Flight{} }

// PacketsOut counts none.
func PacketsOut(net.Conn) (sent, resent, doubled uint32) { return 0, 0, 0 }

// AcknowledgedBytes returns 0, since only Linux tells.
func AcknowledgedBytes(net.Conn) uint64 { return 0 }
