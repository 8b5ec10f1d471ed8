package socket

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"readgate/internal/base/timing"
)

// Bytes may lie in the kernel for any time before they are read: for a tick, or for as long as
// the process is paused. The kernel stamps them, but where it has joined several packets it keeps
// only the last one's time. So the stamp is trusted only if the socket was seen to be empty shortly
// before it. Otherwise the bytes count as having come at once after that look.

// pulseEvery is how often a poller looks at its sockets when none has an event.
const pulseEvery = timing.MaxBlindSpell / 5

// keepPulse lets a quiet spell be told from one in which the process did not run.
func (p *poller) keepPulse() {
	pulse := time.NewTicker(pulseEvery)
	defer pulse.Stop()
	for {
		select {
		case <-pulse.C:
			p.refresh(pulseEvery / 2)
		case <-p.closed:
			return
		}
	}
}

// unread bounds the age of a socket's input, or of a listener's connections. Its times are the starts of polls.
type unread struct {
	// notified is the last poll before the first that has reported input since the last read, or 0.
	notified atomic.Int64
	// The reader owns these. All that it last took had come after since. left is set if it may not have taken all.
	since int64
	left  bool
}

// beforeTaking comes before each system call that takes input, or finds that there is none.
func (d *descriptor) beforeTaking() {
	since := d.poller.polled.Load() // what came before that poll has been notified
	if notified := d.unread.notified.Swap(0); notified != 0 {
		since = notified
	}
	if !d.unread.left {
		d.unread.since = since
	}
}

// dateOf returns when the input that has just been taken began to come, given the kernel's stamp.
func (d *descriptor) dateOf(stamp time.Time) time.Time {
	now, since := time.Now(), d.poller.began.Add(time.Duration(d.unread.since))
	// The stamp is on the wall clock, which may have been set since.
	latest := now.Add(-max(0, now.Sub(stamp)))
	if latest.Before(since) || latest.Sub(since) > timing.MaxBlindSpell {
		return since
	}
	return latest
}

func askForStamps(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // it fails only if the next read will too
}

// receiveStamped also returns the kernel's stamp, or the present if there is none.
func receiveStamped(fd int, p []byte) (n int, stamp time.Time, _ syscall.Errno) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	received, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	switch {
	case errno != 0:
		return 0, stamp, errno
	case control.Type != unix.SCM_TIMESTAMPNS:
		return int(received), time.Now(), 0
	}
	return int(received), time.Unix(control.stamp.Unix()), 0
}
