package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/wait"
)

const (
	redialInterval = 25 * time.Millisecond
	// A host that is up but no peer stays so until an operator steps in.
	strangerInterval = time.Second

	// A queue takes frames while it holds less than this, so any one frame fits.
	maxQueueBytes = 64 << 20
	// Each frame counts for this much more, which bounds their number too.
	frameOverheadBytes = 64
	// maxDirectBytes is the most that a sender encrypts and writes by itself.
	maxDirectBytes = 128 << 10
	// maxCopiesBytes bounds the memory that a queue keeps for its next frames.
	maxCopiesBytes = 128 << 10
)

// A link is the sending end of a route: a queue, and a goroutine that writes all
// that has piled up at once, dialling the peer first if there is no connection.
// A sender may write the queue in the goroutine's place; see Now.
type link struct {
	net  *TCP
	to   route
	wake chan struct{} // holds a token if the queue may have become non-empty
	// failing says that the log's last word on the link is a failed dial.
	failing   bool
	bypassing atomic.Bool

	mu sync.Mutex
	// There are two connections only if both nodes dialled at once.
	dialled, accepted *connection

	queue [][]byte
	spare [][]byte // the memory of the queue before
	// The queue's frames lie in copies, as far as they fit, and those of the last write in taken.
	copies, taken []byte
	due           bool // the queue has a frame that should not wait for another
	// deadline, unless it is zero, is when the timer makes the queue due.
	deadline   time.Time
	timer      *time.Timer
	wrote      time.Time // when the last write began
	queueBytes int
	writing    bool          // frames have been taken from the queue, and are not yet written
	flushed    chan struct{} // if anyone waits: closed at the end of the next write
	// While the peer is down, frames are refused at once, so that callers turn to
	// another replica and do not wait for a dial to time out.
	down bool
	// wanted says that a frame has been refused since the last dial began.
	wanted bool
	// retry cuts short the present dial, or the pause after it.
	retry context.CancelFunc
}

func newLink(t *TCP, to route) *link {
	return &link{net: t, to: to, wake: make(chan struct{}, 1)}
}

func (l *link) push(frame []byte, haste Haste) bool {
	l.mu.Lock()
	if l.down || l.queueBytes >= maxQueueBytes {
		l.wanted = true
		l.mu.Unlock()
		return false
	}
	l.queue = append(l.queue, l.copyOf(frame))
	l.queueBytes += len(frame) + frameOverheadBytes
	switch {
	case haste == Gathered:
		l.makeDue()
	case haste != Now && time.Since(l.wrote) < Whenever.wait():
		l.postpone(haste.wait())
	default:
		l.writeAndUnlock()
		return true
	}
	l.mu.Unlock()
	return true
}

// copyOf copies a frame for the queue. That mostly makes no garbage. It requires l.mu.
func (l *link) copyOf(frame []byte) []byte {
	from := len(l.copies)
	if from+len(frame) > maxCopiesBytes {
		return bytes.Clone(frame)
	}
	l.copies = append(l.copies, frame...)
	return l.copies[from:]
}

// makeDue leaves the queue to the link's goroutine. It requires l.mu.
func (l *link) makeDue() {
	if !l.due {
		l.due = true
		l.signal()
	}
}

// postpone sees to it that the queue is written within some time. It requires l.mu.
func (l *link) postpone(wait time.Duration) {
	deadline := time.Now().Add(wait)
	if l.due || !l.deadline.IsZero() && l.deadline.Before(deadline) {
		return
	}
	l.deadline = deadline
	if l.timer != nil {
		l.timer.Reset(wait)
		return
	}
	l.timer = time.AfterFunc(wait, func() {
		l.mu.Lock()
		l.writeAndUnlock()
	})
}

// writeAndUnlock writes the queue if that cannot block, and else makes it due. It requires l.mu.
func (l *link) writeAndUnlock() {
	c := l.preferred()
	if c == nil || l.writing || l.queueBytes > maxDirectBytes || !c.writing.TryLock() {
		l.makeDue()
		l.mu.Unlock()
		return
	}
	frames, flushed := l.take()
	l.mu.Unlock()
	if c.offer(frames) {
		c.writing.Unlock()
		l.written(frames, flushed)
		return
	}
	go func() { // the socket is full; this ends when it has room or is closed
		c.drain(frames)
		c.writing.Unlock()
		l.written(frames, flushed)
	}()
}

// take begins a write. It requires l.mu, and that no write is in progress.
func (l *link) take() (frames [][]byte, flushed chan struct{}) {
	if !l.deadline.IsZero() {
		l.timer.Stop()
	}
	frames, flushed = l.queue, l.flushed
	l.queue, l.spare, l.queueBytes, l.flushed = l.spare, nil, 0, nil
	l.copies, l.taken = l.taken[:0], l.copies
	l.writing, l.due, l.deadline, l.wrote = true, false, time.Time{}, time.Now()
	return frames, flushed
}

// written ends the write that take began.
func (l *link) written(frames [][]byte, flushed chan struct{}) {
	if flushed != nil {
		close(flushed)
	}
	clear(frames)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing, l.spare = false, frames[:0]
	if l.due || l.flushed != nil {
		l.signal()
	}
}

func (l *link) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// flush returns a channel that is closed once all frames so far are written, or nil if they are.
func (l *link) flush() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 && !l.writing {
		return nil
	}
	if l.flushed == nil {
		l.flushed = make(chan struct{})
		l.signal()
	}
	return l.flushed
}

// write empties the queue into c, unless a sender is writing. That one then signals again.
func (l *link) write(c *connection) {
	l.mu.Lock()
	if l.writing {
		l.mu.Unlock()
		return
	}
	frames, flushed := l.take()
	l.mu.Unlock()
	c.send(frames)
	l.written(frames, flushed)
}

// revive is called when the peer is known to be up.
func (l *link) revive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = false
	if l.retry != nil {
		l.retry()
	}
}

// attach puts a connection in its place, l.dialled or l.accepted. The node that
// dialled it has given up any older one.
func (l *link) attach(place **connection, c *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *place != nil {
		(*place).reset()
	}
	*place = c
}

func (l *link) detach(c *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c {
	case l.dialled:
		l.dialled = nil
	case l.accepted:
		l.accepted = nil
	}
}

// connection returns the one to send on, or nil. Of two, both ends choose the same.
func (l *link) connection() *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.preferred()
}

func (l *link) preferred() *connection {
	if l.net.config.Address < l.to.peer {
		return cmp.Or(l.dialled, l.accepted)
	}
	return cmp.Or(l.accepted, l.dialled)
}

func (l *link) run() {
	for {
		select {
		case <-l.net.ctx.Done():
			return
		case <-l.wake:
		}
		c := l.connect()
		if c == nil {
			continue
		}
		l.report(nil)
		l.gather()
		l.write(c)
	}
}

// gather lets more frames join the next write, unless it is urgent: those of senders that are
// about to run, and on a paced lane all that come until the gap since the last write has passed.
func (l *link) gather() {
	l.mu.Lock()
	select {
	case <-l.wake: // this write serves whoever signalled
	default:
	}
	left := time.Duration(l.net.gap.Load()) - time.Since(l.wrote)
	urgent := l.flushed != nil || l.to.lane == Control
	l.mu.Unlock()
	switch {
	case urgent:
	case l.to.lane != Query || left <= 0:
		runtime.Gosched()
	default:
		select {
		case <-l.wake: // with frames due, only flush signals
		case <-time.After(left):
		}
	}
}

// connect dials until there is a connection, or until nobody has a frame for the
// peer and it returns nil. The link is up afterwards either way, so an old
// failure never costs a frame.
func (l *link) connect() *connection {
	c := l.connection()
	for again := c == nil; again && l.net.ctx.Err() == nil; {
		ctx, cancel := context.WithCancel(l.net.ctx)
		l.mu.Lock()
		l.wanted = false
		if l.down {
			l.retry = cancel
		}
		l.mu.Unlock()

		if err := l.dial(ctx); err != nil && ctx.Err() == nil && l.fail(cancel) {
			l.report(err)
			wait.For(ctx, pauseAfter(err))
		}
		cancel()

		c = l.connection()
		l.mu.Lock()
		again = c == nil && (l.wanted || len(l.queue) > 0)
		l.down, l.retry = l.down && again, nil
		l.mu.Unlock()
	}
	return c
}

// fail marks the peer as down and drops the frames that waited for it. It
// reports false, and does neither, if the peer has connected meanwhile.
func (l *link) fail(retry context.CancelFunc) bool {
	l.mu.Lock()
	if l.accepted != nil {
		l.mu.Unlock()
		return false
	}
	dropped := len(l.queue) > 0
	l.queue, l.queueBytes, l.due, l.down, l.retry = nil, 0, false, true, retry
	l.mu.Unlock()
	if dropped {
		l.net.lost(l.to.peer)
	}
	return true
}

// report logs the outcome of a dial if it differs from the last one's.
func (l *link) report(err error) {
	switch log := l.net.config.Logger; {
	case err != nil && !l.failing:
		log.Warn("peer is unreachable", "peer", l.to.peer, "lane", l.to.lane, "error", err)
	case err == nil && l.failing:
		log.Info("peer is reachable again", "peer", l.to.peer, "lane", l.to.lane)
	}
	l.failing = err != nil
}

func pauseAfter(err error) time.Duration {
	if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); foreign || errors.Is(err, errStranger) {
		return strangerInterval
	}
	return redialInterval
}
