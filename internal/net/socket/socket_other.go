//go:build !linux

package socket

import "net"

// Paced returns ln.
func Paced(ln net.Listener, _ Pacing) (net.Listener, error) { return ln, nil }

// Reserve does nothing.
func Reserve(int) {}

// Quick returns c.
func Quick(c net.Conn) net.Conn { return c }
