//go:build !linux

package socket

import "net"

// Paced is Polled.
func Paced(ln net.Listener, pacing Pacing) (net.Listener, error) { return Polled(ln, pacing) }

// Reserve does nothing.
func Reserve(int) {}

// Quick returns c.
func Quick(c net.Conn) net.Conn { return c }
