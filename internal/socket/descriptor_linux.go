package socket

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A descriptor is a non-blocking socket that a poller watches. It allows one
// reader and one writer at a time, and each sets its own deadline.
type descriptor struct {
	poller *poller
	number int32
	hungUp atomic.Bool

	mu sync.Mutex // held for each system call, so that none meets a reused fd
	fd int        // -1 once closed

	in, out direction
}

// A direction is where a reader, or a writer, waits.
type direction struct {
	// ready has a token if anything may have changed since the last was taken.
	ready chan struct{}
	// exhausted is set if a system call is sure to fail until there is a token.
	exhausted bool
	deadline  time.Time
	timer     *time.Timer
	timerEnds time.Time
}

func (d *descriptor) notify(events uint32) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&ended != 0 {
		d.hungUp.Store(true)
	}
	if events&(unix.EPOLLIN|ended) != 0 {
		d.in.wake()
	}
	if events&(unix.EPOLLOUT|ended) != 0 {
		d.out.wake()
	}
}

func (w *direction) wake() {
	select {
	case w.ready <- struct{}{}:
	default:
	}
}

// do makes a system call, and waits for as long as that would block.
func (d *descriptor) do(w *direction, call func(fd int) syscall.Errno) error {
	for {
		if !w.deadline.IsZero() && time.Until(w.deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		if w.exhausted {
			d.wait(w)
		}
		d.mu.Lock()
		errno := syscall.EBADF
		if d.fd >= 0 {
			errno = call(d.fd)
		}
		d.mu.Unlock()
		switch w.exhausted = errno == syscall.EAGAIN; errno {
		case 0:
			return nil
		case syscall.EAGAIN:
		case syscall.EBADF:
			return net.ErrClosed
		default:
			return errno
		}
	}
}

// wait takes a token, or waits until the deadline at most. It leaves alone a timer
// that would only wake it early.
func (d *descriptor) wait(w *direction) {
	if !w.deadline.IsZero() && (w.deadline.Before(w.timerEnds) || time.Until(w.timerEnds) <= 0) {
		d.mu.Lock()
		if w.timerEnds = w.deadline; w.timer != nil {
			w.timer.Stop()
		}
		if d.fd >= 0 {
			w.timer = time.AfterFunc(time.Until(w.deadline), w.wake)
		}
		d.mu.Unlock()
	}
	<-w.ready
}

// Close frees any reader and writer.
func (d *descriptor) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	err := unix.Close(d.fd)
	d.fd = -1
	d.poller.forget(d)
	d.notify(unix.EPOLLHUP)
	for _, timer := range []*time.Timer{d.in.timer, d.out.timer} {
		if timer != nil {
			timer.Stop()
		}
	}
	return os.NewSyscallError("close", err)
}
