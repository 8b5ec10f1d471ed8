package socket

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/net/socket/kernel"
)

// lookEvery is how often Polled looks at its sockets.
const lookEvery = timing.MaxDatingError / 4

// Dated is the part of a Conn that a connection from Polled has too.
type Dated interface{ Arrived() time.Time }

// LastSeenOpen returns the time of the last poll by which the other side had not ended c. The kernel
// does not say when a reset came. For a connection from neither Paced nor Polled it returns the present.
func LastSeenOpen(c net.Conn) time.Time {
	if watched, ok := c.(interface{ lastSeenOpen() time.Time }); ok {
		return watched.lastSeenOpen()
	}
	return time.Now()
}

// Polled stands in for Paced where the kernel does not say when bytes came. Its connections are only Dated: input
// that may have waited for over timing.MaxDatingError counts as having come when its socket was last seen empty.
// A listener that is not TCP's is returned as it is.
func Polled(ln net.Listener, pacing Pacing) (net.Listener, error) {
	tcp, ok := ln.(*net.TCPListener)
	if !ok {
		return ln, nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	l := &polledListener{Listener: ln, tcp: tcp, raw: raw, stalled: pacing.Stalled, epoch: time.Now(), conns: map[*polledConn]bool{}}
	go l.keepLooking()
	return l, nil
}

// A polledListener's times count from its epoch. Each is from before the look that it stands for.
type polledListener struct {
	net.Listener
	tcp     *net.TCPListener
	raw     syscall.RawConn
	stalled func(flush func())
	epoch   time.Time

	empty time.Duration // when the queue was last seen to be. Accept owns it
	ran   atomic.Int64  // when the process was last seen running

	mu     sync.Mutex
	conns  map[*polledConn]bool
	closed bool
}

// now also reports a stall, before any caller goes on. Each connection has a goroutine that
// the stall's end wakes, so there is nothing to flush but to let those run.
func (l *polledListener) now() time.Duration {
	now := time.Since(l.epoch)
	wasBlind := func() bool { return now-time.Duration(l.ran.Load()) > timing.MaxBlindSpell }
	if l.stalled != nil && wasBlind() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if wasBlind() {
			l.stalled(func() { time.Sleep(timing.MaxBlindSpell) })
		}
	}
	l.ran.Store(int64(now))
	return now
}

func (l *polledListener) Accept() (net.Conn, error) {
	for {
		before := l.now()
		_ = l.raw.Control(func(fd uintptr) { // if these fail, so does Accept
			if !kernel.Readable(int(fd)) {
				l.empty = before
			}
		})
		_ = l.tcp.SetDeadline(time.Now().Add(lookEvery))
		accepted, err := l.tcp.AcceptTCP()
		if err == nil {
			return l.adopt(accepted)
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

func (l *polledListener) adopt(accepted *net.TCPConn) (_ net.Conn, err error) {
	c := &polledConn{TCPConn: accepted, listener: l}
	if c.raw, err = accepted.SyscallConn(); err == nil {
		err = c.raw.Control(func(fd uintptr) { c.fd = int(fd) })
	}
	if err != nil {
		return nil, errors.Join(err, accepted.Close())
	}
	c.empty.Store(int64(l.empty))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = true
	return c, nil
}

func (l *polledListener) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	return l.tcp.Close()
}

// keepLooking runs until the listener and all its connections are closed.
func (l *polledListener) keepLooking() {
	var conns []*polledConn
	var fds []int
	for closed := false; !closed || len(conns) > 0; time.Sleep(lookEvery) {
		l.mu.Lock()
		conns, fds, closed = slices.AppendSeq(conns[:0], maps.Keys(l.conns)), fds[:0], l.closed
		l.mu.Unlock()
		for _, c := range conns {
			fds = append(fds, c.fd) // if it is closed meanwhile, its date no longer matters
		}
		before := l.now()
		kernel.EachEmpty(fds, func(i int) { conns[i].empty.Store(int64(before)) })
	}
}

type polledConn struct {
	*net.TCPConn
	listener *polledListener
	raw      syscall.RawConn
	fd       int
	empty    atomic.Int64 // when it was last seen to be
	arrived  time.Time
}

func (c *polledConn) Read(p []byte) (n int, err error) {
	var since time.Duration
	failed := c.raw.Read(func(fd uintptr) (done bool) {
		before := c.listener.now()
		since = time.Duration(c.empty.Load()) // now, since a later look would find the socket emptied by this read
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			n, err = syscall.Read(int(fd), p)
		}
		if done = !errors.Is(err, syscall.EAGAIN); !done {
			c.empty.Store(int64(before))
		}
		return done
	})
	if err = cmp.Or(failed, err); err != nil {
		return 0, err
	} else if n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	if now := c.listener.now(); now-since <= timing.MaxDatingError {
		since = now
	}
	c.arrived = c.listener.epoch.Add(since)
	return n, nil
}

// Arrived implements Dated.
func (c *polledConn) Arrived() time.Time { return c.arrived }

func (c *polledConn) Close() error {
	c.listener.mu.Lock()
	delete(c.listener.conns, c)
	c.listener.mu.Unlock()
	return c.TCPConn.Close()
}

func (c *polledConn) lastSeenOpen() time.Time {
	return c.listener.epoch.Add(time.Duration(c.empty.Load()))
}
