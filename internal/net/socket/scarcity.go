package socket

import (
	"math"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// A node that cannot open a file stops, so connections must never take the last descriptors.
//
// The kernel always hands out the lowest number that is free. So if connections with the highest
// numbers are closed at once, those numbers are left to files, however many of each are open.

// A Scarcity says how few descriptors the process had left when it accepted a connection.
type Scarcity uint8

// The scarcities, from least to most.
const (
	Plenty       Scarcity = iota
	Scarce                // tell an agent to go elsewhere, and close its connection
	OnlyForPeers          // close an agent's connection at once
	OnlyForFiles          // close any connection at once
)

const (
	maxReservedDescriptors = 16 << 10
	maxScarceDescriptors   = 1000
)

// firstDescriptors returns the lowest descriptor of each scarcity.
var firstDescriptors = sync.OnceValue(func() [OnlyForFiles + 1]int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a wrong argument
	all := int(min(limit.Cur, math.MaxInt32))
	reserved := min(all/4, maxReservedDescriptors)
	return [...]int{Scarce: all - reserved - min(all/16, maxScarceDescriptors), OnlyForPeers: all - reserved, OnlyForFiles: all - reserved/2}
})

// Plentiful returns how many files and connections the process can have before descriptors are Scarce.
func Plentiful() int { return firstDescriptors()[Scarce] }

// ScarcityAt returns the scarcity at which c was accepted. It must not be wrapped.
func ScarcityAt(c net.Conn) (s Scarcity) {
	_ = control(c, func(fd uintptr) { // one that is closed takes nothing
		for s < OnlyForFiles && int(fd) >= firstDescriptors()[s+1] {
			s++
		}
	})
	return s
}
