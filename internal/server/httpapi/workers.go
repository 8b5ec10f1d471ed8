package httpapi

import "sync"

// maxIdleWorkers bounds the goroutines that wait for work.
const maxIdleWorkers = 256

// workers runs tasks on goroutines that have run others, the last to finish first.
// Its stack has already grown to a request's depth, and may still be in the cache.
type workers struct {
	mu     sync.Mutex
	idle   []chan task
	closed bool
}

type task interface{ serve() }

// run starts a task, and does not wait.
func (w *workers) run(t task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		w.idle[last] <- t
		w.idle = w.idle[:last]
	} else {
		go w.work(t)
	}
}

func (w *workers) work(t task) {
	for next := make(chan task, 1); t != nil; t = <-next {
		if t.serve(); !w.await(next) {
			return
		}
	}
}

func (w *workers) await(next chan task) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || len(w.idle) == maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, next)
	return true
}

// close ends each goroutine when it is idle.
func (w *workers) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.idle {
		close(next)
	}
	w.idle, w.closed = nil, true
}
