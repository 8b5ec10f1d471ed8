package kernel

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Event says in Events what has happened to the socket Fd.
type Event = unix.EpollEvent

// What can happen to a socket.
const (
	Input = unix.EPOLLIN
	Room  = unix.EPOLLOUT
	Ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// An Epoll reports each event of its sockets once. One goroutine at a time may wait on it.
type Epoll struct {
	sockets int // an epoll instance that Go's poller does not watch
	// A wait is on one of these, which Go's poller does watch. The gate is an epoll
	// instance that can be armed for one event of the sockets. The alarm is no Go
	// timer, since those run late while idle cores help the garbage collector.
	gate, alarm         *os.File
	gateConn, alarmConn syscall.RawConn

	// Each of these is called to start a wait, and again when that is over. They are bound once, so that a wait allocates nothing.
	gateStep, alarmStep func(fd uintptr) (done bool)
	waiting             bool
	pause               time.Duration
}

// NewEpoll returns an Epoll with no sockets.
func NewEpoll() (*Epoll, error) {
	sockets, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, err2 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, err3 := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err := errors.Join(err1, err2, err3, unix.SetNonblock(gate, true),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	e := &Epoll{sockets: sockets, gate: os.NewFile(uintptr(gate), "gate"), alarm: os.NewFile(uintptr(alarm), "alarm")}
	if err != nil {
		e.Interrupt()
		return nil, errors.Join(err, e.Close())
	}
	e.gateConn, _ = e.gate.SyscallConn() // it fails only for a nil file
	e.alarmConn, _ = e.alarm.SyscallConn()
	e.gateStep, e.alarmStep = e.armGate, e.setAlarm
	return e, nil
}

// Add watches a socket.
func (e *Epoll) Add(fd int) error {
	return epollControl(e.sockets, unix.EPOLL_CTL_ADD, fd, Event{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

// Remove undoes Add.
func (e *Epoll) Remove(fd int) {
	_ = epollControl(e.sockets, unix.EPOLL_CTL_DEL, fd, Event{}) // it fails only if it was never added
}

// Poll takes events that have happened, and returns how many. It does not wait.
func (e *Epoll) Poll(events []Event) int { return readyNow(e.sockets, events) }

func readyNow(epoll int, events []Event) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // it does not wait, so it is not interrupted
		return 0
	}
	return int(n)
}

// Await waits until there may be an event to take.
func (e *Epoll) Await() error { return e.gateConn.Read(e.gateStep) }

func (e *Epoll) armGate(fd uintptr) (done bool) {
	wanted := uint32(unix.EPOLLONESHOT)
	if e.waiting = !e.waiting; e.waiting {
		// Go has just forgotten any earlier event of the gate's, and while the gate
		// still holds that one, arming it raises no other.
		readyNow(int(fd), make([]Event, 1))
		wanted |= unix.EPOLLIN
	}
	_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, e.sockets, &unix.EpollEvent{Events: wanted})
	return !e.waiting
}

// Sleep waits for some time, whatever happens to the sockets.
func (e *Epoll) Sleep(d time.Duration) error {
	e.pause = d
	return e.alarmConn.Read(e.alarmStep)
}

func (e *Epoll) setAlarm(fd uintptr) (done bool) {
	if e.waiting = !e.waiting; e.waiting {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(e.pause))}, nil)
	}
	return !e.waiting
}

// Interrupt makes any wait fail, now and from now on.
func (e *Epoll) Interrupt() { _, _ = e.gate.Close(), e.alarm.Close() }

// Close follows Interrupt, once nothing polls any more.
func (e *Epoll) Close() error { return unix.Close(e.sockets) }
