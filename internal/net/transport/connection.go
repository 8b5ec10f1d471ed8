package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"readgate/internal/net/socket"
	"readgate/internal/net/wire"
)

// TCP alone would retransmit into a black hole for minutes, and would not notice a frozen
// process at all. So an end that has sent a frame expects some byte back within silenceTimeout,
// or gives the connection up. The other end sends a beat if it has had nothing else to send
// for beatInterval. A busy connection therefore needs no beats, and an idle one gets none.
const (
	beatInterval   = 500 * time.Millisecond
	silenceTimeout = 2 * time.Second
)

// A connection carries one lane's frames in both directions, so that TCP's
// acknowledgement of a call travels with its answer.
type connection struct {
	framing
	raw    net.Conn
	socket *bufferedConn // raw, beneath TLS
	theirs hello
	r      *bufio.Reader

	process   uint64               // of the peer's introduction
	handshake *tls.ConnectionState // under TLS
	key       Key                  // of the peer's certificate, or zero

	writing sync.Mutex
	w       *bufio.Writer
	traffic *Traffic

	// These count patrols, so a pause of this process is not taken for the peer's silence.
	// Each is 0 while there is nothing to wait for.
	unanswered atomic.Int32 // since the first frame after which no byte has arrived
	owed       atomic.Int32 // since the first frame that arrived after the last write
	receiving  atomic.Bool  // a frame is arriving, or being handled
}

// greet trades hellos and introductions over raw, and closes it if that fails, or if the peer has an address that is not wanted.
func (t *TCP) greet(raw net.Conn, as role, lane Lane, wanted func(address string) bool) (*connection, error) {
	// Only Close interrupts a greeting: the peer would take that for a loss.
	defer context.AfterFunc(t.ctx, func() { _ = raw.Close() })()
	c := &connection{framing: t.framing, raw: raw, traffic: &t.traffic}
	c.socket = &bufferedConn{Conn: socket.Quick(raw), heard: func() { c.unanswered.Store(0) }}
	var stream net.Conn = c.socket
	switch {
	case t.config.TLS == nil:
	case as == accepting:
		stream = tls.Server(stream, t.config.TLS())
	default:
		stream = tls.Client(stream, t.config.TLS())
	}
	c.r, c.w = bufio.NewReaderSize(stream, bufferBytes), bufio.NewWriterSize(stream, bufferBytes)
	ours := hello{helloMagic, WireVersion, t.config.ClusterID, t.config.Address, lane}
	err := c.tradeHellos(ours, t.speaks())
	if t.canvass.isUnderWay() {
		t.meet(c, &ours, as, err == nil)
		err = errCanvassing
	}
	if err == nil && !wanted(c.theirs.address) {
		err = fmt.Errorf("%s answers in its place", c.theirs.address)
	}
	if err == nil {
		if secured, ok := stream.(*tls.Conn); ok {
			t.identify(c, secured)
		}
		err = t.introduce(c, as)
	}
	if err == nil && as != probing {
		err = raw.SetDeadline(time.Time{})
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.socket.writes = 0
	return c, nil
}

func anyone(string) bool { return true }

func (c *connection) tradeHellos(ours hello, spoken int) error {
	if err := c.raw.SetDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return err
	}
	if err := c.write(c.w, wire.Marshal(&ours)); err != nil {
		return err
	}
	if err := c.readGreeting(&c.theirs); err != nil {
		return err
	}
	return ours.check(&c.theirs, spoken)
}

func (c *connection) readGreeting(m wire.Message) error {
	frame, err := c.read(c.r, maxHelloBytes)
	if err != nil {
		return err
	}
	return wire.Unmarshal(frame, m)
}

// send writes frames. If that fails the connection is closed.
func (c *connection) send(frames [][]byte) {
	if len(frames) == 0 {
		return
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.encode(frames, true)
	c.drain(frames)
}

// offer writes frames as far as the socket has room. If it reports false, call drain. It requires c.writing.
func (c *connection) offer(frames [][]byte) bool {
	if len(frames) == 0 {
		return true
	}
	c.encode(frames, false)
	if !c.socket.offer() {
		return false
	}
	c.drain(frames)
	return true
}

// encode puts frames in the socket's buffer, or a beat if there are none. It requires c.writing.
func (c *connection) encode(frames [][]byte, mayBlock bool) {
	c.owed.Store(0)
	if len(frames) > 0 {
		c.unanswered.CompareAndSwap(0, 1)
	}
	c.socket.hold(mayBlock)
	c.noteWrite(c.write(c.w, frames...))
}

// drain writes what is left of the frames that were encoded. It requires c.writing.
func (c *connection) drain(frames [][]byte) {
	writes, err := c.socket.drain()
	c.noteWrite(err)
	c.traffic.add(frames, writes)
}

// noteWrite closes the connection if a write has failed. If the peer has ended it, that is left to the reader, which may not have had its last frames yet.
func (c *connection) noteWrite(err error) {
	if err != nil && !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		c.close()
	}
}

// review is called at each patrol. It closes a connection that has gone silent, and reports whether a beat is due.
func (c *connection) review() (beat bool) {
	if age(&c.unanswered) >= silenceTimeout {
		c.close()
	}
	if c.receiving.Load() {
		c.owed.CompareAndSwap(0, 1)
	}
	return age(&c.owed) >= beatInterval
}

// age adds a patrol to a count that is running, and returns about how long it has been.
func age(patrols *atomic.Int32) time.Duration {
	n := patrols.Load()
	if n == 0 || !patrols.CompareAndSwap(n, n+1) {
		return 0
	}
	return time.Duration(n) * knockInterval
}

// beat sends a beat, unless something else is being sent.
func (c *connection) beat() {
	if c.writing.TryLock() {
		defer c.writing.Unlock()
		c.encode(nil, true)
		c.drain(nil)
	}
}

// close frees a blocked read or write, and never blocks itself, as closing TLS would.
func (c *connection) close() { _ = c.raw.Close() }

// reset is close, but tells the peer at once instead of after all that is still unsent.
func (c *connection) reset() {
	if tcp, ok := c.raw.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails if c is closed already
	}
	c.close()
}

// converse delivers the frames of a link's connection until it breaks.
func (t *TCP) converse(l *link, c *connection) {
	ctx, hangUp := context.WithCancel(t.ctx)
	context.AfterFunc(ctx, c.close)
	if l.to.lane == Quiet {
		c.socket.doze()
	}
	deliver := func(frame []byte) {
		if ctx.Err() == nil {
			t.receiver.Receive(c.theirs.address, frame)
		}
	}
	for awaitFrame(c.r) == nil {
		c.receiving.Store(true)
		c.owed.CompareAndSwap(0, 1)
		if c.lend(c.r, MaxFrameBytes, deliver) != nil {
			break
		}
		c.receiving.Store(false)
	}
	hangUp()
	l.detach(c)
	t.lost(l.to.peer)
}
