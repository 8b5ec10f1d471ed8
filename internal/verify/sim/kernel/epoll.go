package kernel

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// An Event says in Events what has happened to the socket Fd.
type Event struct {
	Events uint32
	Fd     int32
}

// What can happen to a socket.
const (
	Input = 1 << iota
	Room
	Ended
)

// events returns all that is true of the socket now, as Linux does whichever of them is new.
func (s *socket) events() (events uint32) {
	if s.peer == nil {
		return uint32(Input * count(len(s.listener.queue) > 0))
	}
	if s.ended || s.reset {
		events = Input | Ended
	}
	return events | uint32(Input*count(s.taken < s.came)|Room*count(s.hasRoom()))
}

// An Epoll reports each event of its sockets once.
type Epoll struct {
	ready              []*socket
	woken, interrupted chan struct{}
}

// NewEpoll returns an Epoll with no sockets.
func NewEpoll() (*Epoll, error) {
	return &Epoll{woken: make(chan struct{}, 1), interrupted: make(chan struct{})}, nil
}

// Add watches a socket.
func (e *Epoll) Add(fd int) error {
	return ask(fd, func(s *socket) error {
		s.wake = func() {
			if !slices.Contains(e.ready, s) && s.events() != 0 {
				e.ready = append(e.ready, s)
				signal(e.woken)
			}
		}
		s.wake()
		return nil
	})
}

// signal fills a channel that has room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Remove undoes Add.
func (e *Epoll) Remove(fd int) {
	mu.Lock()
	defer mu.Unlock()
	sockets[fd].wake = nil
	e.ready = slices.DeleteFunc(e.ready, func(s *socket) bool { return s == sockets[fd] })
}

// Poll takes events that have happened.
func (e *Epoll) Poll(events []Event) (n int) {
	mu.Lock()
	defer mu.Unlock()
	for n < len(events) && len(e.ready) > 0 {
		if events[n] = (Event{e.ready[0].events(), int32(e.ready[0].fd)}); events[n].Events != 0 {
			n++
		}
		e.ready = slices.Delete(e.ready, 0, 1)
	}
	return n
}

// Await waits until there is an event to take, and then for as long as a thread may take to wake. Simulated code
// takes no time, so a request would otherwise be read, and have its place in the order, at the instant at which it came.
func (e *Epoll) Await() error {
	for !e.hasEvents() {
		select {
		case <-e.woken:
		case <-e.interrupted:
			return os.ErrClosed
		}
	}
	return e.Sleep(time.Microsecond << rand.IntN(10))
}

func (e *Epoll) hasEvents() bool {
	mu.Lock()
	defer mu.Unlock()
	return len(e.ready) > 0
}

// Sleep waits for some time.
func (e *Epoll) Sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-e.interrupted:
		return os.ErrClosed
	}
}

// Interrupt makes any wait fail.
func (e *Epoll) Interrupt() { close(e.interrupted) }

// Close does nothing.
func (*Epoll) Close() error { return nil }
