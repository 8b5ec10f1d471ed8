package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// A descriptor is a non-blocking socket that a poller watches. It allows one
// reader and one writer at a time, and each sets its own deadline.
type descriptor struct {
	poller      *poller
	hungUp      atomic.Bool
	onHangUp    atomic.Pointer[func()]
	reset       atomic.Bool // the kernel says so only once, and afterwards that the stream has ended
	nonBlocking bool
	listens     bool
	onWait      func() // or nil
	owner       any    // for the poller's handler

	mu sync.Mutex // held for each system call, so that none meets a reused fd
	fd int        // -1 once closed

	in, out direction
	unread  unread

	filing  sync.Mutex // makes one step of telling the reader of an event, and opening the connection
	backlog *backlog   // while it is open; see filed_linux.go

	endedAfter atomic.Int64 // the last poll before the one that reported the hang-up, or 0
}

// A direction is where a reader, or a writer, waits.
type direction struct {
	state atomic.Int32
	// exhausted is set if a system call is sure to fail until the state is changed.
	exhausted bool
	woken     chan struct{} // made when first needed
	deadline  time.Time
	timer     *time.Timer
	timerEnds time.Time
	rang      atomic.Bool // the timer has run out
}

// The states of a direction. Anyone may make it changed, and only its user anything else.
const (
	unchanged int32 = iota
	changed         // since the last system call began
	waiting         // on woken
	parked          // nothing waits, and the poller's handler is to be told
)

func (d *descriptor) noteHangUp() {
	d.hungUp.Store(true)
	if f := d.onHangUp.Load(); f != nil {
		(*f)()
	}
}

func (d *descriptor) afterHangUp(f func()) (stop func()) {
	if d.onHangUp.Store(&f); d.hungUp.Load() {
		f()
	}
	return func() { d.onHangUp.Store(nil) }
}

// notify passes on events, and reports whether that has ended the descriptor's parking.
// They are from after the start of the last poll.
func (d *descriptor) notify(events uint32, lastPoll int64) (unparked bool) {
	if events&kernel.Ended != 0 {
		d.endedAfter.CompareAndSwap(0, lastPoll)
		d.noteHangUp()
	}
	if events&kernel.Input != 0 {
		d.unread.notified.CompareAndSwap(0, lastPoll)
	}
	if events&(kernel.Room|kernel.Ended) != 0 {
		d.out.change()
	}
	if events&(kernel.Input|kernel.Ended) == 0 {
		return false
	}
	d.filing.Lock()
	defer d.filing.Unlock()
	if !d.listens {
		d.poller.open(d, lastPoll)
	}
	return d.in.change()
}

func (w *direction) change() (unparked bool) {
	was := w.state.Swap(changed)
	if was == waiting {
		w.woken <- struct{}{}
	}
	return was == parked
}

// alert has whoever waits in a direction look again, for a reason other than an event.
func (d *descriptor) alert(w *direction) {
	if w.change() {
		d.poller.Ready([]any{d.owner}, time.Now())
	}
}

// do makes a system call, and waits for as long as that would block.
func (d *descriptor) do(w *direction, call func(fd int) syscall.Errno) error {
	for {
		if w == &d.in && !d.nonBlocking && w.overdue() { // or input that keeps coming would never time out
			return os.ErrDeadlineExceeded
		}
		err := d.try(w, call)
		if err == nil || !errors.Is(err, ErrWouldWait) {
			return err
		}
		if d.onWait != nil && !d.nonBlocking {
			d.onWait()
		}
		if w.overdue() {
			return os.ErrDeadlineExceeded
		} else if d.nonBlocking {
			return err
		}
		if w.woken == nil {
			w.woken = make(chan struct{}, 1)
		}
		if d.setTimer(w); w.state.CompareAndSwap(unchanged, waiting) {
			<-w.woken
		}
	}
}

func (w *direction) overdue() bool { return !w.deadline.IsZero() && time.Until(w.deadline) <= 0 }

func (d *descriptor) try(w *direction, call func(fd int) syscall.Errno) error {
	if w.state.Swap(unchanged) == unchanged && w.exhausted {
		return ErrWouldWait
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if w.exhausted = false; d.fd < 0 {
		return net.ErrClosed
	}
	switch errno := call(d.fd); errno {
	case 0:
		return nil
	case syscall.EAGAIN:
		w.exhausted = true
		return ErrWouldWait
	case syscall.ECONNRESET:
		d.reset.Store(true)
		return errno
	default:
		return errno
	}
}

// setTimer makes sure of an alert by the deadline. It leaves alone a timer that would only be early.
func (d *descriptor) setTimer(w *direction) {
	if w.deadline.IsZero() || !w.deadline.Before(w.timerEnds) && w.timer != nil && !w.rang.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if w.timerEnds = w.deadline; w.timer != nil {
		w.timer.Stop()
	}
	if w.rang.Store(false); d.fd >= 0 {
		w.timer = time.AfterFunc(time.Until(w.deadline), func() {
			if w.rang.Store(true); w.change() {
				d.poller.readyAtNextBeat(d.owner, d.poller.polled.Load()) // which spares it a batch of its own
			}
		})
	}
}

// Park implements Conn.
func (d *descriptor) Park(owner any) {
	d.peekUnlessExhausted()
	d.park(owner)
}

// Yield implements Conn.
func (d *descriptor) Yield(owner any, since time.Time) {
	d.poller.readyInTurn(owner, int64(since.Sub(d.poller.began)))
}

func (d *descriptor) peekUnlessExhausted() {
	if !d.in.exhausted { // the last read filled its buffer
		_ = d.try(&d.in, func(fd int) syscall.Errno {
			d.beforeTaking()
			errno := kernel.Peek(fd)
			d.unread.left = errno != syscall.EAGAIN
			return errno
		})
	}
}

// ParkUntilOver implements Conn.
func (d *descriptor) ParkUntilOver(owner any) error {
	if d.in.overdue() {
		return os.ErrDeadlineExceeded
	}
	d.in.exhausted = false
	err := d.try(&d.in, func(fd int) syscall.Errno {
		if d.hungUp.Load() && kernel.Over(fd) { // otherwise an event will tell
			return syscall.ENOTCONN
		}
		return syscall.EAGAIN
	})
	if !errors.Is(err, ErrWouldWait) {
		return err
	}
	d.Filed()
	d.park(owner)
	return nil
}

// AwaitRoom implements Conn.
func (d *descriptor) AwaitRoom() error {
	return d.do(&d.out, func(fd int) syscall.Errno {
		if kernel.Writable(fd) {
			return 0
		}
		return syscall.EAGAIN
	})
}

func (d *descriptor) park(owner any) {
	d.owner = owner
	if d.in.exhausted {
		d.setTimer(&d.in)
	}
	if !d.in.exhausted || !d.in.state.CompareAndSwap(unchanged, parked) {
		d.poller.readyAtNextBeat(owner, d.unreadSince())
	}
}

// HasInput implements Conn.
func (d *descriptor) HasInput() bool { return !d.in.exhausted || d.in.state.Load() == changed }

// Poll implements Conn.
func (d *descriptor) Poll() {
	if !d.poller.busy.Load() {
		d.look()
	}
}

// look brings the descriptor up to date, as a poll would. It may be called from any goroutine.
//
// Every answer comes after one, so it asks about this socket alone. Only if something has come does it poll,
// which takes the lock that all connections share; see journal/shared-poller.md.
func (d *descriptor) look() {
	now, quiet := int64(time.Since(d.poller.began)), false
	_ = d.Control(func(fd uintptr) { // a closed one has hung up already
		if quiet = !kernel.Readable(int(fd)); quiet {
			d.unread.looked.Store(now)
		}
	})
	if !quiet || time.Duration(now-d.poller.polled.Load()) > timing.MaxBlindSpell {
		d.poller.refresh(0)
	}
}

// SetNonBlocking implements Conn.
func (d *descriptor) SetNonBlocking(nonBlocking bool) { d.nonBlocking = nonBlocking }

// OnWait implements Conn.
func (d *descriptor) OnWait(f func()) { d.onWait = f }

// Control calls f with the socket, unless that has been closed.
func (d *descriptor) Control(f func(fd uintptr)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(d.fd))
	return nil
}

// Close frees any reader and writer.
func (d *descriptor) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	err := d.poller.forget(d.fd)
	d.fd = -1
	d.noteHangUp()
	d.filing.Lock()
	d.leaveBacklog()
	d.filing.Unlock()
	d.alert(&d.in)
	d.alert(&d.out)
	for _, timer := range []*time.Timer{d.in.timer, d.out.timer} {
		if timer != nil {
			timer.Stop()
		}
	}
	return os.NewSyscallError("close", err)
}
