// Package ports gives a test's cluster of real processes a range of ports that no other test has.
package ports

import (
	"math/rand/v2"
	"net"
	"strconv"
	"testing"
)

// Reserve returns a P at which nine nodes fit, below the ports that the system hands out by itself.
// A listener on P+9 keeps other tests away until this one ends, also while its nodes are down.
func Reserve(t testing.TB) int {
	address := func(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
	// This dials. A trial listener could outlive its Close, in a child that another test has forked and that has yet to exec.
	taken := func(port int) bool {
		conn, err := net.Dial("tcp", address(port))
		if err == nil {
			_ = conn.Close()
		}
		return err == nil
	}
	for {
		port := 11400 + 200*rand.IntN(7) + 10*rand.IntN(10)
		claim, err := net.Listen("tcp", address(port+9))
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		free := true
		for i := range 9 {
			free = free && !taken(port+i) && !taken(port+100+i)
		}
		if free {
			return port
		}
	}
}
