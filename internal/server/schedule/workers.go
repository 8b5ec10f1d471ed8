package schedule

import (
	"sync"

	"readgate/internal/base/cores"
)

// maxIdleWorkers bounds the goroutines that wait for work.
const maxIdleWorkers = 256

// Workers runs tasks on goroutines that have run others, the last to finish first.
// Its stack has already grown to a request's depth, and may still be in the cache.
type Workers struct {
	mu     sync.Mutex
	idle   []chan Task
	closed bool
}

// A Task is some work for a goroutine.
type Task interface{ Serve() }

// A Func is a function as a Task.
type Func func()

// Serve implements Task.
func (f Func) Serve() { f() }

// Run starts a task, and does not wait.
func (w *Workers) Run(t Task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		w.idle[last] <- t
		w.idle = w.idle[:last]
	} else {
		go w.work(t)
	}
}

func (w *Workers) work(t Task) {
	for next := make(chan Task, 1); t != nil; t = <-next {
		cores.TightenTimers()
		if t.Serve(); !w.await(next) {
			return
		}
	}
}

func (w *Workers) await(next chan Task) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.idle) == maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, next)
	return true
}

// Close ends each goroutine when it is idle.
func (w *Workers) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.idle {
		close(next)
	}
	w.idle, w.closed = nil, true
}
