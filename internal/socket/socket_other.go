//go:build !linux

package socket

import (
	"net"
	"time"
)

// Paced returns ln.
func Paced(ln net.Listener, _ func() time.Duration) (net.Listener, error) { return ln, nil }

// Quick returns c.
func Quick(c net.Conn) net.Conn { return c }
