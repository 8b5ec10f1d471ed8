package schedule

import (
	"slices"
	"sync"
	"time"
)

// A Lobby gathers requests that are in no batch. When the first has waited for Delay,
// it hands them all to Open, on another goroutine.
type Lobby[T any] struct {
	Delay time.Duration
	Open  func(waiting []T)

	mu      sync.Mutex
	waiting []T
}

// Enter does not wait. The caller may not touch the request again.
func (l *Lobby[T]) Enter(request T) { l.EnterFor(request, l.Delay) }

// EnterFor is Enter with another delay, which counts if the request is the first.
func (l *Lobby[T]) EnterFor(request T, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		time.AfterFunc(delay, l.open)
	}
	l.waiting = append(l.waiting, request)
}

// Take removes the requests that a caller will serve at once, and so spares them the rest of the delay.
func (l *Lobby[T]) Take(takes func(T) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, takes)
}

func (l *Lobby[T]) open() {
	l.mu.Lock()
	waiting := l.waiting
	l.waiting = nil
	if l.mu.Unlock(); len(waiting) > 0 {
		l.Open(waiting)
	}
}
