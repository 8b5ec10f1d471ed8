package socket

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// A poller learns which sockets are ready, and under load does so only now and then.
//
// Go's own poller wakes a thread for every request as it arrives, which costs more
// than reading it. Requests wait for the next batch of the log anyway, so here they
// wait in the kernel, and one wake-up serves all of them.
type poller struct {
	sockets *kernel.Epoll
	Pacing
	listener *pacedListener

	closed chan struct{}
	began  time.Time
	polled atomic.Int64 // the start of the last finished poll, since began
	// busy is set while there is a pause between beats.
	busy atomic.Bool

	mu       sync.Mutex // held for a poll
	events   [512]kernel.Event
	watched  []*descriptor // by their numbers, with gaps
	watching int
	backlogs []*backlog
	unparked []any
	earliest int64 // the poll after which their input came
	pausing  bool  // the alarm is set, so the next beat will hand those over
	holding  bool  // the last beat has left them to finishBeat
	// handed, unless it is nil, is closed when they have been handed over.
	handed chan struct{}
}

// newPoller returns a poller that, once started, runs until the last of its descriptors is closed.
func newPoller(pacing Pacing, listener *pacedListener) (*poller, error) {
	sockets, err := kernel.NewEpoll()
	if err != nil {
		return nil, err
	}
	p := &poller{sockets: sockets, Pacing: pacing, listener: listener, began: time.Now(), closed: make(chan struct{})}
	p.polled.Store(1) // 0 stands for no poll
	return p, nil
}

// start comes after the listener is watched, since a stall can have that flushed at once.
func (p *poller) start() {
	go p.keepPulse()
	go p.run()
}

func (p *poller) run() {
	defer p.sockets.Close()
	defer close(p.closed)
	for err := error(nil); err == nil; {
		pause := p.Pause()
		if p.busy.Store(pause > 0); p.beat(pause > 0) {
			err = p.sockets.Sleep(untilBeat(time.Now(), pause))
		} else {
			err = p.sockets.Await()
		}
	}
}

// beat polls, hands over what is ready, and reports whether to pause before the next.
//
// If the poll wakes Accept, the beat holds back what is ready until the new connections have been parked. Their
// requests then share its batch, and need no round of their own. If Accept is slow, the next beat hands all over.
func (p *poller) beat(mayPause bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	mayHold := !p.holding && p.listener.waits()
	p.pausing = p.poll()+len(p.unparked) > 0 && mayPause
	if p.holding = mayHold && p.pausing && !p.listener.waits(); !p.holding {
		p.handOver()
	}
	return p.pausing
}

// finishBeat is called when the listener's queue is empty. It hands over what the last beat has held back.
func (p *poller) finishBeat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holding {
		p.holding = false
		p.poll()
		p.handOver()
	}
}

// hurry polls, and hands over what is ready without waiting for the next beat.
func (p *poller) hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.poll()
	p.handOver()
}

// awaitHandOver polls, and returns once what is ready has been handed over.
func (p *poller) awaitHandOver() {
	p.mu.Lock()
	if p.poll(); !p.pausing {
		p.handOver()
	}
	if len(p.unparked) > 0 && p.handed == nil {
		p.handed = make(chan struct{})
	}
	handed := p.handed
	p.mu.Unlock()
	if handed != nil {
		<-handed
	}
}

// readyAtNextBeat hands over a connection whose next request came before it was parked, or whose deadline has passed.
// Its input came after the poll since.
func (p *poller) readyAtNextBeat(owner any, since int64) {
	p.refresh(timing.MaxBlindSpell) // so that a stall is told of first
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unpark(owner, since)
	if !p.pausing || p.watching == 0 {
		p.handOver()
	}
}

// turnAfter is when a connection that has yielded is handed over, unless a beat comes first.
const turnAfter = 100 * time.Microsecond

// readyInTurn is readyAtNextBeat for a connection that may have input without end. Were that handed over
// at once, each such connection would always have a goroutine ready to run, and Raft's would wait behind those.
func (p *poller) readyInTurn(owner any, since int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unpark(owner, since)
	switch {
	case p.watching == 0:
		p.handOver()
	case !p.pausing && len(p.unparked) == 1:
		time.AfterFunc(turnAfter, func() { p.refresh(0) })
	}
}

// refresh polls, unless that has been done within maxAge.
func (p *poller) refresh(maxAge time.Duration) {
	if maxAge > 0 && time.Since(p.began)-time.Duration(p.polled.Load()) < maxAge {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.poll(); !p.pausing {
		p.handOver()
	}
}

// poll tells descriptors of their events, and returns how many there were.
func (p *poller) poll() (events int) {
	now := time.Since(p.began)
	for n := len(p.events); n == len(p.events) && p.watching > 0; events += n {
		n = p.sockets.Poll(p.events[:])
		by := time.Since(p.began)
		for _, e := range p.events[:n] {
			prefetch.Object(p.watched[e.Fd])
		}
		for _, e := range p.events[:n] {
			d := p.watched[e.Fd]
			if d == nil {
				continue
			}
			if e.Events&kernel.Input != 0 {
				d.unread.see(now, by)
			}
			if d.notify(e.Events, p.polled.Load()) {
				p.unpark(d.owner, p.polled.Load())
			}
		}
	}
	if p.Stalled != nil && time.Since(p.began)-time.Duration(p.polled.Load()) > timing.MaxBlindSpell {
		p.Stalled(p.listener.Flush)
	}
	p.polled.Store(max(1, int64(now))) // 0 stands for no poll
	return events
}

func (p *poller) unpark(owner any, since int64) {
	if len(p.unparked) == 0 || since < p.earliest {
		p.earliest = since
	}
	p.unparked = append(p.unparked, owner)
}

func (p *poller) timeOf(poll int64) time.Time { return p.began.Add(time.Duration(poll)) }

func (p *poller) handOver() {
	if len(p.unparked) > 0 {
		p.Ready(p.unparked, p.timeOf(p.earliest))
		clear(p.unparked)
		p.unparked = p.unparked[:0]
	}
	if p.handed != nil {
		close(p.handed)
		p.handed = nil
	}
}

// watch takes over a non-blocking socket.
func (p *poller) watch(d *descriptor, fd int) error {
	d.poller, d.fd = p, fd
	p.mu.Lock()
	p.watched = append(p.watched, make([]*descriptor, max(0, fd+1-len(p.watched)))...)
	p.watched[fd] = d
	if p.watching++; d.unread.left { // it has been accepted, and may have input
		p.open(d, d.unread.since)
	}
	p.mu.Unlock()
	err := p.sockets.Add(fd)
	if err != nil {
		_ = d.Close()
	}
	return os.NewSyscallError("epoll_ctl", err)
}

// forget closes a socket. No event of it can then reach another that is given its number.
func (p *poller) forget(fd int) error {
	p.mu.Lock()
	p.sockets.Remove(fd)
	p.watched[fd] = nil
	p.watching--
	if p.watching == 0 {
		p.handOver()
		p.sockets.Interrupt() // which ends run, and that closes the rest
	}
	p.mu.Unlock()
	return kernel.Close(fd)
}
