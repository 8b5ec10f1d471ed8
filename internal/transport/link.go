package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	dialTimeout    = time.Second
	redialInterval = 25 * time.Millisecond
	// A host that is up but no peer stays so until an operator steps in.
	strangerInterval = time.Second

	// A queue takes frames while it holds less than this, so any one frame fits.
	maxQueueBytes = 64 << 20
	// Each frame counts for this much more, which bounds their number too.
	frameOverheadBytes = 64
)

// A link is the sending end of a route: a queue, and a goroutine that dials the
// peer when there is something to send and writes all that has piled up at once.
type link struct {
	net  *TCP
	to   route
	wake chan struct{} // holds a token if the queue may have become non-empty
	// failing says that the log's last word on the link is a failed dial.
	failing bool

	mu         sync.Mutex
	queue      [][]byte
	queueBytes int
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

func (l *link) push(frame []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down || l.queueBytes >= maxQueueBytes {
		l.wanted = true
		return false
	}
	l.queue = append(l.queue, frame)
	l.queueBytes += len(frame) + frameOverheadBytes
	if len(l.queue) == 1 {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	return true
}

// take empties the queue, and leaves it spare's capacity to fill.
func (l *link) take(spare [][]byte) [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames := l.queue
	l.queue, l.queueBytes = spare[:0], 0
	return frames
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

func (l *link) run() {
	for {
		select {
		case <-l.net.ctx.Done():
			return
		case <-l.wake:
		}
		if raw, conn := l.connect(); conn != nil {
			l.report(nil)
			l.pump(raw, conn)
			l.net.lost(l.to.peer)
		}
	}
}

// connect dials until it succeeds, or until nobody has a frame for the peer and
// it returns nil. The link is up afterwards either way, so an old failure never
// costs a frame. conn is raw, or TLS over it.
func (l *link) connect() (raw, conn net.Conn) {
	for again := true; again && l.net.ctx.Err() == nil; {
		ctx, cancel := context.WithCancel(l.net.ctx)
		l.mu.Lock()
		l.wanted = false
		if l.down {
			l.retry = cancel
		}
		l.mu.Unlock()

		var err error
		if raw, conn, err = l.dial(ctx); err != nil && ctx.Err() == nil {
			l.fail(cancel)
			l.report(err)
			sleep(ctx, pauseAfter(err))
		}
		cancel()

		l.mu.Lock()
		again = conn == nil && (l.wanted || len(l.queue) > 0)
		l.down, l.retry = l.down && again, nil
		l.mu.Unlock()
	}
	return raw, conn
}

// fail marks the peer as down and drops the frames that waited for it.
func (l *link) fail(retry context.CancelFunc) {
	l.mu.Lock()
	dropped := len(l.queue) > 0
	l.queue, l.queueBytes, l.down, l.retry = nil, 0, true, retry
	l.mu.Unlock()
	if dropped {
		l.net.lost(l.to.peer)
	}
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

func (l *link) dial(ctx context.Context) (raw, conn net.Conn, err error) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := l.net.config.Dial(dialCtx, "tcp", l.to.peer)
	if err != nil {
		return nil, nil, err
	}
	conn = socket
	if config := l.net.config.TLS; config != nil {
		conn = tls.Client(socket, config)
	}
	// Only Close interrupts a greeting: the peer would take that for a loss.
	defer context.AfterFunc(l.net.ctx, func() { _ = socket.Close() })()
	if _, err := l.net.greet(conn, bufio.NewReaderSize(conn, maxHelloBytes), l.to.lane); err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	return socket, conn, nil
}

// pump writes the queue to conn until it breaks.
func (l *link) pump(raw, conn net.Conn) {
	ctx, hangUp := context.WithCancel(l.net.ctx)
	defer hangUp()
	// Closing raw rather than conn frees a blocked write, and never blocks itself.
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	l.net.running.Go(func() {
		defer hangUp()
		awaitSilence(conn)
	})

	w := bufio.NewWriterSize(conn, bufferBytes)
	var frames [][]byte
	for {
		// Let the senders that are about to run add their frames to this write.
		runtime.Gosched()
		frames = l.take(frames)
		if l.net.framing.write(w, frames...) != nil {
			return
		}
		clear(frames)
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
	}
}

// awaitSilence returns when conn closes or its beats stop.
func awaitSilence(conn net.Conn) {
	var beats [16]byte
	for conn.SetReadDeadline(time.Now().Add(silenceTimeout)) == nil {
		if _, err := conn.Read(beats[:]); err != nil {
			return
		}
	}
}
