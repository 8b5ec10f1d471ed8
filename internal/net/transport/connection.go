package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/net/socket"
	"readgate/internal/net/wire"
)

// Each end of a connection sends a beat every beatInterval, and gives the
// connection up after silenceTimeout without a byte. TCP alone would retransmit
// into a black hole for minutes, and would not notice a frozen process at all.
const (
	beatInterval   = 500 * time.Millisecond
	silenceTimeout = 2 * time.Second
)

// A connection carries one lane's frames in both directions, so that TCP's
// acknowledgement of a call travels with its answer.
type connection struct {
	framing
	raw    net.Conn
	socket *countedConn // raw, as it is written to
	theirs hello
	r      *bufio.Reader

	writing sync.Mutex
	w       *bufio.Writer
	traffic *Traffic
}

// greet trades hellos over raw, and closes it if that fails. secure is tls.Client or tls.Server.
func (t *TCP) greet(raw net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, lane Lane) (*connection, error) {
	// Only Close interrupts a greeting: the peer would take that for a loss.
	defer context.AfterFunc(t.ctx, func() { _ = raw.Close() })()
	counted := &countedConn{Conn: socket.Quick(raw)}
	var stream net.Conn = counted
	if t.config.TLS != nil {
		stream = secure(stream, t.config.TLS)
	}
	listener := &impatientReader{conn: stream}
	c := &connection{
		framing: t.framing, raw: raw, socket: counted, traffic: &t.traffic,
		r: bufio.NewReaderSize(listener, bufferBytes), w: bufio.NewWriterSize(stream, bufferBytes),
	}
	if err := c.tradeHellos(hello{helloMagic, WireVersion, t.config.ClusterID, t.config.Address, lane}); err != nil {
		c.close()
		return nil, err
	}
	listener.greeted = true
	return c, nil
}

func (c *connection) tradeHellos(ours hello) error {
	if err := c.raw.SetDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return err
	}
	if err := c.write(c.w, wire.Marshal(&ours)); err != nil {
		return err
	}
	frame, err := c.read(c.r, maxHelloBytes)
	if err != nil {
		return err
	}
	if err := wire.Unmarshal(frame, &c.theirs); err != nil {
		return err
	}
	if err := ours.check(&c.theirs); err != nil {
		return err
	}
	return c.raw.SetDeadline(time.Time{})
}

// send writes frames, or a beat if there are none. If that fails the connection is closed.
func (c *connection) send(frames [][]byte) {
	c.writing.Lock()
	defer c.writing.Unlock()
	before := c.socket.writes.Load()
	if c.write(c.w, frames...) != nil {
		c.close()
	}
	c.traffic.add(frames, c.socket.writes.Load()-before)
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
	t.running.Go(func() {
		for wait.For(ctx, beatInterval) {
			c.send(nil)
		}
	})
	for {
		frame, err := c.read(c.r, MaxFrameBytes)
		if err != nil || ctx.Err() != nil {
			break
		}
		t.receiver.Receive(c.theirs.address, frame)
	}
	hangUp()
	l.detach(c)
	t.lost(l.to.peer)
}

// An impatientReader fails after silenceTimeout without a byte, or a little sooner.
type impatientReader struct {
	conn    net.Conn
	greeted bool // until then the greeting's deadline holds
	renewed time.Time
}

func (r *impatientReader) Read(p []byte) (int, error) {
	if r.greeted && time.Since(r.renewed) > beatInterval/5 {
		r.renewed = time.Now()
		_ = r.conn.SetReadDeadline(r.renewed.Add(silenceTimeout)) // it fails only if the read will too
	}
	return r.conn.Read(p)
}
