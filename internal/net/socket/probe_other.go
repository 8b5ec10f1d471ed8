//go:build !linux

package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

const pollHangUp = unix.POLLHUP

// BackingOff reports false.
func BackingOff(net.Conn) bool { return false }
