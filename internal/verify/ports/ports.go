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
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port)) }
	taken := func(port int) bool {
		listener, err := listen(port)
		return err != nil || listener.Close() != nil
	}
	for {
		port := 11400 + 200*rand.IntN(7) + 10*rand.IntN(10)
		claim, err := listen(port + 9)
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
