package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"readgate/internal/wire"
)

const (
	laneCount = Bulk + 1

	// The receiving end of a connection sends a byte every beatInterval, and the
	// sending end gives the connection up after silenceTimeout without one. TCP
	// alone would retransmit into a black hole for minutes, and would not notice
	// a frozen process at all.
	beatInterval   = 500 * time.Millisecond
	silenceTimeout = 2 * time.Second
)

// Config describes a node to its peers.
type Config struct {
	// ClusterID must be the same at both ends of a connection.
	ClusterID string
	// Address is the name under which peers send to this node and hear from it.
	Address string
	// TLS, if set, is used at both ends and must verify both.
	TLS *tls.Config
	// Logger is told when a peer becomes unreachable or reachable. It may be nil.
	Logger *slog.Logger
	// Dial opens a connection to a peer. The default is TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// TCP is the Network between real processes. Frames flow one way on each
// connection, from the node that dialled, so two nodes never have to agree on
// which connection to keep. Within a connection, frames arrive in order.
type TCP struct {
	config   Config
	framing  framing
	listener net.Listener
	receiver Receiver

	ctx     context.Context // ends at Close, and every connection with it
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	links   map[route]*link
	inbound map[route]net.Conn
}

// A route is one lane to or from one peer.
type route struct {
	peer string
	lane Lane
}

// NewTCP returns a network that accepts its peers on listener, which it owns.
func NewTCP(listener net.Listener, config Config) *TCP {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	t := &TCP{
		config:   config,
		framing:  framing{checksums: config.TLS == nil},
		listener: listener,
		links:    map[route]*link{},
		inbound:  map[route]net.Conn{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Listen implements Network.
func (t *TCP) Listen(r Receiver) {
	t.receiver = r
	t.running.Go(t.accept)
}

// Send implements Network.
func (t *TCP) Send(to string, lane Lane, frame []byte) bool {
	if len(frame) > MaxFrameBytes {
		return false
	}
	l := t.link(route{to, lane})
	return l != nil && l.push(frame)
}

// Close implements Network. It may be called more than once.
func (t *TCP) Close() error {
	var err error
	t.mu.Lock()
	if t.ctx.Err() == nil {
		t.cancel()
		clear(t.links)
		err = t.listener.Close()
	}
	t.mu.Unlock()
	t.running.Wait()
	return err
}

// link returns the sending end of a route, or nil after Close.
func (t *TCP) link(to route) *link {
	t.mu.RLock()
	l := t.links[to]
	t.mu.RUnlock()
	if l != nil {
		return l
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[to] == nil && t.ctx.Err() == nil {
		t.links[to] = newLink(t, to)
		t.running.Go(t.links[to].run)
	}
	return t.links[to]
}

func (t *TCP) accept() {
	for t.ctx.Err() == nil {
		conn, err := t.listener.Accept()
		if err != nil {
			sleep(t.ctx, redialInterval) // out of descriptors, or closing
			continue
		}
		t.running.Go(func() { t.serve(conn) })
	}
}

// serve delivers the frames of one accepted connection until it breaks.
func (t *TCP) serve(raw net.Conn) {
	ctx, hangUp := context.WithCancel(t.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })

	conn := raw
	if t.config.TLS != nil {
		conn = tls.Server(raw, t.config.TLS)
	}
	r := bufio.NewReaderSize(conn, bufferBytes)
	theirs, err := t.greet(conn, r, Control)
	if err != nil {
		// The node that dialled logs the reason, once.
		t.config.Logger.Debug("refused a connection", "from", raw.RemoteAddr().String(), "error", err)
		return
	}
	from := route{theirs.address, theirs.lane}
	t.admit(from, raw)
	defer t.dismiss(from, raw)
	t.running.Go(func() { beat(ctx, conn) })
	for {
		frame, err := t.framing.read(r, MaxFrameBytes)
		if err != nil || ctx.Err() != nil {
			return
		}
		t.receiver.Receive(from.peer, frame)
	}
}

// greet trades hellos on a new connection and returns the other end's.
func (t *TCP) greet(conn net.Conn, r *bufio.Reader, lane Lane) (theirs hello, err error) {
	ours := hello{helloMagic, WireVersion, t.config.ClusterID, t.config.Address, lane}
	if err := conn.SetDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return theirs, err
	}
	if err := t.framing.write(bufio.NewWriterSize(conn, maxHelloBytes), wire.Marshal(&ours)); err != nil {
		return theirs, err
	}
	frame, err := t.framing.read(r, maxHelloBytes)
	if err != nil {
		return theirs, err
	}
	if err := wire.Unmarshal(frame, &theirs); err != nil {
		return theirs, err
	}
	if err := ours.check(&theirs); err != nil {
		return theirs, err
	}
	return theirs, conn.SetDeadline(time.Time{})
}

// admit makes conn the route's connection. The peer has given up any older one,
// and is evidently up, so that the answer to its first frame must not be dropped.
func (t *TCP) admit(from route, conn net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.inbound[from]; old != nil {
		_ = old.Close()
	}
	t.inbound[from] = conn
	for lane := range laneCount {
		if l := t.links[route{from.peer, lane}]; l != nil {
			l.revive()
		}
	}
}

func (t *TCP) dismiss(from route, conn net.Conn) {
	t.mu.Lock()
	if t.inbound[from] == conn {
		delete(t.inbound, from)
	}
	t.mu.Unlock()
	t.lost(from.peer)
}

func (t *TCP) lost(peer string) {
	if t.ctx.Err() == nil {
		t.receiver.Lost(peer)
	}
}

func beat(ctx context.Context, conn net.Conn) {
	for sleep(ctx, beatInterval) {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
