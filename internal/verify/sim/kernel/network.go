// Package kernel is a model of Linux's TCP, in memory. The simulation builds package socket against it in
// place of internal/net/socket/kernel, so a node's own poller and HTTP server run on top of it.
//
// calls.go and epoll.go have the system calls of a server, and client.go has the other end of a connection.
// The model has what a server can observe: windows, acknowledgements, the ends of streams, resets and
// the stamps of packets. It has no congestion control, and packets stay in order. A test plays the same
// cases on this package and on Linux, and compares what each reports.
package kernel

import (
	"net"
	"slices"
	"sort"
	"sync"
	"time"
)

// The system calls name a socket by its number alone, so there is one network in a program.
var (
	mu       sync.Mutex // guards all the state of this package
	sockets  []*socket  // by number; a closed one leaves a gap
	inFlight []packet   // in order of arrival
	alarm    *time.Timer
)

// Start begins to carry packets. Call it once, from a goroutine that no fault will stop.
func Start() {
	alarm = time.NewTimer(0)
	go func() {
		for range alarm.C {
			deliverPackets()
		}
	}()
}

func deliverPackets() {
	mu.Lock()
	defer mu.Unlock()
	for len(inFlight) > 0 {
		p := inFlight[0]
		if wait := time.Until(p.arrives); wait > 0 {
			alarm.Reset(wait)
			return
		}
		inFlight = slices.Delete(inFlight, 0, 1)
		p.to.receive(p)
	}
}

func carry(p packet) {
	i := sort.Search(len(inFlight), func(i int) bool { return inFlight[i].arrives.After(p.arrives) })
	if inFlight = slices.Insert(inFlight, i, p); i == 0 {
		alarm.Reset(time.Until(p.arrives))
	}
}

// open gives a socket the lowest number that is free, as Linux does.
func open(s *socket) int {
	if s.fd = slices.Index(sockets, nil); s.fd < 0 {
		s.fd, sockets = len(sockets), append(sockets, nil)
	}
	sockets[s.fd] = s
	return s.fd
}

// A Listener is a server's port. It is a net.Listener only so that package socket can Adopt it.
type Listener struct {
	net.Listener
	// WallClock, if set, tells the time by the host's own clock, with which it stamps packets.
	WallClock func() time.Time
	// AroundWrite, if set, is called just before and just after each write of the server's, which it can stall.
	AroundWrite func()

	socket socket
	queue  []*socket
}

// Listen opens a port.
func Listen() *Listener {
	mu.Lock()
	defer mu.Unlock()
	l := new(Listener)
	l.socket.listener = l
	open(&l.socket)
	return l
}

// Addr implements net.Listener.
func (*Listener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7400} }

// Close closes a port that has not been adopted.
func (l *Listener) Close() error { return Close(l.socket.fd) }

// Kill closes the port and its connections, as the end of the server's process does. What has been
// written is still sent, unless the host has lost power too.
// Their numbers are not used again, in case a goroutine of the server's makes a last call.
func (l *Listener) Kill(powerLost bool) {
	mu.Lock()
	defer mu.Unlock()
	for _, s := range sockets {
		if s == nil || s.listener != l {
			continue
		}
		if powerLost && s.peer != nil {
			s.abort()
		}
		s.close()
	}
}
