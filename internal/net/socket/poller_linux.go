package socket

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"readgate/internal/base/timing"
)

// A poller learns which sockets are ready, and under load does so only now and then.
//
// Go's own poller wakes a thread for every request as it arrives, which costs more
// than reading it. Requests wait for the next batch of the log anyway, so here they
// wait in the kernel, and one wake-up serves all of them.
type poller struct {
	sockets int // an epoll instance that Go's poller does not watch
	// Between polls it waits on one of these, which Go's poller does watch. The gate is
	// an epoll instance that can be armed for one event of the sockets. The alarm is
	// no Go timer, since those run late while idle cores help the garbage collector.
	gate, alarm *os.File
	Pacing
	listener *pacedListener

	closed chan struct{}
	began  time.Time
	polled atomic.Int64 // the start of the last finished poll, since began

	mu       sync.Mutex // held for a poll
	events   [512]unix.EpollEvent
	watched  []*descriptor // by their numbers, with gaps
	watching int
	unparked []any
	pausing  bool // the alarm is set, so the next beat will hand those over
}

// newPoller returns a poller that runs until the last of its descriptors is closed.
func newPoller(pacing Pacing, listener *pacedListener) (*poller, error) {
	p, err := openPoller(pacing)
	if err == nil {
		p.listener = listener
		go p.keepPulse()
		go p.run()
	}
	return p, err
}

func openPoller(pacing Pacing) (*poller, error) {
	sockets, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, err2 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, err3 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(err1, err2, err3, unix.SetNonblock(gate, true),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &poller{
		sockets: sockets, gate: os.NewFile(uintptr(gate), "gate"), alarm: os.NewFile(uintptr(alarm), "alarm"),
		Pacing: pacing, began: time.Now(), closed: make(chan struct{}),
	}
	if err != nil {
		p.close()
		return nil, errors.Join(err, unix.Close(sockets))
	}
	p.polled.Store(1) // 0 stands for no poll
	return p, nil
}

func (p *poller) close() {
	_, _ = p.gate.Close(), p.alarm.Close() // which ends run, and that closes the rest
}

func (p *poller) run() {
	defer unix.Close(p.sockets)
	defer close(p.closed)
	// Each of these is called to start a wait, and again when that is over.
	var pause time.Duration
	waiting := false
	armGate := func(fd uintptr) (done bool) {
		wanted := uint32(unix.EPOLLONESHOT)
		if waiting = !waiting; waiting {
			// Go has just forgotten any earlier event of the gate's, and while the gate
			// still holds that one, arming it raises no other.
			readyNow(int(fd), make([]unix.EpollEvent, 1))
			wanted |= unix.EPOLLIN
		}
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: wanted})
		return !waiting
	}
	setAlarm := func(fd uintptr) (done bool) {
		if waiting = !waiting; waiting {
			_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(untilBeat(time.Now(), pause)))}, nil)
		}
		return !waiting
	}
	gateConn, _ := p.gate.SyscallConn()
	alarmConn, _ := p.alarm.SyscallConn()
	for err := error(nil); err == nil; {
		if pause = p.Pause(); p.beat(pause > 0) {
			err = alarmConn.Read(setAlarm)
		} else {
			err = gateConn.Read(armGate)
		}
	}
}

// beat polls, hands over what is ready, and reports whether to pause before the next.
func (p *poller) beat(mayPause bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pausing = p.poll()+len(p.unparked) > 0 && mayPause
	p.handOver()
	return p.pausing
}

// hurry polls, and hands over what is ready without waiting for the next beat.
func (p *poller) hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.poll()
	p.handOver()
}

// readyAtNextBeat hands over a connection whose next request came before it was parked.
func (p *poller) readyAtNextBeat(owner any) {
	p.refresh(timing.MaxBlindSpell) // so that a stall is told of first
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unparked = append(p.unparked, owner)
	if !p.pausing || p.watching == 0 {
		p.handOver()
	}
}

// refresh polls, unless that has been done within maxAge.
func (p *poller) refresh(maxAge time.Duration) {
	if time.Since(p.began)-time.Duration(p.polled.Load()) < maxAge {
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
		n = readyNow(p.sockets, p.events[:])
		for _, e := range p.events[:n] {
			if d := p.watched[e.Fd]; d != nil && d.notify(e.Events, p.polled.Load()) {
				p.unparked = append(p.unparked, d.owner)
			}
		}
	}
	if p.Stalled != nil && time.Since(p.began)-time.Duration(p.polled.Load()) > timing.MaxBlindSpell {
		p.Stalled(p.listener.flush)
	}
	p.polled.Store(int64(now))
	return events
}

func (p *poller) handOver() {
	if len(p.unparked) > 0 {
		p.Ready(p.unparked)
		clear(p.unparked)
		p.unparked = p.unparked[:0]
	}
}

func readyNow(epoll int, events []unix.EpollEvent) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // it does not wait, so it is not interrupted
		return 0
	}
	return int(n)
}

// watch takes over a non-blocking socket.
func (p *poller) watch(d *descriptor, fd int) error {
	d.poller, d.fd = p, fd
	p.mu.Lock()
	p.watched = append(p.watched, make([]*descriptor, max(0, fd+1-len(p.watched)))...)
	p.watched[fd] = d
	p.watching++
	p.mu.Unlock()
	err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
	if err != nil {
		_ = d.Close()
	}
	return os.NewSyscallError("epoll_ctl", err)
}

// forget closes a socket. No event of it can then reach another that is given its number.
func (p *poller) forget(fd int) error {
	p.mu.Lock()
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) // it fails only if it was never added
	p.watched[fd] = nil
	p.watching--
	if p.watching == 0 {
		p.handOver()
		p.close()
	}
	p.mu.Unlock()
	return unix.Close(fd)
}
