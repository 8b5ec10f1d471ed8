package admission

import (
	"runtime"
	"sync"
	"time"
)

// StepBytes is the progress that a client must make each second, while others wait for its memory.
const StepBytes = 128 << 10

const (
	stepTimeout = time.Second
	// reviewEvery is also all the time that a step gets while more memory is held than there is.
	reviewEvery = 100 * time.Millisecond
)

// A Transfer watches a large body on its way from or to a client. A client may be as slow as it
// likes while there is memory to spare. Once there is none, one that has all but stopped is cut off.
type Transfer struct {
	buffers *pool
	cut     func()

	mu      sync.Mutex
	timer   *time.Timer // nil once it has ended
	stepped time.Time
}

// Transfer starts to watch a transfer. It may call cut, on another goroutine, until End.
func (c *Controller) Transfer(cut func()) *Transfer {
	t := &Transfer{buffers: &c.buffers, cut: cut, stepped: time.Now()}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(reviewEvery, t.review)
	return t
}

// Step says that another StepBytes have been moved, and lets other goroutines have the core.
// A transfer to a quick client never blocks, so dozens of them would each keep it for 10 ms.
func (t *Transfer) Step() {
	t.mu.Lock()
	t.stepped = time.Now()
	t.mu.Unlock()
	runtime.Gosched()
}

// End stops the watch. It may be called on nil.
func (t *Transfer) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer.Stop()
	t.timer = nil
}

func (t *Transfer) review() {
	wanted, overdrawn := t.buffers.wanted(), t.buffers.controller.heldBuffers.Load() > t.buffers.node.limit
	t.mu.Lock()
	defer t.mu.Unlock()
	switch idle := time.Since(t.stepped); {
	case t.timer == nil:
	case wanted && idle >= stepTimeout, overdrawn && idle >= reviewEvery:
		t.cut()
	default:
		t.timer.Reset(reviewEvery)
	}
}
