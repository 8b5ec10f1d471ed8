// Package httpapi serves Readgate over HTTP/1.1. It owns the connections, the
// routes, and everything that a request says about who sent it.
//
// It promises that a read is announced, and settled as delivered, only after its
// answer has been written to a client that was still there;
// that a usual answer costs one write, with its body never copied outside TLS; and
// that the memory held for requests is bounded.
//
// fasthttp parses the headers, but the loop around it is ours. Its server
// neither tells a handler how the write went nor asks before it buffers a body.
package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"readgate/internal/base/recent"
	"readgate/internal/base/timing"
	"readgate/internal/core/cluster"
	"readgate/internal/gateway/admission"
	"readgate/internal/net/socket"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/api"
	"readgate/internal/server/schedule"
)

// A TokenPolicy says whether a request needs a token.
type TokenPolicy uint8

// The token policies. Without a token, a request has every right.
const (
	TokensOffLoopback TokenPolicy = iota // required unless the listener is on loopback
	TokensRequired
	TokensOptional
)

func (p TokenPolicy) requiresToken(onLoopback bool) bool {
	return p == TokensRequired || p == TokensOffLoopback && !onLoopback
}

// The defaults for a Config.
const (
	DefaultTimeout        = timing.RequestTimeout
	DefaultDrain          = time.Second
	DefaultMaxConnections = 100_000
)

// Config is what a Server is made from. The first four fields are required.
type Config struct {
	Gateway api.Gateway
	Check   func(node.Effect) node.Reasons // see node.Node.Check
	Status  func() any                     // the JSON of /v1/cluster
	Remove  func(context.Context, cluster.NodeID) error
	// Spared, if set, reports whether a load balancer should keep agents off the node.
	Spared func() bool

	// Timeout is how long the gateway has for a request that has arrived whole.
	Timeout time.Duration
	// Drain is how long Shutdown leaves idle connections open. To close one loses the
	// request that its client may be sending just then: it is better told with its next answer.
	Drain time.Duration
	// Naming, if set, returns the cluster's further ways to name a session, and whether those are known yet.
	Naming func() (cluster.Naming, bool)

	Tokens     TokenPolicy
	AdminToken string // honoured besides the issued tokens, even without a quorum
	TokensFile string // if set, keeps the hashes of the issued tokens for a start without a quorum
	// AllowedHosts are the names, besides loopback's, by which a request
	// without a token may address a listener on loopback.
	// A request that uses the node as a proxy may ask for these, and for OwnHost.
	AllowedHosts []string
	OwnHost      string
	ShardMounts  []ShardMount
	TLS          *tls.Config // nil for plain HTTP

	MaxConnections int
	Admission      admission.Config

	Logger *slog.Logger
}

// A Server answers agents and operators on behalf of one node.
type Server struct {
	cfg       Config
	tokens    *access.Store
	anyone    *access.Grant // of a request that needs no token
	admin     *http.ServeMux
	openAPI   func() []byte
	observers []func(*Event)

	forLaunchers []string // patterns of admin

	clock     schedule.Clock
	admission *admission.Controller
	batches   sync.Pool
	workers   schedule.Workers
	woken     schedule.Lobby[*exchange]
	refused   schedule.Lobby[*exchange]
	ticker    schedule.Ticker
	backlog   backlog
	unseen    unseenKeys
	renamings renamings
	unnamed   recent.Map[copyID, time.Time] // see firstcopy.go

	// See refusedposts.go. Notices whose token was in the last table are counted apart from the others.
	keptNotices           unseenKeys
	keptIssued, keptOther atomic.Int64

	draining atomic.Bool        // each answer ends its connection
	closing  atomic.Bool        // idle connections end too
	drain    context.CancelFunc // ends streams, which never finish by themselves
	streams  context.Context
	serving  sync.WaitGroup // counts listeners and conns

	mu        sync.Mutex // guards the fields below, and the start of draining and of closing
	listeners []net.Listener
	conns     map[*conn]struct{}
}

// New returns a server that is ready for Mount, Observe and then Serve.
func New(cfg Config) *Server {
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.TLS != nil {
		cfg.TLS = cfg.TLS.Clone()
		cfg.TLS.NextProtos = []string{"http/1.1"}
		cfg.TLS.DynamicRecordSizingDisabled = true // an agent has no use for part of a shard
	}
	s := &Server{
		cfg:       cfg,
		tokens:    access.NewStore(cfg.Gateway, cfg.AdminToken),
		anyone:    &access.Grant{Admin: true},
		admin:     http.NewServeMux(),
		openAPI:   sync.OnceValue(openAPIJSON),
		clock:     schedule.Clock{Timeout: cmp.Or(cfg.Timeout, DefaultTimeout)},
		admission: admission.New(cfg.Admission),
		conns:     make(map[*conn]struct{}),
	}
	s.batches.New = func() any { return &batch{server: s, parser: parser{in: bufio.NewReaderSize(nil, MaxHeaderBytes)}} }
	s.woken = schedule.Lobby[*exchange]{Delay: gatherDelay, Open: s.serveLobby}
	s.refused = schedule.Lobby[*exchange]{Delay: admission.RefusalDelay, Open: s.serveLobby}
	s.ticker.Agree = func(tick time.Duration) time.Duration { return cfg.Gateway.SetTick(tick) } // the leader may ask for a longer one
	s.streams, s.drain = context.WithCancel(context.Background())
	s.mountAdmin()
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(ln net.Listener) error {
	s.mu.Lock()
	if s.draining.Load() {
		s.mu.Unlock()
		return ln.Close() // before it is paced, or its connections would be kept for an Accept
	}
	ln, err := socket.Paced(ln, socket.Pacing{Pause: s.ticker.Tick, Ready: s.serveReady, Stalled: s.backlog.stalled})
	if err != nil {
		s.mu.Unlock()
		return err
	}
	s.listeners = append(s.listeners, ln)
	s.serving.Add(1)
	defer s.serving.Done()
	s.mu.Unlock()
	socket.Reserve(s.cfg.MaxConnections)
	if room := socket.Plentiful(); room < s.cfg.MaxConnections {
		s.cfg.Logger.Warn("the limit on open files allows fewer connections than --max-connections; raise ulimit -n", "connections_and_files", room)
	}
	addr, ok := ln.Addr().(*net.TCPAddr)
	loopback := ok && addr.IP.IsLoopback()
	if s.cfg.Tokens.requiresToken(loopback) {
		s.serving.Go(func() { s.tokens.Follow(s.streams, s.cfg.TokensFile) })
	} else {
		s.serving.Go(func() { s.tokens.FollowOnceUsed(s.streams) })
	}
	for {
		accepted, err := ln.Accept()
		switch {
		case err == nil:
			if c := newConn(s, accepted, loopback); s.admit(c) {
				c.start()
			}
		case s.draining.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, most likely, and that passes
			s.cfg.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) admit(c *conn) bool {
	scarcity := socket.ScarcityAt(c.socket)
	s.mu.Lock()
	defer s.mu.Unlock()
	// Some connections past the limit are kept, just long enough to be told so.
	if s.closing.Load() || len(s.conns) >= s.cfg.MaxConnections+maxSurplusConnections || scarcity >= socket.OnlyForPeers {
		_ = c.socket.Close()
		return false
	}
	c.surplus = len(s.conns) >= s.cfg.MaxConnections || scarcity == socket.Scarce
	s.conns[c] = struct{}{}
	s.serving.Add(1)
	return true
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.serving.Done()
}

// Shutdown stops accepting, ends each connection with its next answer, and closes
// those that stay idle. If ctx ends first, it cuts the requests in flight.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.draining.Store(true)
	s.drain()
	for _, ln := range s.listeners {
		_ = ln.Close()
	}
	s.listeners = nil
	s.mu.Unlock()

	grace := time.AfterFunc(cmp.Or(s.cfg.Drain, DefaultDrain), s.closeIdle)
	defer grace.Stop()
	stop := context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for c := range s.conns {
			_ = c.socket.Close()
		}
	})
	s.serving.Wait()
	s.workers.Close()
	if !stop() {
		return ctx.Err()
	}
	return nil
}

func (s *Server) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing.Store(true)
	for c := range s.conns {
		c.closeIfIdle()
	}
}
