// Package logqueue puts a bounded queue between a logger and its output, so that
// a full pipe or a slow disk never holds up the code that logs. Lines that do not
// fit are dropped whole, and counted.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueueBytes = 1 << 20
	flushTimeout  = time.Second
)

// A Writer takes one line for each Write, as slog's handlers give them.
type Writer struct {
	wake chan struct{}
	done chan struct{}

	mu      sync.Mutex
	queue   []byte
	dropped int
	closed  bool
}

// New returns a Writer to out. Whenever out has caught up after lines were
// dropped, onDropped is told how many. It may write to the Writer.
func New(out io.Writer, onDropped func(lines int)) *Writer {
	w := &Writer{wake: make(chan struct{}, 1), done: make(chan struct{})}
	go w.drain(out, onDropped)
	return w
}

// Write queues a line. It never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return len(line), nil
	}
	if len(w.queue) < maxQueueBytes {
		w.queue = append(w.queue, line...)
	} else {
		w.dropped++
	}
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return len(line), nil
}

// Close waits briefly for the queued lines to be written. Call it once.
func (w *Writer) Close() {
	w.mu.Lock()
	w.closed = true
	close(w.wake)
	w.mu.Unlock()
	select {
	case <-w.done:
	case <-time.After(flushTimeout):
	}
}

func (w *Writer) drain(out io.Writer, onDropped func(lines int)) {
	defer close(w.done)
	var lines []byte
	for range w.wake {
		w.mu.Lock()
		dropped := w.dropped
		lines, w.queue, w.dropped = w.queue, lines[:0], 0
		w.mu.Unlock()
		_, _ = out.Write(lines) // there is nowhere else to report it
		if dropped > 0 {
			onDropped(dropped)
		}
	}
}
