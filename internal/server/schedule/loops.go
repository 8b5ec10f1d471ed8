package schedule

import (
	"sync"

	"readgate/internal/base/knob"
)

func maxLoops() int { return [...]int{1 << 20, 1 << 20, 1, 2, 1 << 20}[knob.Variant.Load()] }

// Loops runs tasks that do not block, in their order, on a few goroutines. The poller's is one of them.
type Loops struct {
	Workers

	mu      sync.Mutex
	tasks   []LoopTask
	running int
	coming  int // of those, the ones that have yet to take their first task
}

// A LoopTask must call Leave before it blocks.
type LoopTask interface{ ServeOn(*Loop) }

// A Loop is one goroutine's place among the Loops.
type Loop struct {
	loops   *Loops
	onLeave func()
	left    bool
}

// Run queues a task, and does not wait.
func (l *Loops) Run(t LoopTask) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tasks = append(l.tasks, t)
	l.staff()
}

func (l *Loops) staff() {
	if len(l.tasks) > l.coming && l.running < maxLoops() {
		l.running++
		l.coming++
		l.Workers.Run(l)
	}
}

// Attend says that the caller is about to call Drain.
func (l *Loops) Attend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running++
	l.coming++
}

// Serve implements Task.
func (l *Loops) Serve() { l.Drain(func() {}) }

// Drain runs tasks until there are none, or one has left. It reports which, and calls onLeave at the moment of leaving.
func (l *Loops) Drain(onLeave func()) (stayed bool) {
	loop := &Loop{loops: l, onLeave: onLeave}
	l.mu.Lock()
	for l.coming--; len(l.tasks) > 0 && l.running <= maxLoops(); l.mu.Lock() {
		t := l.tasks[0]
		l.tasks = l.tasks[1:]
		l.mu.Unlock()
		if t.ServeOn(loop); loop.left {
			return false
		}
	}
	l.running--
	l.mu.Unlock()
	return true
}

// Leave frees the calling goroutine to block. It may be called again.
func (p *Loop) Leave() {
	if p.left {
		return
	}
	p.left = true
	p.onLeave()
	p.loops.mu.Lock()
	defer p.loops.mu.Unlock()
	p.loops.running--
	p.loops.staff()
}
