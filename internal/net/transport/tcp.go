package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate/internal/base/wait"
	"readgate/internal/net/socket"
)

const laneCount = Quiet + 1

// Config describes a node to its peers.
type Config struct {
	// ClusterID must be the same at both ends of a connection.
	ClusterID string
	// Address is the name under which peers send to this node and hear from it.
	Address string
	// TLS, if set, gives the settings for each new connection. They are used at both ends and must verify both.
	TLS func() *tls.Config
	// Met, if set, is told of each handshake that has verified a peer, before its connection is used.
	Met func(tls.ConnectionState)
	// Admits, if set, says whether the handshake with which a connection began is still good.
	Admits func(*tls.ConnectionState) bool
	// Identify, if set, says whose a peer's certificate is, for the Guard.
	Identify func(*x509.Certificate) Key
	// Logger is told when a peer becomes unreachable or reachable. It may be nil.
	Logger *slog.Logger
	// Dial opens a connection to a peer. The default is TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Places is what Places returned in the node's last process.
	Places []Place
	// BackingOff says whether a connection is waiting to retransmit. The default asks the kernel.
	BackingOff func(net.Conn) bool
}

// TCP is the Network between real processes. Whichever of two nodes first has a
// frame for a lane dials, and both then send on that connection. Within a
// connection, frames arrive in order.
type TCP struct {
	config   Config
	framing  framing
	listener net.Listener
	receiver Receiver
	speaker  atomic.Value // the receiver, if it is a Speaker
	guard    Guard
	process  uint64         // see introduction
	twins    rate.Sometimes // for the log
	gap      atomic.Int64   // see Pace
	traffic  Traffic
	places   places
	canvass  canvass

	startAccepting func()

	ctx     context.Context // ends at Close, and every connection with it
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu    sync.RWMutex
	links map[route]*link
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
	if config.BackingOff == nil {
		config.BackingOff = func(c net.Conn) bool { return socket.FlightOf(c).BackingOff }
	}
	t := &TCP{
		config:   config,
		framing:  framing{checksums: config.TLS == nil},
		listener: listener,
		process:  rand.Uint64(),
		twins:    rate.Sometimes{Interval: time.Minute},
		links:    map[route]*link{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.startAccepting = sync.OnceFunc(func() { t.running.Go(t.accept) })
	t.hearOf(config.Places)
	return t
}

// Listen implements Network.
func (t *TCP) Listen(r Receiver) {
	t.receiver = r
	if speaker, ok := r.(Speaker); ok {
		t.speaker.Store(speaker)
	}
	t.canvass.end()
	t.startAccepting()
	t.running.Go(t.patrol)
}

// A Speaker is a Receiver that knows which version its node speaks.
type Speaker interface{ Speaks() uint8 }

// speaks returns that version, or 0 before Listen.
func (t *TCP) speaks() int {
	if speaker, ok := t.speaker.Load().(Speaker); ok {
		return int(speaker.Speaks())
	}
	return 0
}

// Send implements Network.
func (t *TCP) Send(to string, lane Lane, frame []byte) bool {
	return t.SendWith(to, lane, frame, Gathered)
}

// SendWith implements Scheduler.
func (t *TCP) SendWith(to string, lane Lane, frame []byte, haste Haste) bool {
	if len(frame) > MaxFrameBytes {
		return false
	}
	l := t.link(route{to, lane})
	return l != nil && l.push(frame, haste)
}

// Flush implements Network.
func (t *TCP) Flush(to string, lane Lane) <-chan struct{} {
	t.mu.RLock()
	l := t.links[route{to, lane}]
	t.mu.RUnlock()
	if l == nil || l.connection() == nil {
		return nil
	}
	return l.flush()
}

// Pace implements Network.
func (t *TCP) Pace(gap time.Duration) { t.gap.Store(int64(gap)) }

// Traffic returns the counts of what has been sent, which go on growing.
func (t *TCP) Traffic() *Traffic { return &t.traffic }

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

func (t *TCP) allLinks() []*link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.links))
}

func (t *TCP) accept() {
	for t.ctx.Err() == nil {
		conn, err := t.listener.Accept()
		if err != nil {
			wait.For(t.ctx, redialInterval) // out of descriptors, or closing
			continue
		}
		if socket.ScarcityAt(conn) == socket.OnlyForFiles {
			_ = conn.Close()
			continue
		}
		t.running.Go(func() { t.serve(conn) })
	}
}

// serve takes an accepted connection into use, until it breaks.
func (t *TCP) serve(raw net.Conn) {
	c, err := t.greet(raw, accepting, Control, anyone)
	if err != nil {
		// The node that dialled logs the reason, once.
		t.config.Logger.Debug("refused a connection", "from", raw.RemoteAddr().String(), "error", err)
		return
	}
	l := t.link(route{c.theirs.address, c.theirs.lane})
	if l == nil {
		c.close()
		return
	}
	t.take(l, &l.accepted, c)
	t.revive(c.theirs.address)
	t.converse(l, c)
}

// revive is called when a peer is evidently up, so that the answer to its first
// frame is not dropped on any lane.
func (t *TCP) revive(peer string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for lane := range laneCount {
		if l := t.links[route{peer, lane}]; l != nil {
			l.revive()
		}
	}
}

func (t *TCP) lost(peer string) {
	if t.ctx.Err() == nil {
		t.receiver.Lost(peer)
	}
}
