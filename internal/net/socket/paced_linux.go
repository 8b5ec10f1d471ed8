package socket

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"readgate/internal/base/prefetch"
	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// Paced takes over a TCP listener, and returns one whose connections are Conns.
// Any other listener is returned as it is.
func Paced(ln net.Listener, pacing Pacing) (net.Listener, error) {
	fd, err := kernel.Adopt(ln)
	if errors.Is(err, errors.ErrUnsupported) {
		return ln, nil
	}
	if err != nil {
		return nil, err
	}
	l := &pacedListener{descriptor: descriptor{listens: true}, addr: ln.Addr()}
	p, err := newPoller(pacing, l)
	if err != nil {
		return nil, errors.Join(err, kernel.Close(fd))
	}
	defer p.start()
	return l, p.watch(&l.descriptor, fd)
}

// Reserve makes room at once for n descriptors, so that a first burst of connections is not held up.
func Reserve(n int) { kernel.Reserve(n) }

type pacedListener struct {
	descriptor
	addr net.Addr

	// taken counts the connections that have left the kernel's queue, and seenTo those
	// of them that the caller of Accept has dealt with, since it has called again.
	taken, seenTo atomic.Uint64
	// emptied is set once the queue has been. Until then it may hold connections from before the listener had its options.
	emptied bool
	// accepting is the poll after which the connections came that are being accepted, or 0 once the queue is empty.
	accepting atomic.Int64
	tail      queueTail

	closing sync.Mutex
	last    []net.Conn // that Close found waiting
}

func (l *pacedListener) Addr() net.Addr { return l.addr }

// waits reports whether Accept is waiting for a connection.
func (l *pacedListener) waits() bool { return l.in.state.Load() == waiting }

func (l *pacedListener) Accept() (net.Conn, error) {
	l.closing.Lock()
	l.seenTo.Store(l.taken.Load() - uint64(len(l.last)))
	l.closing.Unlock()
	c := &pacedConn{local: l.addr}
	accept := func(fd int) syscall.Errno { return l.accept(fd, c) }
	err := l.try(&l.in, accept)
	if errors.Is(err, ErrWouldWait) {
		l.poller.finishBeat()
		err = l.do(&l.in, accept)
	}
	if err == nil {
		return c, nil
	}
	l.closing.Lock()
	defer l.closing.Unlock()
	if len(l.last) == 0 {
		return nil, err
	}
	next := l.last[0]
	l.last = l.last[1:]
	return next, nil
}

// Close takes the connections that have come since the last poll, which the kernel
// would reset. Call Accept until it fails, to have them.
func (l *pacedListener) Close() error {
	l.closing.Lock()
	defer l.closing.Unlock()
	_ = l.Control(func(fd uintptr) { // if it is closed already, so says the next line
		kernel.StopHandshakes(int(fd)) // or one could come after the last accept
		for c := (&pacedConn{local: l.addr}); l.accept(int(fd), c) == 0; c = (&pacedConn{local: l.addr}) {
			l.last = append(l.last, c)
		}
	})
	return l.descriptor.Close()
}

// come returns how many connections have come so far.
func (l *pacedListener) come() (n uint64) {
	if l.Control(func(fd uintptr) {
		n = l.taken.Load()
		if info, ok := kernel.InfoOf(int(fd)); ok {
			n += uint64(info.Queued)
		}
	}) != nil {
		return l.taken.Load()
	}
	return n
}

// Behind implements Listener.
func (l *pacedListener) Behind(t time.Time) bool {
	l.poller.refresh(timing.MaxBlindSpell)
	notified := l.unread.notified.Load() // first, since accept clears it after it has set the other
	since := cmp.Or(l.accepting.Load(), notified)
	return since != 0 && l.poller.timeOf(since).Before(t) && l.seenTo.Load() < l.come()
}

// Flush implements Listener.
func (l *pacedListener) Flush() { l.flushTo(l.come()) }

func (l *pacedListener) flushTo(come uint64) {
	l.awaitParked(come, math.MaxInt64)
	l.poller.hurry()
}

// CatchUp implements Listener.
func (l *pacedListener) CatchUp() {
	if come := l.come(); l.seenTo.Load() < come {
		l.poller.refresh(0)                        // which wakes Accept
		l.awaitParked(come, timing.MaxDatingError) // a node that is out of descriptors accepts none
	}
	l.poller.awaitHandOver()
}

func (l *pacedListener) awaitParked(come uint64, within time.Duration) {
	for began := time.Now(); l.seenTo.Load() < come && !l.waits() && time.Since(began) < within; {
		time.Sleep(time.Millisecond)
		if l.hungUp.Load() { // it is closed, and the kernel has dropped any that were left
			come = min(come, l.taken.Load())
		}
	}
}

func (l *pacedListener) accept(listening int, c *pacedConn) syscall.Errno {
	l.accepting.Store(l.unreadSince())
	l.beforeTaking()
	l.dateNext(listening)
	fd, peer, err := kernel.Accept(listening)
	l.unread.left = !errors.Is(err, syscall.EAGAIN)
	if !l.unread.left {
		l.emptied = true
		l.accepting.Store(0)
	} else if err == nil && !l.emptied {
		kernel.SetOptions(fd)
	}
	if err == nil || errors.Is(err, syscall.ECONNABORTED) {
		l.taken.Add(1)
	}
	if err == nil {
		c.unread.left, c.unread.since = true, l.unread.since
		c.peer, err = peer, l.poller.watch(&c.descriptor, fd)
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno
}

type pacedConn struct {
	descriptor
	local net.Addr
	peer  netip.AddrPort
	// unsentAtMost spares most answers a question to the kernel. Each write raises it, and each question makes it exact.
	unsentAtMost int
	written      uint64
	arrived      time.Time
	packets      packetCount
}

func (c *pacedConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	err = c.do(&c.in, func(fd int) (errno syscall.Errno) {
		var stamp time.Time
		c.beforeTaking()
		if n, stamp, errno = kernel.ReceiveStamped(fd, p); n > 0 {
			c.packets.took(n, c.unread.left)
			c.arrived = c.dateOf(fd, stamp)
		}
		c.unread.left = n == len(p)
		return errno
	})
	if err == nil && n == 0 {
		if c.reset.Load() {
			return 0, syscall.ECONNRESET
		}
		return 0, io.EOF
	}
	if err == nil { // a short read has emptied the socket, so there is no need to ask again and be told so
		c.in.exhausted = n < len(p) && !c.hungUp.Load()
	}
	return n, err
}

func (c *pacedConn) Arrived() time.Time { return c.arrived }

func (c *pacedConn) Prefetch() { prefetch.Object(c) }

// WriteTo spares the kernel the copy of what is only to be discarded.
func (c *pacedConn) WriteTo(w io.Writer) (total int64, err error) {
	if w != io.Discard {
		return io.Copy(w, struct{ io.Reader }{c})
	}
	for n := 1; n > 0 && err == nil; total += int64(n) {
		n = 0
		err = c.do(&c.in, func(fd int) (errno syscall.Errno) {
			n, errno = kernel.Discard(fd)
			return errno
		})
	}
	return total, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	parts := [][]byte{p}
	err := c.send(parts)
	return len(p) - len(parts[0]), err
}

func (c *pacedConn) send(parts [][]byte) error {
	for _, part := range parts {
		c.unsentAtMost += len(part)
		c.written += uint64(len(part))
	}
	return c.do(&c.out, func(fd int) syscall.Errno { return kernel.Send(fd, parts) })
}

func (c *pacedConn) writtenBytes() uint64 { return c.written }

func (c *pacedConn) hasHungUp() bool {
	if !c.hungUp.Load() {
		c.look()
	}
	return c.hungUp.Load()
}

func (c *pacedConn) lastSeenOpen() time.Time {
	polled := c.poller.polled.Load() // first, since a poll reports its events before it counts as finished
	return c.poller.timeOf(max(cmp.Or(c.endedAfter.Load(), polled), c.unread.looked.Load()))
}

func (c *pacedConn) stalled(bytes int) bool {
	if c.unsentAtMost+bytes <= MaxUnsentBytes {
		return false
	}
	c.unsentAtMost = 0
	_ = c.Control(func(fd uintptr) { c.unsentAtMost = kernel.UnsentBytes(int(fd)) }) // if it is closed, the next write fails
	return c.unsentAtMost > 0
}

func (c *pacedConn) CloseWrite() (err error) {
	closed := c.Control(func(fd uintptr) { err = kernel.CloseWrite(int(fd)) })
	return cmp.Or(closed, os.NewSyscallError("shutdown", err))
}

func (c *pacedConn) LocalAddr() net.Addr { return c.local }

func (c *pacedConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer) }

func (c *pacedConn) SetDeadline(t time.Time) error {
	c.in.deadline, c.out.deadline = t, t
	return nil
}

func (c *pacedConn) SetReadDeadline(t time.Time) error {
	c.in.deadline = t
	return nil
}

func (c *pacedConn) SetWriteDeadline(t time.Time) error {
	c.out.deadline = t
	return nil
}
